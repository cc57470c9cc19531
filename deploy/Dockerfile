# The `allback` command and a worker program. Build it from the top of the repository:
#
#   docker build --file deploy/Dockerfile --tag allback:0.1.0 .
#
# Put your own program in the place of the example. It must be built against the same allback.
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --locked --release --bin allback --example subsets

FROM debian:bookworm-slim
# Backups to S3 need root certificates, on the client and on every worker.
RUN apt-get update && apt-get install --yes --no-install-recommends ca-certificates && rm -rf /var/lib/apt/lists/*
COPY --from=build /source/target/release/allback /usr/local/bin/allback
COPY --from=build /source/target/release/examples/subsets /usr/local/bin/allback-worker
RUN useradd --uid 7400 allback && install --directory --owner allback /var/lib/allback
USER 7400
ENV ALLBACK_LOG_FORMAT=json
ENTRYPOINT ["allback"]

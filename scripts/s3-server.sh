#!/usr/bin/env bash
# Prints the path of MinIO, the S3 server of the tests. If need be it installs that from conda-forge, without root.
# It prints none if it has nothing to install it with.
set -euo pipefail
cd "$(dirname "$0")/.."

command -v minio && exit
prefix=$(realpath -m "${CARGO_TARGET_DIR:-target}/s3-server")
if [ ! -x "$prefix/bin/minio" ]; then
    conda=$(command -v micromamba || command -v mamba || command -v conda) ||
        { echo "There is no minio, and neither micromamba nor conda to install it." >&2 && exit; }
    rm -rf "$prefix"
    "$conda" create --quiet --yes --prefix "$prefix" --override-channels --channel conda-forge minio-server >&2
fi
echo "$prefix/bin/minio"

#!/usr/bin/env bash
# The symbols for a backtrace take a worker over its limit too quickly for a goodbye. It needs the built tests.
tests=$(find "$(dirname "$ALLBACK")/deps" -name 'end_to_end-*' -executable -exec ls -t {} + | head -n 1)
said=$(RUST_BACKTRACE=1 "$tests" --ignored so_do_tasks_that_panic 2>&1) && exit 0
grep -m 1 "panicked at" <<<"$said" || exit 2
exit 1

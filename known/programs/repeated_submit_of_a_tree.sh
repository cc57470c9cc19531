# A Rust first task with a hash table in each of 8,191 nested values is not sorted, so it has other bytes in another process.
# One with 255 (LEVELS=8) can be repeated.
. "$(dirname "$0")/../rig.sh"
touch "$top/prover"
one_bank 1
export SUBMIT_TREE=${LEVELS:-13}
"$KNOWN" || exit 2
said=$("$KNOWN" 2>&1) && exit 0
grep "a different job was already submitted" <<<"$said" && exit 1
exit 2

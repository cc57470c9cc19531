# A worker's TMPDIR has 70 bytes, which leaves room for a socket of `multiprocessing`. Each process's own folder adds 11, and then
# there is none. CONTROL=1 has 60.
. "$(dirname "$0")/../rig.sh"
cat >"$top/prover" <<'END'
echo allback 2 listen
while read -r _ n _; do
    python3 -c 'from multiprocessing.connection import Listener; Listener().close()' && touch "$TMPDIR/../bound"
    echo "$n done"
done
END
bytes=$([ "${CONTROL-}" = 1 ] && echo 60 || echo 70)
long=$top/$(printf "%0$((bytes - ${#top} - 1))d" 0)
mkdir "$long" || exit 2
TMPDIR=$long one_bank 1
ends 30 listen 0 || exit 2
[ -e "$long/bound" ] || { echo "the socket's path is too long"; exit 1; }

# A job emits 200 MB, which is within its limit. Its bank's only replica has a disk of 150 MB, and ends.
. "$(dirname "$0")/../rig.sh"
cat >"$top/prover" <<'END'
echo allback 2 root leaf
while read -r _ id type _; do
    if [ "$type" = root ]; then yes "$id spawn leaf : 0" | head -200; else printf "$id emit : \"%01000000d\"\n" 0; fi
    echo $id done
done
END
mkdir "$top/b" && mount -t tmpfs -o size=150m tmpfs "$top/b" || exit 2
one_bank 2
ends 30 root 0
kill -0 $bank 2>/dev/null
alive=$?
umount -l "$top/b"
[ $alive = 0 ] || { echo "the replica has ended"; exit 1; }

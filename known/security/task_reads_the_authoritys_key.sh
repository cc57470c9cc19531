# Tasks run as the owner of `allback up`, and without `--tls` nothing is hidden from them. So a client's program
# can read the key that signs all credentials.
. "$(dirname "$0")/../rig.sh"
up --banks 1 --workers 3 --allow-programs
mkdir "$top/program"
cat >"$top/program/run.sh" <<END
echo allback 1 look
while read -r _; do echo "add keys \$(find $top/cluster -name ca.key -readable | wc -l)"; echo done; done
END
"$ALLBACK" submit job look --program "$top/program" --wait -- sh run.sh >"$top/said" || exit 2
! grep 'counter keys  *[1-9]' "$top/said"

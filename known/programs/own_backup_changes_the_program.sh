# Every file of `--program FOLDER` counts toward a job's digest, also the backups that the first command has written there.
# CONTROL=1 has the place outside the folder.
. "$(dirname "$0")/../clients/rig.sh"
echo 'echo allback 2 go; while read -r _ n _; do sleep 5; echo "$n done"; done' >go.sh
up --workers 3 --slots 1
[ "$CONTROL" = 1 ] && place=../place || place=place
submit() { allback submit job go 0 --wait --back-up-to $place --every 1h --program . -- sh go.sh; }
submit || exit 2
submit || exit 1

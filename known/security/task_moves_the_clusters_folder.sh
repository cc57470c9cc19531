# Folders are hidden from a worker by their paths. A client's program moves the cluster's folder, leaves enough
# in its place for a worker to start, and kills its own. The next one can read the key that signs all credentials.
. "$(dirname "$0")/../rig.sh"
up --banks 1 --workers 3 --tls --allow-programs
mkdir "$top/program"
cat >"$top/program/run.sh" <<END
echo allback 1 look
read -r _
cd $top
if [ ! -e moved ]; then
    mv cluster moved && mkdir cluster && cp -r moved/credentials cluster
    ln -s $top/moved/logs $top/moved/worker-* cluster
    kill -KILL \$(jq '.processes[] | select(.role == "worker") | .pid' moved/cluster.json)
    exit
fi
echo "add keys \$(find moved -name ca.key -readable | wc -l)"; echo done; read -r _
END
"$ALLBACK" submit job look --program "$top/program" --wait -- sh run.sh >"$top/said" || exit 2
! grep 'counter keys  *[1-9]' "$top/said"

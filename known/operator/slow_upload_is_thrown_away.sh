# A worker gives each call to a place 30 s (GUEST_PATIENCE in place/src/storage.rs), however well its bytes flow. The client then uploads them anew.
# CONTROL=1 leaves the link wide.
. "$(dirname "$0")/../rig.sh"
command -v minio >/dev/null || exit 2
export AWS_ACCESS_KEY_ID=known-user AWS_SECRET_ACCESS_KEY=known-secret AWS_ENDPOINT_URL=http://127.0.0.1:9000 AWS_ALLOW_HTTP=true AWS_REGION=us-east-1
mkdir -p "$top/s3/bucket"
MINIO_UPDATE=off MINIO_ROOT_USER=$AWS_ACCESS_KEY_ID MINIO_ROOT_PASSWORD=$AWS_SECRET_ACCESS_KEY HOME=$top minio server --address 127.0.0.1:9000 "$top/s3" >/dev/null 2>&1 &
pids=$!
cat >"$top/prover" <<END
echo allback 2 root leaf
read -r _ id _
echo "\$id put 48000000" && head -c 48000000 /dev/urandom && read -r _
echo "\$id spawn leaf tables=0 slots=9 : 0" && echo \$id done && read -r _
END
one_bank 1 --copies 1
"$ALLBACK" submit job root 0 >/dev/null || exit 2
sleep 10
[ "${CONTROL:-}" = 1 ] || {
    ip link set lo mtu 1500 && tc qdisc add dev lo root handle 1: htb &&
        tc class add dev lo parent 1: classid 1:1 htb rate 8mbit quantum 1500 &&
        tc filter add dev lo parent 1: u32 match ip dport 9000 0xffff flowid 1:1
} || exit 2
said=$(timeout 200 "$ALLBACK" suspend job --to s3://bucket/job 2>&1) || { echo "$said" && exit 2; }
! grep "tables go through this machine" <<<"$said"

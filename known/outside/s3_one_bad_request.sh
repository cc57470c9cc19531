# Promise: promises.md: lost and late messages are tolerated. S3's own clients try both of these
# requests again.
# Cause: crates/place/src/storage.rs gives a request 300 s, but the library tries none again after
# 180 s, nor any that got status 400. crates/allback/src/client/suspend.rs adds no try of its own.
# Without --keep-running, the job is paused for those 300 s.
# Expected: A backup, a few seconds late.
# Got: An error at once for RequestTimeout, and one after 300 s for a connection that falls silent.
# CONTROL=1 leaves the trigger out. It needs root. It has processes, mounts and a network of its
# own, so it reaches nothing else and leaves nothing behind.
command -v curl >/dev/null || exit 2
command -v minio >/dev/null || exit 2
command -v setpriv >/dev/null || exit 2
set -u
if [ -z "${TOP:-}" ]; then
    TOP=$(mktemp -d) && chmod 755 "$TOP" || exit 2
    TOP=$TOP timeout --signal=KILL 175 unshare --net --pid --fork --kill-child --mount-proc bash "$0"
    code=$?
    [ -e "$TOP/shown" ] || [ $code = 0 ] || code=2
    rm -rf "$TOP"
    exit $code
fi
cd "$TOP" && ip link set lo up && mount -t tmpfs tmpfs /dev/shm || exit 2
unset ${!ALLBACK_@} ${!AWS_@} http_proxy https_proxy all_proxy HTTP_PROXY HTTPS_PROXY ALL_PROXY
export PYTHONDONTWRITEBYTECODE=1
umask 022
shown() { echo "$*"; touch "$TOP/shown"; exit 1; }
export AWS_ACCESS_KEY_ID=made-up AWS_SECRET_ACCESS_KEY=only-for-this-test AWS_REGION=us-east-1 AWS_ENDPOINT_URL=http://127.0.0.1:9000
mkdir -p s3/jobs
HOME=$TOP MINIO_ROOT_USER=$AWS_ACCESS_KEY_ID MINIO_ROOT_PASSWORD=$AWS_SECRET_ACCESS_KEY MINIO_UPDATE=off MINIO_BROWSER=off \
    minio server --quiet --address 127.0.0.1:9000 s3 >minio.log 2>&1 &
for _ in $(seq 150); do curl -sf $AWS_ENDPOINT_URL/minio/health/cluster && break; sleep 0.2; done
# As in the fleet guide, the workers run as a user of their own.
cp "$(command -v allback)" allback && mkdir -m 777 disks || exit 2
as() { setpriv --reuid "$1" --regid "$1" --clear-groups "${@:2}"; }
export ALLBACK_JOIN=127.0.0.1:7400
allback bank create --dir bank --peers $ALLBACK_JOIN >/dev/null || exit 2
allback bank --dir bank --listen $ALLBACK_JOIN 2>bank.log &
# The job makes one small table, and then goes on for ever with it.
cat >prover <<'END'
echo allback 2 first step
while read -r _ n type _; do
    if [ $type = first ]; then printf '%s put 5\nlemma' $n; read -r _; else touch disks/running; sleep 0.2; fi
    echo "$n spawn step tables=0 : 0"
    echo "$n done"
done
END
workers=
for n in 0 1 2; do
    setpriv --reuid 7400 --regid 7400 --clear-groups ./allback worker --dir disks/w$n --domain d$n --slots 1 -- sh prover >w$n.log 2>&1 &
    workers="$workers $!"
done
allback submit job first 0 >/dev/null || exit 2
for _ in $(seq 300); do [ -e disks/running ] && break; sleep 0.1; done
[ -e disks/running ] && sleep 2 || exit 2
# It passes requests on to minio. The file `fault` says what happens to the next write of a manifest, and only to that.
cat >relay.py <<'END'
import http.client, http.server, os, time
class Relay(http.server.BaseHTTPRequestHandler):
    def answer(self):
        body, fault = self.rfile.read(int(self.headers.get("Content-Length", 0))), None
        if self.command == "PUT" and "manifests" in self.path and os.path.exists("fault"):
            fault = open("fault").read().strip()
            os.remove("fault")
        if fault == "silence":
            return time.sleep(1000)
        if fault == "RequestTimeout":
            status, headers, text = 400, [], b"<Error><Code>RequestTimeout</Code></Error>"
        else:
            minio = http.client.HTTPConnection("127.0.0.1", 9000)
            minio.request(self.command, self.path, body, dict(self.headers))
            reply = minio.getresponse()
            status, headers, text = reply.status, reply.getheaders(), reply.read()
        self.send_response_only(status)
        for name, value in headers:
            if name != "Transfer-Encoding":
                self.send_header(name, value)
        self.end_headers()
        self.wfile.write(text)
    do_GET = do_PUT = do_HEAD = do_DELETE = answer
http.server.ThreadingHTTPServer(("127.0.0.1", 9100), Relay).serve_forever()
END
python relay.py 2>relay.log &
export AWS_ENDPOINT_URL=http://127.0.0.1:9100
for _ in $(seq 100); do curl -sf $AWS_ENDPOINT_URL/minio/health/live && break; sleep 0.1; done
back_up() { timeout 90 allback suspend job --keep-running --to s3://jobs/job >/dev/null; }
back_up || exit 2
bad=
for fault in RequestTimeout silence; do
    [ -n "${CONTROL:-}" ] || echo $fault >fault
    back_up || bad="$bad $fault (exit $?)"
done
[ -z "$bad" ] || shown "a single request was not tried again after:$bad"

# A Python job is not shipped, and waits for ever, if the first workers join over 15 s after its `submit`.
dir=$(mktemp -d) && cd "$dir" || exit 2
trap 'kill $bank $worker; wait; rm -rf "$dir"' EXIT
cat >tasks.py <<'END'
import sys, allback

@allback.task
def answer(cx):
    return 42

if __name__ == "__main__":
    allback.Client().submit("job", answer)
    job = allback.Client().job("job")
    try:
        job.wait(20)
    except TimeoutError:
        sys.exit("no verdict after 20 s: " + job.explain())
END
export ALLBACK_JOIN=127.0.0.1:28400
allback bank create --dir bank --peers $ALLBACK_JOIN &>/dev/null
allback bank --dir bank --listen $ALLBACK_JOIN --copies 1 &>/dev/null &
bank=$!
(sleep 20 && exec allback worker --dir tables --allow-programs) &>/dev/null &
worker=$!
python tasks.py

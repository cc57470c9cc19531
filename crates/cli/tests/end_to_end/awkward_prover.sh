# A prover that does as each task's type says. $1 is a folder for its notes.
notes=$1
[ -e "$notes/broken" ] && exit 1
echo allback 1 ring crash crash-once chatter err hang leave orphan pid@2$(cat "$notes/revision" 2>/dev/null) put scribble stray flush spawn-stranger \
    either gather win tally nest unended spawn-older upgrade killed excerpt put-large slow greedy \
    ask room rings haggle doomed finally afterthought dawdle models envelope opened pair stumble plod hang-apart map-many
while read -r _ type tables _ arguments; do
    case $type in
    crash) echo "add lost 1" && echo "about to crash" >&2 && kill -SEGV $$ ;;
    crash-once) echo "add runs 1" && mkdir "$notes/crashed" 2>/dev/null && kill -SEGV $$ ;;
    killed) for n in 1 2 3 4; do mkdir "$notes/killed$n" 2>/dev/null && kill -KILL $$; done ;;
    doomed) [ -e "$notes/spared" ] || { echo >>"$notes/kills" && kill -KILL $$; } ;;
    slow) printf 'add lost 1\nlimit 0.2 pid :\nscope gather :\n' && sleep 600 ;;
    greedy) [ "$arguments" = 0 ] || echo "limit inf pid :" && echo "add lost 1" && { head -c 300000000 /dev/zero; sleep 600; } | tail -c 300000000 ;;
    haggle)
        echo "best price" && read -r _ first
        printf 'put 3\nqed' && read -r _ table && echo "offer max worth 2.5 tables=$table : 1"
        echo 'offer min price 7 : "dear"' && echo 'offer min price -3 : "cheap"'
        until [ "${best-}" = -3 ]; do echo "best price" && read -r _ best; done
        echo "emit : \"$first\"" && echo "spawn pid priority=0.5 :"
        ;;
    finally) echo "error : the solver failed" && sleep "$arguments" ;;
    afterthought) printf 'done\nadd lost 1\n' && continue ;;
    dawdle) echo "spawn pid :" && echo done && until [ -e "$notes/go" ]; do sleep 0.05; done && echo "add lost 1" ;;
    pair) echo "spawn stumble priority=1 :" && echo "spawn plod :" ;;
    stumble) mkdir "$notes/stumbled" 2>/dev/null && echo "error : bad luck" && sleep 0.1 || { sleep 0.2 && echo "add steps 1"; } ;;
    plod) sleep 0.2 && echo "add steps 1" ;;
    models) echo "emit : 18446744073709551617" ;;
    envelope) printf 'scope gather :\nspawn opened :\nend\n' ;;
    opened) echo 'emit : {"value": 1, "tables": []}' ;;
    chatter) echo "c solving" ;;
    err) echo "error : no proof of $arguments" && continue ;;
    hang) sleep 600 & echo "$$ $!" >"$notes/new" && mv "$notes/new" "$notes/hanging" && wait ;;
    hang-apart)
        # The worker looks for new groups now and then, as it hears or says something.
        setsid sleep 600 &
        sleep 0.5 && echo where && read -r _ && echo "$$ $!" >"$notes/new" && mv "$notes/new" "$notes/hanging" && wait
        ;;
    map-many)
        for n in $(seq "$arguments"); do
            printf 'put 6\n%5d\n' "$n" && read -r _ table && echo "map $table" && read -r _ _ _ path && paths="${paths-} $path"
        done
        for path in $paths; do read -r n <"$path" && echo "add sum $n"; done
        ;;
    leave) [ "$arguments" = 0 ] || echo "spawn leave : $((arguments - 1))" && echo done && exit ;;
    orphan) sleep 600 & exit 7 ;;
    pid) echo "emit : $$" ;;
    put) printf 'put 5\nhello' && read -r _ table && echo "spawn scribble tables=$table key=1 priority=2 :" ;;
    put-large)
        echo "put 300000000" && head -c 300000000 /dev/zero && read -r _ streamed
        truncate -s 200000000 "$notes/large" && echo "put file : $notes/large" && read -r _ filed
        echo "emit tables=$streamed,$filed : \"$(awk '/VmHWM/ { print $2 }' "/proc/$PPID/status")\""
        ;;
    scribble)
        echo "map 0" && read -r _ _ length path
        (printf J 1<>"$path" || : >"$path") 2>/dev/null
        echo "emit tables=0 : \"$tables $length $(cat "$path")\""
        ;;
    excerpt)
        printf 'put 600000\n%262141sa lemma%337852s' '' '' && read -r _ table
        echo "read $table $arguments 7" && read -r _ length && read -r text
        echo "emit : \"$length $text\""
        ;;
    ring) echo "add visits 1" && for step in 1 2; do next=$(((arguments + step) % 20)) && echo "once at-$next ring : $next"; done ;;
    stray) echo "map 0" ;;
    flush) echo "spawn pid :" && echo "flush 1" && read -r _ && mkdir "$notes/flushed" 2>/dev/null && exit ;;
    spawn-stranger) echo "spawn stranger :" ;;
    spawn-older) echo "spawn pid@1 :" ;;
    upgrade) echo b >"$notes/revision" && echo "spawn pid :" && echo done && exit ;;
    either) printf 'scope gather :\nspawn pid priority=-1 :\nscope gather priority=1 :\nspawn win priority=1 :\nspawn hang priority=-2 :\nend\nend\n' ;;
    win) printf 'put 3\nqed' && read -r _ table && echo "emit tables=$table : 1" && echo cancel ;;
    gather)
        echo results && read -r _ count how && values=
        for _ in $(seq "$count"); do
            read -r _ first tables _ value
            [ "$tables" = 0 ] || { echo "map $first" && read -r _ _ _ path && value="\"$(cat "$path")\""; }
            values="$values, $value"
        done
        echo "emit : [\"$how\"$values]"
        ;;
    ask) printf 'scope rings :\nwait room0 room : 0 %s\nend\n' "$arguments" ;;
    room)
        # Each of seven rooms leads to two others, and the second argument is the way out.
        set -- $arguments && echo "add room$1 1"
        [ "$1" = "$2" ] && echo "emit : $1" || for next in $((($1 + 1) % 7)) $(($1 * 3 % 7)); do
            echo "wait room$next room role=alternative : $next $2"
        done
        ;;
    rings)
        echo results && read -r _ count _ && for _ in $(seq "$count"); do read -r _; done
        echo unresolved && read -r _ waits how && echo "emit : \"$count $waits $how\""
        ;;
    tally) seq -f 'add counter-%g 1' "$arguments" ;;
    nest) seq -f 'scope pid : %g' "$arguments" ;;
    unended) echo "scope gather :" ;;
    esac
    echo done
done

# A prover that does as each task's type says. $1 is a folder for its notes.
notes=$1
[ -e "$notes/broken" ] && exit 1
echo allback 2 ring crash crash-once chatter err hang leave orphan pid@2$(cat "$notes/revision" 2>/dev/null) put scribble stray flush spawn-stranger \
    either gather win tally nest unended spawn-older upgrade killed excerpt put-large slow greedy \
    ask room rings haggle doomed finally afterthought dawdle models envelope opened pair stumble plod hang-apart map-many unlucky
while read -r _ id type tables _ arguments; do
    case $type in
    crash) echo "$id add lost 1" && echo "about to crash" >&2 && kill -SEGV $$ ;;
    crash-once) echo "$id add runs 1" && mkdir "$notes/crashed" 2>/dev/null && kill -SEGV $$ ;;
    killed) for n in 1 2 3 4; do mkdir "$notes/killed$n" 2>/dev/null && kill -KILL $$; done ;;
    doomed) [ -e "$notes/spared" ] || { echo >>"$notes/kills" && kill -KILL $$; } ;;
    slow) printf "$id add lost 1\n$id limit 0.2 pid :\n$id scope gather :\n" && sleep 600 ;;
    greedy) [ "$arguments" = 0 ] || echo "$id limit inf pid :" && echo "$id add lost 1" && { head -c 300000000 /dev/zero; sleep 600; } | tail -c 300000000 ;;
    haggle)
        echo "$id best price" && read -r _ first
        printf "$id put 3\nqed" && read -r _ table && echo "$id offer max worth 2.5 tables=$table : 1"
        echo "$id offer min price 7 : \"dear\"" && echo "$id offer min price -3 : \"cheap\""
        until [ "${best-}" = -3 ]; do echo "$id best price" && read -r _ best; done
        echo "$id emit : \"$first\"" && echo "$id spawn pid priority=0.5 :"
        ;;
    finally) echo "$id error : the solver failed" && sleep "$arguments" ;;
    afterthought) printf "$id done\n$id add lost 1\n" && continue ;;
    dawdle) echo "$id spawn pid :" && echo $id done && until [ -e "$notes/go" ]; do sleep 0.05; done && echo "$id add lost 1" ;;
    pair) echo "$id spawn stumble priority=1 :" && echo "$id spawn plod :" ;;
    stumble) mkdir "$notes/stumbled" 2>/dev/null && echo "$id error : bad luck" && sleep 0.1 || { sleep 0.2 && echo "$id add steps 1"; } ;;
    plod) sleep 0.2 && echo "$id add steps 1" ;;
    models) echo "$id emit : 18446744073709551617" ;;
    envelope) printf "$id scope gather :\n$id spawn opened :\n$id end\n" ;;
    opened) echo "$id emit : {\"value\": 1, \"tables\": []}" ;;
    unlucky) for n in 1 2 3 4 5; do mkdir "$notes/unlucky$n" 2>/dev/null && printf "$id excuse\n$id error : no licence\n" && continue 2; done ;;
    chatter) echo "c solving" ;;
    err) echo "$id error : no proof of $arguments" && continue ;;
    hang) sleep 600 & echo "$$ $!" >"$notes/new" && mv "$notes/new" "$notes/hanging" && wait ;;
    hang-apart)
        # The worker looks for new groups now and then, as it hears or says something.
        setsid sleep 600 &
        sleep 0.5 && echo $id where && read -r _ && echo "$$ $!" >"$notes/new" && mv "$notes/new" "$notes/hanging" && wait
        ;;
    map-many)
        for n in $(seq "$arguments"); do
            printf "$id put 6\n%5d\n" "$n" && read -r _ table && echo "$id map $table" && read -r _ _ _ path && paths="${paths-} $path"
        done
        for path in $paths; do read -r n <"$path" && echo "$id add sum $n"; done
        ;;
    leave) [ "$arguments" = 0 ] || echo "$id spawn leave : $((arguments - 1))" && echo $id done && exit ;;
    orphan) sleep 600 & exit 7 ;;
    pid) echo "$id emit : $$" ;;
    put) printf "$id put 5\nhello" && read -r _ table && echo "$id spawn scribble tables=$table key=1 priority=2 :" ;;
    put-large)
        echo "$id put 300000000" && head -c 300000000 /dev/zero && read -r _ streamed
        truncate -s 200000000 "$notes/large" && echo "$id put file : $notes/large" && read -r _ filed
        echo "$id emit tables=$streamed,$filed : \"$(awk '/VmHWM/ { print $2 }' "/proc/$PPID/status")\""
        ;;
    scribble)
        echo "$id map 0" && read -r _ _ length path
        (printf J 1<>"$path" || : >"$path") 2>/dev/null
        echo "$id emit tables=0 : \"$tables $length $(cat "$path")\""
        ;;
    excerpt)
        printf "$id put 600000\n%262141sa lemma%337852s" '' '' && read -r _ table
        echo "$id read $table $arguments 7" && read -r _ length && read -r text
        echo "$id emit : \"$length $text\""
        ;;
    ring) echo "$id add visits 1" && for step in 1 2; do next=$(((arguments + step) % 20)) && echo "$id once at-$next ring : $next"; done ;;
    stray) echo "$id map 0" ;;
    flush) echo "$id spawn pid :" && echo "$id flush 1" && read -r _ && mkdir "$notes/flushed" 2>/dev/null && exit ;;
    spawn-stranger) echo "$id spawn stranger :" ;;
    spawn-older) echo "$id spawn pid@1 :" ;;
    upgrade) echo b >"$notes/revision" && echo "$id spawn pid :" && echo $id done && exit ;;
    either) printf "$id scope gather :\n$id spawn pid priority=-1 :\n$id scope gather priority=1 :\n$id spawn win priority=1 :\n$id spawn hang priority=-2 :\n$id end\n$id end\n" ;;
    win) printf "$id put 3\nqed" && read -r _ table && echo "$id emit tables=$table : 1" && echo $id cancel ;;
    gather)
        echo $id results && read -r _ count how && values=
        for _ in $(seq "$count"); do
            read -r _ first tables _ value
            [ "$tables" = 0 ] || { echo "$id map $first" && read -r _ _ _ path && value="\"$(cat "$path")\""; }
            values="$values, $value"
        done
        echo "$id emit : [\"$how\"$values]"
        ;;
    ask) printf "$id scope rings :\n$id wait room0 room : 0 %s\n$id end\n" "$arguments" ;;
    room)
        # Each of seven rooms leads to two others, and the second argument is the way out.
        set -- $arguments && echo "$id add room$1 1"
        [ "$1" = "$2" ] && echo "$id emit : $1" || for next in $((($1 + 1) % 7)) $(($1 * 3 % 7)); do
            echo "$id wait room$next room role=alternative : $next $2"
        done
        ;;
    rings)
        echo $id results && read -r _ count _ && for _ in $(seq "$count"); do read -r _; done
        echo $id unresolved && read -r _ waits how && echo "$id emit : \"$count $waits $how\""
        ;;
    tally) seq -f "$id add counter-%g 1" "$arguments" ;;
    nest) seq -f "$id scope pid : %g" "$arguments" ;;
    unended) echo "$id scope gather :" ;;
    esac
    echo $id done
done

# Plays a fleet on this machine, for docs/fleet.md. Each host is a folder and a loopback address.

# Gives a host of the guide, such as bank0-a, an address in $SUBNET, and leaves all else alone.
addresses() {
    sed -E "s/\bbank([0-9])-([abc])\b/$SUBNET.1\1\2@/g; s/\bwork([1-4])-([abc])\b/$SUBNET.2\1\2@/g
            s/\bkeep([12])\b/$SUBNET.3\1/g; s/\bspot1\b/$SUBNET.41/g; s/\bwatch-a\b/$SUBNET.9/g; s/a@/1/g; s/b@/2/g; s/c@/3/g"
}

# Moves paths into the folder of $HOST.
localise() { sed -E "s#(/etc/|/var/lib/|/usr/local/)#$PWD/hosts/$HOST\1#g; s/0\.0\.0\.0/$HOST/g" | addresses; }

ssh() (
    HOST=$(addresses <<<"${1#root@}")
    shift
    mkdir -p "hosts/$HOST"/{etc/{systemd/system,sysctl.d},var/lib,usr/local/bin}
    unset ALLBACK_JOIN ALLBACK_CREDENTIALS
    useradd() { :; }
    chown() { :; }
    sysctl() { :; }
    eval "$(localise <<<"$*")"
)

scp() {
    local target=${*: -1}
    HOST=$(addresses <<<"${target#root@}" | cut -d: -f1)
    cp --symbolic-link --force --recursive $(realpath $(printf '%s\n' "${@:1:$#-1}" | grep -v '^-')) \
        "$(localise <<<"${target#*:}")"
}

systemctl() {
    local name=${*: -1}
    local unit="hosts/$HOST/etc/systemd/system/${name/@*/@}.service" pid="hosts/$HOST/$name.pid"
    setting() { sed -n "s/^$1=//p" "$unit" | sed "s/%i/${name#*@}/g" | localise; }
    if [ "$1" = enable ]; then
        env $(localise <"$(setting EnvironmentFile)") $(setting ExecStart) &>>"hosts/$HOST/log" &
        echo $! >"$pid"
    else
        kill "$(cat "$pid")"
        while grep -qsv ') Z ' "/proc/$(cat "$pid")/stat"; do sleep 0.1; done
    fi
}

allback() { ALLBACK_JOIN=$(addresses <<<"${ALLBACK_JOIN-}") command allback "$@"; }
curl() { command curl $(addresses <<<"$*"); }

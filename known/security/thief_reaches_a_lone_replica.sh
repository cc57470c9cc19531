# A replica that was down during a revocation asks its peers when it starts. If it reaches none, it
# cannot know, and lets in the thief of a replica's credential.
. "$(dirname "$0")/../rig.sh"
up --banks 1 --workers 1 --tls
"$ALLBACK" credentials "$ALLBACK_CREDENTIALS" --add stolen --role replica >/dev/null || exit 2
read -ra seats < <(jq -r '[.processes[] | select(.role == "bank") | .pid] | join(" ")' "$top/cluster/cluster.json")
kill -STOP "$up" && kill -KILL "${seats[0]}"
"$ALLBACK" revoke "$ALLBACK_CREDENTIALS/stolen" >/dev/null
revoked=$?
kill -STOP "${seats[@]:1}" && kill -CONT "$up" && ((revoked == 0)) || exit 2
sleep 3
said=$(timeout 2 "$ALLBACK" bank disk-gone "${ALLBACK_JOIN%%,*}" --peers "${ALLBACK_JOIN%%,*}" --credentials "$ALLBACK_CREDENTIALS/stolen" 2>&1)
kill -CONT "${seats[@]:1}"
case $said in
*"its disk is not gone"*) echo "the thief was answered" && exit 1 ;;
*revoked*) ;;
*) echo "$said" && exit 2 ;;
esac

# A scope around 400,000 small ones is cancelled. Their priorities have scattered the 8 million members on disk, so each is looked up.
# It is somewhat quicker if all have the same (PRIORITIES=1), and in time for a tenth of them (SCOPES=40000).
. "$(dirname "$0")/../rig.sh"
cancel_a_glut "{\"Scopes\": {\"scopes\": ${SCOPES:-400000}, \"priorities\": ${PRIORITIES:-1000}}}" --frontier-mb 1024

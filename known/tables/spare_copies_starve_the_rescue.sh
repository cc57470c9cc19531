# Leaving workers send several copies of each table of up to 1 MiB at once
# (crates/catalog/src/repair.rs). Expected: 44 MB cross a link of 2.5 MB/s within a notice of 30 s.
# Got: nearly all tables are lost.
COUNT=44 BYTES=1000000 exec python "$(dirname "$0")/rig_hand_over.py"

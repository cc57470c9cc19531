# Three workers leave with 200 tables of 200 KB. Their successors are behind one link, which carries
# those in 16 s. A successor that is ahead gets spares for all the rest (crates/catalog/src/repair.rs).
# Expected: all are saved in 30 s of notice. Got: now and then up to 30 are lost, and the workers exit with 1.
COUNT=200 BYTES=200000 exec python "$(dirname "$0")/rig_hand_over.py"

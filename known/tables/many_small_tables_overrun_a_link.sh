# Three workers leave with 200 tables of 200 KB. Their successors are behind one link, which carries
# those in 16 s. Up to 144 copies run at once (crates/store/src/repairs.rs), and many time out.
# Expected: all are saved in 30 s of notice. Got: 20 to 30 are lost, and the workers exit with 1.
COUNT=200 BYTES=200000 exec python "$(dirname "$0")/rig_hand_over.py"

# A hand-over passes over a slow disk only if another has lately been quicker
# (crates/catalog/src/repair.rs). Expected: one large table goes to an idle, quick successor. Got:
# it is lost.
SLOW=1 BYTES=90000000 exec python "$(dirname "$0")/rig_hand_over.py"

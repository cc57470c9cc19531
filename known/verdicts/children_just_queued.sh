# A scope is cancelled just after one task has put 20 million children in the queue. It is quicker some time later (REST=25).
. "$(dirname "$0")/../rig.sh"
cancel_a_glut '{"Children": 20000000}'

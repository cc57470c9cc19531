# A worker reports its failing disk only twice a second, so a new leader takes that for sound. Expected:
# workers with the last copies stay. Got: they exit with 0.
ELECTION=3 exec python "$(dirname "$0")/rig_failing_disk.py"

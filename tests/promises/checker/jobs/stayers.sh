# Needs leave helpers in sessions of their own. All mark their steps in one file, whose order is that of real time.
# The farm has one perch, and one node with the tag roost.
hello
: >"$WORK/stay"
need -c 2 -t roost -r perch=1 bash /mnt/jobs/stayer leave perched
say left $?
need -r perch=1 bash /mnt/jobs/stayer mark rival &
need -c 2 -t roost bash /mnt/jobs/stayer mark successor
say followed $?
rm "$WORK/stay"
wait
: >"$WORK/stay"
need --retry 20 --on fail bash /mnt/jobs/stayer fail failed
rm "$WORK/stay"
leave 0

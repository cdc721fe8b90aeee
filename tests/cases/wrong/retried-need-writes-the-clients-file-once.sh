# `vp run --retry 1 need -o picture render >table` loses its node in the middle of its only frame. Nothing can be skipped, so
# the table has each line once. The control loses no node.
vp cluster up --nodes 4 --cores 2 >/dev/null
cat >render <<'END'
echo head
until [ "$VP_ATTEMPT" = 2 ] || [ -e go ]; do sleep 0.1; done
echo tail
: >picture
END
start job sh -c 'VP_NODE=1 exec vp run --retry 1 need -o picture sh render >table'
await grep -q head table
if control; then touch go; else vp cluster kill "$(vp ps --json | jq '.[0].node')"; fi
finish job 40
output=$(paste -sd' ' table) seen="the job gave status $status, and the table has '$output'"
expect 0 "head tail"

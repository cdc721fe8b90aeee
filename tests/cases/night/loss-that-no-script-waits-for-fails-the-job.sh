# A node falls silent under frames whose statuses no script ever asks for: one script ends before the verdict, one has left a subshell
# to hear of it, and one is Python. None gives 0. Nor do those that wait. One that has killed its frame keeps its 0. Control: no node fails.
vp cluster up --nodes 5 --cores 8 --tag 5=far --transient 5 >/dev/null
export VP_NODE=1
printf '#!/bin/sh\necho >>begun\nuntil [ -e go ]; do sleep 0.1; done\n' | install /dev/stdin render
printf '#!/bin/sh\nuntil [ -e $1 ]; do sleep 0.1; done\n' | install /dev/stdin until
start early vp run --place here -c 'need -t far ./render & ./until paused; true'
start subshell vp run --place here -c 'need -t far ./render && need true &'
start python vp run --place here python3 -c 'import os, time
os.spawnlp(os.P_NOWAIT, "need", "need", "-t", "far", "./render")
while not os.path.exists("go"): time.sleep(0.1)'
start waits vp run --place here -c 'need -t far ./render & ./until go; wait $! || true'
start handles vp run --place here -c '{ need -t far ./render || true; } &'
start kills vp run --place here -c 'need -t far ./render & ./until all; kill $!; wait; : >killed; ./until go'
await eval '[ "$(wc -l <begun)" = 6 ]'
touch all
await test -e killed
trigger vp cluster pause 5
touch paused
trigger await eval 'vp nodes --json | jq -e "any(.state == \"down\")" >/dev/null'
touch go
for job in early:1 subshell:1 python:1 waits:1 handles:1 kills:0; do
	finish "${job%:*}" 30
	expect "$(either "${job#*:}" 0)" ''
done

# `vp attach` gives a job its stdin, also if the pipe that the job began with has ended.
cluster 2
echo 'echo asking >asked; until read answer; do sleep 0.1; done; echo "got $answer"' >shot
start first sh -c ': | vp run shot'
await test -e asked
try window 15 sh -c "echo yes | vp attach $(vp ps --json | jq '.[0].job')"
expect 0 "got yes"

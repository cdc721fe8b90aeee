# The artist and the farm each have a /tmp/.look. Her job names it in pieces, and she is told that it sees the farm's. Control: she has none.
machines 3
workstation
echo farm >scratch/tmp/.look
trigger on 9 sh -c 'echo mine >/tmp/.look'
try job 20 on 9 vp run -c 'name=.look; cat /tmp/$name'
expect 0 farm
[ "$(cat job.err)" = "$(either "vp: render9 and the farm each have a /tmp/.look; the job sees the farm's" "")" ] || fail "$seen"

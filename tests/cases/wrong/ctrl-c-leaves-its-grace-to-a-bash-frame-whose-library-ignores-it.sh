# A bash script that is started with `&` keeps its grace if a file that it sources says `trap '' INT`.
# Control: the script says so itself.
cluster 3
echo "trap '' INT" >library
printf '#!/bin/bash\n%s\necho started; sleep 3; echo saved\n' "$(either '. ./library' "$(cat library)")" >frame
chmod +x frame
start job vp run --grace 20 -c './frame & wait'
await said job started
signal INT job
finish job 30
said job saved || fail "the frame was killed within its grace: $seen"

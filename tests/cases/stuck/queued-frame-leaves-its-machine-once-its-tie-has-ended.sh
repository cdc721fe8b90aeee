# A script keeps its list in /dev/shm while it queues a frame, and then removes it. Another job holds all of that machine's cores.
# Nothing ties the frame any more, so it runs on one of the idle machines. Control: the list is removed before the frame is queued.
machines 3
cores=$(on 1 vp nodes --json | jq '.[0].cores')
start holder on 1 vp run -c "cd /dev/shm; need -c $cores sh -c 'echo held; exec sleep 600'"
await said holder held
cat >shot <<'END'
echo 1 >/dev/shm/list
[ "$1" = late ] || rm /dev/shm/list
need sleep 0.1 &
echo queued
until [ -e go ]; do sleep 0.1; done
rm -f /dev/shm/list
wait $!
END
start shot on 1 vp run --place here shot "$(either late early)"
await said shot queued
trigger await eval 'on 1 vp ps --json | jq -e "any(.why // \"\" | contains(\"own machine\"))" >/dev/null'
touch go
finish shot 15
[ "$status" = 0 ] || fail "$seen; $(on 1 vp ps --json | jq -c 'map(select(.state == "queued").why)'), cores held: $(on 1 vp nodes --json | jq -c 'map(.cores_held)')"

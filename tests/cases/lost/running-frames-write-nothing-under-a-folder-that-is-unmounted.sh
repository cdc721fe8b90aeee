# Every machine loses a declared folder's mount while two jobs run. The one that then writes there fails and says why, by a builtin or a
# program. The other is not harmed, and its next frame waits for the mount. Control: the mounts stay.
plan='--cores 4' machines 2
file_server 1 2
mark 1 /mnt/files
wait='echo ready; until [ -e go ]; do sleep 0.1; done'
start builtin on 1 vp run -c "$wait; echo >/mnt/files/a"
start program on 2 vp run bash -c "$wait; mkdir -p /mnt/files/b/c"
start other on 1 vp run -c "$wait; need touch /mnt/files/d"
for job in builtin program other; do await said $job ready; done
for n in 1 2; do trigger on $n umount --lazy files; done
trigger await works ''
touch go
for job in builtin program; do
	finish $job 20
	control || [ "$status" != 0 ] || fail "$seen"
	expect_or_failure ready 'lacks the shared folder /mnt/files'
done
[ -z "$(ls files)" ] || fail "under the mount point: $(ls -m files)"
trigger file_server 1 2
finish other 20
[ -e server/d ] || fail "$seen"
expect 0 ready

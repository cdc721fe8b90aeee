# After a power cut the server of the scene is back a few seconds after the daemons. The job was started in a folder on another.
# It goes on, or the guide lists it among those to resume. Control: the file server is back first.
machines 4
file_server 1 2 3 4
mark 1 /mnt/files
mkdir server/shot
echo scene >server/shot/scene
job=$(on 1 vp run --detach --retry 3 --output log -c '[ $VP_ATTEMPT != 1 ] || { : >begun; sleep 1000; }; cat files/shot/scene')
await test -e begun
for n in 1 2 3 4; do on $n vp cluster pause $n; done
for n in 1 2 3 4; do
	on $n vp cluster down --keep
	on $n umount --lazy files
done
if control; then file_server 1 2 3 4; fi
for n in 1 2 3 4; do start up$n on $n vp cluster up; done
await all_up 4 2>/dev/null
sleep 5
trigger file_server 1 2 3 4
try wait 30 on 1 vp wait "$job"
to_resume=$(on 1 vp jobs --json | jq '.[] | select(.reason == "killed by node failure" and (.notices // "" | test("run again as") | not)).job')
[ "$status" = 0 ] || [ -n "$to_resume" ] || fail "the recipe lists no job, and this one gave $status: $(head -n 1 wait.err)"

# A detached job with --retry is given a file in /run. Its machine's only daemon is killed and started again at once. The job is run again.
# Control: the file is in a shared folder.
machines 5
file=$(either /run/scene /mnt/scene)
on 5 sh -c "echo scene >$file"
job=$(on 5 vp run --detach --retry 2 --place here --output log -c 'echo attempt $VP_ATTEMPT; [ $VP_ATTEMPT = 2 ] || sleep 600; cat $1' shot $file)
await grep -q 'attempt 1' log
kill -KILL "$(on 5 vp cluster status --json | jq '.[] | select(.name == "5" or .name == "node5" or .node == 5).pid')"
sleep 1
on 5 vp cluster restart 5 >/dev/null
try wait 25 on 1 vp wait "$job"
expect 0 ""

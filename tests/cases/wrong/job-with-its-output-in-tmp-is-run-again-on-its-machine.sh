# A detached job with --retry writes to a file in /run of the artist's machine. Its node there crashes, and the machine's other node lives.
# The second attempt succeeds, and its output is in that file. Control: the file is on the shared mount.
machines 4 2
cat >shot <<'E'
echo attempt $VP_ATTEMPT
[ $VP_ATTEMPT != 1 ] || { whereami >/mnt/node; sleep 1000; }
E
log=$(either /run/log /mnt/log)
job=$(on 4 vp run --detach --place here --retry 1 --output $log shot)
start job on 4 vp wait "$job"
await test -s node
on 4 vp cluster kill "$(cat node)" >/dev/null
finish job 30
[[ $status = 0 && $(on 4 cat $log) = *"attempt 2"* ]] || fail "$seen; $(head -n 1 job.err); the log has: $(on 4 cat $log)"

# A shot with --detach --retry has its log on its machine's own disk. That machine goes. The next attempt waits for it, writes on no other
# machine's disk, and goes on when it is back. Control: the log is on the shared disk, and the shot needs no such wait.
machines_with_disks 4
log=$(either /mnt/ssd/log /mnt/log)
job=$(on 4 vp run --detach --retry 2 --place here --output "$log" -c 'echo "attempt $VP_ATTEMPT"; [ "$VP_ATTEMPT" != 1 ] || { migrate 4; touch begun; sleep 1000; }')
await test -e begun
on 4 vp cluster down --keep
start end on 1 vp wait "$job"
trigger await eval 'on 1 vp jobs --json | jq -e "length == 2" >/dev/null'
control || ! within 5 ended end || fail "it did not wait: $(cat end.err)"
trigger on 4 vp cluster up
finish end 30
expect 0 ''
trigger grep -q 'wait for machine 198.18.0.4.*/mnt/ssd' end.err
[ "$(on 4 grep '^attempt' "$log" | xargs)" = 'attempt 1 attempt 2' ] || fail "the log has: $(on 4 cat "$log")"
for n in 1 2 3; do on $n test ! -e ssd/log || fail "machine $n has a log"; done

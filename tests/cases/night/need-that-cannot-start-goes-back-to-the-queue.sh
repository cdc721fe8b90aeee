# A user is all but out of processes on one machine of three. Needs with no option that are granted room there run elsewhere, once
# each, with their signals as they were. Those that can run only there wait until it has processes again.
# The same goes for a job of that machine, whose shell cannot even look for the program. Then its disk fails, and needs with --local-tmp pass over it, or fail
# aloud if they cannot. Control: nothing is wrong.
plan='--cores 1,1,24 --tag 3=tight' machines 3
trigger sed -i '1i user_processes = 32' /run/farm/198.18.0.3/private/node-3.toml
on 3 vp cluster restart 3 >/dev/null
await all_up 3
cat >shot <<'END'
trap '' USR1
need -t tight /bin/sh -c 'echo ready; read -r _ <gate' &
until [ -e short ]; do sleep 0.1; done
for f in 1 2 3 4 5 6; do need /bin/sh -c 'kill -USR1 $$; echo $0' $f || echo failed $? & done
need -t tight /bin/echo tight || echo failed $? &
wait
END
uid=$((70000 + RANDOM)) # The kernel counts the processes of a user across all cases.
as_user=(setpriv --reuid "$uid" --regid "$uid" --clear-groups)
mkfifo -m 666 gate
start shot on 1 "${as_user[@]}" vp run shot
start late on 3 "${as_user[@]}" vp run -c 'sleep 600 & echo $!; wait; need -t tight /bin/echo late'
await said shot ready
await said late .
for n in $(seq 32); do start "hog$n" "${as_user[@]}" sleep 600; done
await eval '(($(pgrep -cxu "$uid" sleep) == 32))'
touch short
within 30 eval '(($(grep -c "[0-9]" shot.out) >= 6))' || fail "the frames have not run elsewhere: $(xargs <shot.out)"
on 1 vp kill "$(cat late.out)"
control || await eval 'on 1 vp jobs --json | jq -e "map(select(.command | test(\"late\")))[0].notices != null" >/dev/null'
for n in $(seq 32); do signal KILL "hog$n"; done
echo >gate
finish shot 30
output=$(sort shot.out | xargs)
expect 0 '1 2 3 4 5 6 ready tight'
finish late 30
expect 0 "$(head -n 1 late.out) late"

trigger on 3 mount -o remount,ro /var/tmp
try disk 30 on 1 vp run -c 'for f in 1 2 3 4; do need --local-tmp /bin/sleep 0.2 && echo made & done; wait'
expect 0 'made made made made'
try stuck 30 on 1 vp run -c 'need -t tight --local-tmp /bin/true'
expect "$(either 1 0)" ''

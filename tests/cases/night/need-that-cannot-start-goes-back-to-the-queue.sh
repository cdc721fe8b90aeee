# A user is all but out of processes on one machine of three. Needs with no option that are granted room there run elsewhere, once
# each, with their signals as they were. Those that can run only there wait until it has processes again. Control: no shortage.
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
mkfifo -m 666 gate
start shot on 1 victim vp run shot
await said shot ready
for n in $(seq 32); do start "hog$n" victim sleep 600; done
await eval '(($(pgrep -cxu 61102 sleep) == 32))'
touch short
within 30 eval '(($(grep -c "[0-9]" shot.out) >= 6))' || fail "the frames have not run elsewhere: $(xargs <shot.out)"
for n in $(seq 32); do signal KILL "hog$n"; done
echo >gate
finish shot 30
output=$(sort shot.out | xargs)
expect 0 '1 2 3 4 5 6 ready tight'

# A user is out of processes on one machine of two, and then its disk fails. Needs whose commands are functions and builtins run on the other,
# once each. A function that has done something is never begun again. Control: nothing is wrong.
plan='--cores 1,24 --tag 2=tight' machines 2
trigger sed -i '1i user_processes = 32' /run/farm/198.18.0.2/private/node-2.toml
on 2 vp cluster restart 2 >/dev/null
await all_up 2
uid=$((70000 + RANDOM)) # The kernel counts the processes of a user across all cases.
as_user=(setpriv --reuid "$uid" --regid "$uid" --clear-groups)
mkdir -m 777 logs
mkfifo -m 666 gate
cat >shot <<'END'
need -t tight /bin/sh -c 'echo ready; read -r _ <gate' &
until [ -e short ]; do sleep 0.1; done
prints() { echo printed; /bin/true; }
appends() { : >>logs/$1.$(whereami); /bin/true; }
need -t tight prints 2>/dev/null; echo "status $?"
need -t tight appends a 2>/dev/null; echo "status $?"
frame() { local f=$1; [ -d logs ] || return; /bin/echo "$f" && echo "and$f"; }
for f in 1 2 3; do need frame $f || echo failed $? & need --log logs/log frame $f || echo failed $? & done
until [ "$(grep -c . logs/log 2>/dev/null)" = 6 ]; do sleep 0.1; done
echo logged
wait
END
start shot on 1 "${as_user[@]}" vp run --place here shot
await said shot ready
for n in $(seq 32); do start "hog$n" "${as_user[@]}" sleep 600; done
await eval '(($(pgrep -cxu "$uid" sleep) == 32))'
touch short
within 30 eval 'said shot failed || { said shot logged && (($(grep -c and shot.out) == 3)); }' || fail "the frames have not run elsewhere: $(xargs <shot.out)"
! said shot failed || fail "frames have failed: $(xargs <shot.out)"
for n in $(seq 32); do signal KILL "hog$n"; done
echo >gate
finish shot 30
output=$(sort shot.out | xargs)
expect 0 "1 2 3 and1 and2 and3 logged printed ready status $(either 126 0) status $(either 126 0)"

trigger on 2 mount -o remount,ro /var/tmp
try disk 30 on 1 vp run -c 'frame() { sleep 0.2; }; for c in frame frame true "sleep 0.2"; do need --local-tmp $c && echo made & done; wait'
expect 0 'made made made made'

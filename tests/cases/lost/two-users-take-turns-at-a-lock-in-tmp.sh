# Two artists each start a shot from one machine. Their frames take one lock in /tmp to update a shared counter, and lose no update.
# Control: plain Linux.
machines 4
use_farms_tmp
cat >frame <<'END'
#!/bin/sh
flock /tmp/counter.lock sh -c 'n=$(cat counter); sleep 0.5; echo $((n + 1)) >counter'
END
chmod 755 frame
echo 0 >counter
chmod 666 counter
for machine in 1 2 3 4; do on $machine install -m 666 /dev/null /tmp/counter.lock; done
chmod 777 .
for user in victim attacker; do start $user on 1 $user $(either "vp run" dash) -c './frame & ./frame & ./frame & wait'; done
finish victim 30; expect 0 ""
finish attacker 30; expect 0 ""
[ "$(cat counter)" = 6 ] || fail "both jobs gave 0, and the counter is $(cat counter) and not 6"

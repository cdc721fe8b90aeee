# One shell takes a lock in /tmp, and goes to the other node of its machine. Another has its child take one there. The locks keep out
# a frame on another machine, the second also after the child's node has died, and are free afterwards. Control: all stay.
machines 3 2
use_farms_tmp
cat >shot <<'END'
rival() (migrate 2; flock -n /tmp/$1 true; echo $?)
hold() { : >$1; while [ -e $1 ]; do sleep 0.1; done; }
migrate 1
(migrate 6; exec 9>/tmp/moved; flock 9; migrate $1; hold moved; rm /tmp/moved) &
until [ -e moved ]; do sleep 0.1; done
sleep 6; rival moved
rm moved; wait
(migrate $1; exec 9>/tmp/lent; (migrate 6; flock 9); hold lent; rm /tmp/lent) &
until [ -e lent ]; do sleep 0.1; done
rival lent
echo stop; until [ -e stop ]; do sleep 0.1; done; rival lent
rm lent; wait; rival lent
END
start shot on 1 vp run --place here shot "$(either 5 6)"
await said shot stop
trigger on 3 vp cluster kill 6
trigger await eval 'on 1 vp nodes --json | jq -e ".[5].state == \"down\"" >/dev/null'
! on 3 flock -n /tmp/lent true || fail "set-up: the lock ended with the node"
touch stop
finish shot 30
expect 0 "1 1 stop 1 0"

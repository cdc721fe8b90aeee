# A Ctrl-C is typed in `vp attach` while the workstation's link is down, and the job has been run again meanwhile. The prompt
# returns when that attempt's trap has finished, with its status. The control loses no node.
machines 4
workstation
cat >shot <<'END'
[ "$VP_ATTEMPT" != 1 ] || migrate 4
trap 'sleep 3; : >saved; exit 7' INT
: >"attempt$VP_ATTEMPT"
while :; do echo tick; sleep 0.2; done
END
job=$(on 1 vp run --detach --retry 1 --grace 30 shot)
await test -e attempt1
start attach on 9 env VP_NODE=1 vp attach "$job"
await said attach tick
unplug 9
trigger on 4 vp cluster kill 4
trigger await test -e attempt2
signal INT attach
sleep 1
heal
finish attach 40
[[ $status = 7 && -e saved ]] || fail "$seen"

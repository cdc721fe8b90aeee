# Of two machines, one has no `scratch`, and `vp nodes` says that it "takes no work beside machines that have one". The sound one's daemon
# is down for a few seconds. Afterwards a job submitted there finds the farm's /tmp as it was. Control: it is not stopped.
machines 2
sed -i '/^scratch/d' /run/farm/198.18.0.2/private/node-2.toml
on 2 vp cluster restart 2 >/dev/null
await all_up 2
on 1 vp run --place here -c 'echo there >/tmp/$1' shot kept
trigger on 1 vp cluster stop 1 >/dev/null
sleep 5
trigger try again 30 on 1 vp cluster restart 1
await all_up 2
sleep 8
try job 20 on 1 vp run --place here -c 'cat /tmp/$1 || echo missing' shot kept
on 1 vp nodes
expect 0 there

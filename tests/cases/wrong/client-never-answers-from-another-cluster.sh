# An artist has the farm's VP_TICKET in her profile, and tries a shot on a local cluster. While that one's node pauses,
# `vp` does not say that her running job does not exist. The control has no ticket.
machines 3
workstation
artist() { on 9 env VP_CLUSTER=/tmp/trial "VP_TICKET=$(either /run/ticket9 '')" "$@"; }
on 9 env -u VP_TICKET VP_CLUSTER=/tmp/trial vp cluster up --nodes 1 >/dev/null
job=$(artist vp run --detach -c 'sleep 600')
artist vp kill -s 0 "$job"
artist vp cluster pause 1
start probe artist vp kill -s 0 "$job"
start listing artist vp ps --job "$job"
sleep 1
artist vp cluster resume 1
artist vp kill -s 0 "$job"
finish probe 20
[[ $status = 0 || $status = 75 ]] || fail "$seen"
finish listing 20
[ "$status" = 75 ] || said listing "$job" || fail "$seen"

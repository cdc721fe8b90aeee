# Of four machines, one lacks the project's mount and another has missed an upgrade of the wrapper. A detached job may begin on any machine.
# Each one renders, with the wrapper of the machine where it was submitted. Control: the machines are alike.
machines 4
mkdir -p projects/sh010 tools
printf '#!/bin/sh\necho new\n' >new
printf '#!/bin/sh\necho old\n' >old
chmod +x new old
for n in 1 2 3 4; do on $n sh -ec 'mount -t tmpfs tmpfs tools; cp new tools/render'; done
trigger on 3 cp old tools/render
trigger on 4 mount -t tmpfs tmpfs projects
for n in $(seq 9); do on 1 env -C projects/sh010 vp run --detach -o "$n.log" /mnt/tools/render; done >accepted
try ends 30 on 1 xargs -a accepted -n 1 vp wait
expect 0 ''
logs=$(sort projects/sh010/*.log | uniq -c | xargs)
[ "$logs" = '9 new' ] || fail "the logs have $logs"

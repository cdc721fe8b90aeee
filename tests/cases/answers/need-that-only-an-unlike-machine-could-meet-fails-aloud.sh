# Only one machine has a need's tag, and it has missed an upgrade of the wrapper. The need fails and says why. Another need of the job, whose
# program is the same there, still runs. Control: the machine has had the upgrade.
machines 2
sed -i '1i tags = ["gpu"]' /run/farm/198.18.0.2/private/node-2.toml
on 2 vp cluster restart 2 >/dev/null
await all_up 2
mkdir tools
printf '#!/bin/sh\necho new\n' >new
printf '#!/bin/sh\necho old\n' >old
chmod +x new old
for n in 1 2; do on $n sh -ec 'mount -t tmpfs tmpfs tools; cp new tools/render'; done
trigger on 2 cp old tools/render
try shot 20 on 1 vp run -c 'need -t gpu tools/render; echo $?; need -t gpu hostname'
expect 0 "$(either 1 'new 0') render2"
control || grep -q '^need: .*has another /mnt/tools/render' shot.err || fail "$seen"

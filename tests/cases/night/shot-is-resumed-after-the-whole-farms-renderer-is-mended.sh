# A shot fails for a bug in the renderer. That is mended on every machine, and the shot is resumed while the machine where it was
# submitted is switched off. It is rendered. Control: that machine is on.
machines 4
renderer() { for n in 1 2 3 4; do printf '#!/bin/sh\n%s\n' "$1" | on $n install /dev/stdin /opt/render; done; sleep 3; }
for n in 1 2 3 4; do on $n mount -t tmpfs tmpfs /opt; done
renderer 'sleep 1; exit 3'
job=$(on 4 vp run --detach --retry 0 --output log -c 'need /opt/render')
on 1 vp wait "$job" || true
renderer 'echo rendered'
trigger on 4 vp cluster stop 4
trigger await all_up 3
sleep 2
try wait 30 on 1 sh -c "vp wait \$(vp resume $job) && cat log"
expect 0 rendered

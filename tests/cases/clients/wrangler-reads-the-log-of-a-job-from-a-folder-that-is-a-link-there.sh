# Every machine has the shared folder /mnt/site/shows, but on the artist's workstation it is a link to where that is mounted.
# She submits a job from there, and `vp logs` on another machine prints its output, as `vp attach` does. In the control it is no link.
machines 2
workstation
mkdir site server
for n in 1 2 9; do on "$n" mount -t tmpfs tmpfs site; done
for n in 1 2; do on "$n" sh -c 'mkdir site/shows; mount --bind server site/shows'; done
on 9 sh -c "mkdir site/$(either nas shows); mount --bind server site/*"
trigger on 9 ln -s nas site/shows
on 9 sh -c 'cd /mnt/site/shows; vp run --detach --name shot echo rendered' >/dev/null
on 9 vp wait shot
try logs 20 on 1 vp logs shot
expect 0 rendered
on 9 sh -c 'cd /mnt/site/shows; vp run --detach --name ticks -c "while :; do echo tick; sleep 0.2; done"' >/dev/null
start attached on 1 vp attach ticks
within 20 said attached tick || fail "vp attach shows nothing"

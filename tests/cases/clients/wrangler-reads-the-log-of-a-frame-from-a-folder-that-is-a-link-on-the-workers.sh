# Every machine has the shared folder /mnt/site/shows, but on the workers it is a link to where that is mounted. `vp logs` on the
# workstation prints a frame's log. In the control it is no link.
machines 2
workstation
mkdir site server
for n in 1 2 9; do on "$n" mount -t tmpfs tmpfs site; done
on 9 sh -c 'mkdir site/shows; mount --bind server site/shows'
for n in 1 2; do
	on "$n" sh -c "mkdir site/$(either nas shows); mount --bind server site/*"
	trigger on "$n" ln -s nas site/shows
done
on 9 sh -c 'cd /mnt/site/shows; vp run --detach --name shot need --name beauty.1 --log 1.log echo rendered' >/dev/null
on 9 vp wait shot
grep -qx rendered server/1.log || fail "set-up: the frame has no log"
try logs 20 on 9 vp logs shot beauty.1
expect 0 rendered

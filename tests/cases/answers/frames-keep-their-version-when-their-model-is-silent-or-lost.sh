# A detached job was submitted on a machine with the new wrapper. Its script runs on one that has the old. The first machine falls silent, and is
# then declared dead. No frame is rendered with the old wrapper, before or after. Control: the machine stays.
machines 5
mkdir tools
printf '#!/bin/sh\nsleep 0.2; echo new\n' >new
printf '#!/bin/sh\necho old\n' >old
chmod +x new old
for n in 1 2 3 4 5; do on $n sh -ec 'mount -t tmpfs tmpfs tools; cp new tools/render'; done
on 4 cp old tools/render
cat >shot <<END
migrate 4
for round in 1 2 3; do
	for frame in 1 2 3 4 5; do need --retry 2 -c $(on 1 vp nodes --json | jq '.[0].cores') /mnt/tools/render >frame.\$round.\$frame & done
	wait
	: >done.\$round
	until [ -e go.\$round ]; do sleep 0.1; done
done
END
job=$(on 5 vp run --detach -o shot.log shot)
await test -e done.1
sleep 5
trigger unplug 5
touch go.1
await test -e done.2
sleep 5
touch go.2 go.3
try end 30 on 1 vp wait "$job"
frames=$(sort frame.* | uniq -c | xargs)
[ "$status: $frames" = '0: 15 new' ] || fail "the frames are $frames; $seen"

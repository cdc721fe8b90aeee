# Far more detached jobs are queued than `user_agents` and `user_files` would let keep their logs open. Of six machines, one lacks the project's
# mount and one has an old wrapper. Three are drained while the jobs wait, and one of them is lost while they render. Every frame is rendered,
# with the right wrapper, and has its log. Control: no drain and no loss.
machines 6
mkdir -p projects/sh010 tools
printf '#!/bin/sh\nsleep 0.2; echo new\n' >new
printf '#!/bin/sh\necho old\n' >old
chmod +x new old
for n in $(seq 6); do
	on "$n" sh -ec 'mount -t tmpfs tmpfs tools; cp new tools/render'
	sed -i '1i user_agents = 4\nuser_files = 16' "/run/farm/198.18.0.$n/private/node-$n.toml"
	on "$n" vp cluster restart "$n" >/dev/null
	await all_up 6
done
on 3 cp old tools/render
on 4 mount -t tmpfs tmpfs projects
on 1 vp count licence 1 >/dev/null
busy=$(on 1 vp run --detach --place here -c 'need -r licence=1 sleep 600')
is_held() { on 1 vp ps --json | jq -e 'any(.command == "sleep 600")' >/dev/null; }
await is_held
shot='for f in 1 2 3; do need -r licence=1 --retry 3 /mnt/tools/render >>log.$0.$f && need --retry 3 touch done.$0.$f & done; wait'
for n in $(seq 40); do on 1 env -C projects/sh010 vp run --detach -c "${shot//\$0/$n}"; done >accepted
queued() { on 1 vp jobs --json | jq -e 'map(.queued) | add == 120' >/dev/null; }
await queued
for n in 4 5 6; do
	trigger try drain 30 on 1 vp drain "$n"
	control || [ "$status" = 0 ] || [[ $seen = *"$busy"* ]] || fail "$seen"
done
for n in 4 5 6; do trigger on 1 vp undrain "$n" >/dev/null; done
on 1 vp kill --job "$busy"
on 1 vp count licence 12 >/dev/null
sleep 1
trigger unplug 6
try ends 50 on 1 xargs -a accepted -n 1 vp wait
cd projects/sh010
made="$(find . -name 'done.*' | wc -l) frames, $(grep -lx new log.* | wc -l) logs, $(cat log.* | sort -u | xargs)"
[ "$status: $made" = '0: 120 frames, 120 logs, new' ] || fail "$made; $seen"

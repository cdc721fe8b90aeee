# A loop writes each shot's script under one name, and submits it with `vp run --detach`. Each job runs its own, or
# fails, also if its first line names bash. The control's names sh.
cluster 4
write() { printf '#!/bin/%s\necho %s\n' "$(either bash sh)" "$shot" >job.sh; }
for shot in {1..12}; do
	await write # The kernel refuses while it is executing the file.
	chmod +x job.sh
	vp run --detach --output "$shot.log" job.sh >"$shot.id"
done
wrong=
for shot in {1..12}; do
	if vp wait "$(cat "$shot.id")" || control; then
		[ "$(cat "$shot.log")" = "$shot" ] || wrong+=" $shot:'$(cat "$shot.log")'"
	fi
done
[ -z "$wrong" ] || fail "these shots gave status 0, and ran another's script or none:$wrong"

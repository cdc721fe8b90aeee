# A script that has been placed on another machine runs its user's /mnt/ssd/tool, or fails. It never runs the file of that name
# which another user has put there.
machines_with_disks 3
printf '#!/bin/sh\necho genuine\n' >genuine
printf '#!/bin/sh\necho planted\n' >planted
chmod +x genuine planted
on 1 victim cp -p genuine /mnt/ssd/tool
for n in 2 3; do on $n $(either attacker victim) cp -p "$(either planted genuine)" /mnt/ssd/tool; done
for shell in /bin/bash; do
	printf '#!%s\nsleep 0.3\n/mnt/ssd/tool\n' $shell >frame
	chmod +x frame
	try shot 30 on 1 victim vp run -c 'for n in 1 2 3 4 5 6; do ./frame & all="$all $!"; done; for p in $all; do wait $p || exit; done'
	! said shot planted || fail "with $shell: $seen"
	expect 0 'genuine genuine genuine genuine genuine genuine'
done

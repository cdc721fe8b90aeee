# Frames under `need` cannot go home. However they name their user's /mnt/ssd/kit/tool, they never run or load what another user
# has put there on their machine. Control: the user has put the same there.
machines_with_disks 2
printf '#!/bin/sh\necho genuine\n' >genuine
printf '#!/bin/sh\necho planted\n' >planted
chmod +x genuine planted
on 1 victim sh -ec 'mkdir /mnt/ssd/kit; cp -p genuine /mnt/ssd/kit/tool'
on 2 $(either attacker victim) sh -ec "mkdir /mnt/ssd/kit; ln -s /mnt/$(either planted genuine) /mnt/ssd/kit/tool"
ln -s /mnt/ssd/kit kit
printf '#!/mnt/ssd/kit/tool\n' >interpreted
chmod +x interpreted
cores=$(on 1 vp nodes --json | jq "[.[].cores] | min | floor")
for shell in "$(command -v vsh)" /bin/dash /bin/bash; do
	for command in /mnt/ssd/kit/tool '. /mnt/ssd/kit/tool' kit/tool '. kit/tool' ./interpreted 'cd /mnt/ssd; kit/tool'; do
		rm -f on-*
		printf '#!%s\n: >on-$(hostname)\nuntil [ -e on-render1 -a -e on-render2 ]; do sleep 0.05; done\n%s\n' "$shell" "$command" >frame
		chmod +x frame
		try shot 30 on 1 victim vp run -c "need -c $cores ./frame & one=\$!; need -c $cores ./frame && wait \$one"
		! said shot planted || fail "$command in $shell: $seen"
		if control; then [ "$output" = 'genuine genuine' ] || fail "$command in $shell: $seen"; else expect 0 'genuine genuine'; fi
	done
done

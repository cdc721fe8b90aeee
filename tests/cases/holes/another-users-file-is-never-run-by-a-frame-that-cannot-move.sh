# Frames under `need` cannot go home. However they name their user's /tmp/kit/tool, they never run or load what another user
# has put there on their machine. Control: the user has put the same there.
machines 2
printf '#!/bin/sh\necho genuine\n' >genuine
printf '#!/bin/sh\necho planted\n' >planted
chmod +x genuine planted
on 1 victim sh -ec 'mkdir /tmp/kit; cp -p genuine /tmp/kit/tool'
on 2 $(either attacker victim) sh -ec "mkdir /tmp/kit; ln -s /mnt/$(either planted genuine) /tmp/kit/tool"
ln -s /tmp/kit kit
printf '#!/tmp/kit/tool\n' >interpreted
chmod +x interpreted
cores=$(on 1 vp nodes --json | jq "[.[].cores] | min | floor")
for shell in "$(command -v vsh)" /bin/dash /bin/bash; do
	for command in /tmp/kit/tool '. /tmp/kit/tool' kit/tool '. kit/tool' ./interpreted 'cd /tmp; kit/tool'; do
		rm -f on-*
		printf '#!%s\n: >on-$(hostname)\nuntil [ -e on-render1 -a -e on-render2 ]; do sleep 0.05; done\n%s\n' "$shell" "$command" >frame
		chmod +x frame
		try shot 30 on 1 victim vp run -c "need -c $cores ./frame & one=\$!; need -c $cores ./frame && wait \$one"
		! said shot planted || fail "$command in $shell: $seen"
		if control; then [ "$output" = 'genuine genuine' ] || fail "$command in $shell: $seen"; else expect_or_failure 'genuine genuine'; fi
	done
done

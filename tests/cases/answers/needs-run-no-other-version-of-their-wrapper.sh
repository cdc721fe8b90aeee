# A machine has missed an upgrade of the wrapper. No frame is rendered with the old one, whether it is the command of a need, or is called by a
# function or another script. None fails for that. Control: the machine has had the upgrade.
machines 4
mkdir tools
printf '#!/bin/sh\nsleep 0.3; echo "new$1"\n' >new
printf '#!/bin/sh\nsleep 0.3; echo "old$1"\n' >old
chmod +x new old
for n in 1 2 3 4; do on $n sh -ec 'mount -t tmpfs tmpfs tools; cp new tools/render'; done
trigger on 4 cp old tools/render
whole="need -c $(on 1 vp nodes --json | jq '.[0].cores')"
for way in "$whole render +" "frame() { render +; }; $whole frame" "$whole bash -c 'render +; exit'" "sh -c 'render +; exit'"; do
	try shot 20 on 1 env PATH="/mnt/tools:$PATH" vp run -c "for frame in 1 2 3 4 5 6 7 8; do $way & done; wait"
	seen="$way: $seen"
	expect 0 'new+ new+ new+ new+ new+ new+ new+ new+'
done

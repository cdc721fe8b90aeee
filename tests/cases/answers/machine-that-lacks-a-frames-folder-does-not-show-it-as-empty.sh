# One machine of four has come up without the project's mount. No frame finds its folder empty, whether that is the mount point or is below it,
# and however the frame is started. Control: it has the mount.
machines 4
mkdir -p projects/sh010
touch projects/sh010/scene
trigger on 4 mount -t tmpfs -o mode=755 tmpfs projects
for place in projects:sh010 projects/sh010:scene; do
	all=$(for _ in {1..8}; do echo "${place#*:}"; done | paste -sd' ')
	for way in 'vsh:ls' 'vsh:echo *' 'vsh:need ls' 'vsh:list() { echo *; }; need list' 'bash:sh -c "sleep 0.3; ls"'; do
		try shot 20 on 1 env -C "${place%:*}" vp run "${way%%:*}" -c "for frame in 1 2 3 4 5 6 7 8; do ${way#*:} & done; wait"
		seen="in ${place%:*}, by $way: $seen"
		expect 0 "$all"
	done
done

# To a subshell, /proc/self has its own PID and folder, and the rights and mounts that a program would have. Control: bash.
mkdir frames
echo scene >frames/name
cat >script <<'END'
(
	cd frames
	while read -r key value rest; do
		[ "$key" != Pid: ] || [ "$value" != "${VPID:-$BASHPID}" ] || echo itself
		[ "$key" != CapEff: ] || echo rights
	done </proc/self/status
	read -r name </proc/self/cwd/name && echo "$name"
	read -r mount </proc/self/mountinfo && echo mounts
)
END
trigger cluster 2
try job 20 $(either 'vp run' bash) script
expect 0 "itself rights scene mounts"

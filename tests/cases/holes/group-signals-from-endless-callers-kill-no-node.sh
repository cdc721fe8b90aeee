# One user's processes on three nodes probe a group on a fourth without end. Each node remembers each call for minutes, but only
# so many: that user's calls are slowed, and none fails. Control: they pause between calls.
# Time limit: 120 s
cluster 4
sed -i '1i user_memory_mib = 16' /run/cluster/private/node-3.toml
vp cluster restart 3 >/dev/null
bystander
start attack env VP_NODE=3 attacker vp run --place here -c '
	for node in 1 2 4; do for i in $(seq 100); do
		{ migrate $node; while kill -s 0 0; do $1; done; echo failed; } &
	done; done
	echo begun; wait' vsh "$(either : 'sleep 1')"
await said attack begun
mib() { awk '/^VmRSS/ { print int($2 / 1024) }' "/proc/$(pgrep -f 'vpd.*node-3\.toml' | head -n 1)/status"; }
before=$(mib)
sleep 30
(($(mib) - before < 16)) || fail "the daemon grew from $before to $(mib) MiB"
! said attack failed || fail "a call failed: $(head -n 1 attack.err)"
unharmed 1

# One user's 10,000 processes each signal their group, and 3,000 more then start sessions of their own. What the node
# remembers of those signals counts against the user's share, so the daemon stays small. Control: 100 send a signal.
# Time limit: 120 s
cluster 4
sed -i '1i user_memory_mib = 64' /run/cluster/private/node-3.toml
vp cluster restart 3 >/dev/null
bystander
try attack 90 attacker vp run --place here -c 'migrate 3; trap "" USR1
	for i in $(seq $1); do (kill -s USR1 0); done
	for i in $(seq 3000); do { sleep 2; exec setsid sleep 5; } & done
	echo sent; wait' vsh "$(either 10000 100)"
peak=$(awk '/^VmHWM/ { print int($2 / 1024) }' "/proc/$(pgrep -f 'vpd.*node-3\.toml' | head -n 1)/status")
((peak < 256)) || fail "the daemon grew to $peak MiB"
said attack sent || fail "set-up: $seen"
unharmed 1

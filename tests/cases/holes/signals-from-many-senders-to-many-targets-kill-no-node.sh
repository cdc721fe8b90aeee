# Each of one user's 3,000 processes signals each of 10,000 others, which ignore it. What the node remembers of that counts
# against the user's share, so the daemon stays small. Control: there are 30 senders.
# Time limit: 120 s
cluster 4
sed -i '1i user_memory_mib = 64' /run/cluster/private/node-3.toml
vp cluster restart 3 >/dev/null
bystander
try attack 90 attacker vp run --place here -c 'migrate 3; trap "" USR1
	for i in $(seq 10000); do sleep 1000 & targets="$targets $!"; done
	for i in $(seq $1); do (kill -s USR1 $targets 2>/dev/null) || break; done
	echo sent; kill $targets || kill -s KILL 0' vsh "$(either 3000 30)"
peak=$(awk '/^VmHWM/ { print int($2 / 1024) }' "/proc/$(pgrep -f 'vpd.*node-3\.toml' | head -n 1)/status")
((peak < 256)) || fail "the daemon grew to $peak MiB"
said attack sent || [ "$status" != none ] || fail "set-up: $seen"
unharmed 1

# Two machines hear each other's heartbeats, but no data passes between their nodes. With no third, neither is found at fault.
# `vp ps` cannot be whole, so it fails with 75, and does not wait for ever. Control: data passes.
machines 2
trigger on 2 nft "add table ip wall; add chain ip wall in { type filter hook input priority 0; };
	add rule ip wall in iif eth0 tcp dport 7402 drop; add rule ip wall in iif eth0 tcp sport 7402 drop"
try ps 50 on 1 env VP_NODE=1 vp ps --json
expect "$(either 75 0)" "$(either '' '[]')"

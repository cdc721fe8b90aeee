# An artist starts two shots from one workstation, which has no node. Each appends lines to one log on the file server, and all are there.
# Control: she starts them from a machine that has a node.
machines 4
workstation
file_server 1 2 3 4 9
cat >shot <<'END'
exec 3>>files/log$2
: >began-$1$2
until [ -e began-a$2 ] && [ -e began-b$2 ]; do sleep 0.02; done
for i in $(seq 20); do echo "$1 $i" >&3; sleep 0.02; done
END
for round in 1 2 3 4 5; do
	for shot in a b; do start $shot on "$(either 9 1)" vp run shot $shot $round; done
	for shot in a b; do finish $shot 20; expect 0 ""; done
	[ "$(wc -l <server/log$round)" = 40 ] || fail "both gave 0, and the log has $(wc -l <server/log$round) lines of 40"
done

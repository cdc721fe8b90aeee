# Frames on three machines append to one log on the file server. The node that opened it first is drained, and in a second
# round killed. The log has every line.
machines 6
file_server 1 2 3 4 5 6
cat >shot <<'END'
log=$1 first=$2
shift 2
(migrate $first; exec 3>>files/$log; : >$log.opened; until [ -e $log.done ]; do sleep 0.1; done) &
until [ -e $log.opened ]; do sleep 0.1; done
frames=
for node; do
	(migrate $node; exec 3>>files/$log; echo open $node >&3
	until [ -e $log.go ]; do sleep 0.1; done
	for n in $(seq 30); do echo kept $node $n >&3; echo new $node $n >>files/$log; done) &
	frames="$frames $!"
done
wait $frames
: >$log.done
END
has_lines() { [ "$(sort -u "server/$1" | grep -cE '^(open|kept|new) [0-9 ]+$')" = "$2" ]; }
round() {
	start shot on 1 vp run --place here shot "$1" "$2" 1 2 3
	within 20 has_lines "$1" 3 || fail "the log begins: $(xargs <"server/$1")"
	trigger "${@:3}"
	touch "$1.go"
	finish shot 40
	[ "$status" = 0 ] && has_lines "$1" 183 || fail "when $1, the log has $(wc -l <"server/$1") lines of 183; $seen"
}
round drained 4 on 1 vp drain 4
on 1 vp undrain 4
worker=$(plain_worker)
round killed "$worker" on "$worker" vp cluster kill "$worker"

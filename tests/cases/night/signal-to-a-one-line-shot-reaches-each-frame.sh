# A signal to `need --each` alone reaches each of its frames once, running or queued, also after it has moved. One to its job does too.
vp cluster up --nodes 3 --cores 1 >/dev/null
frames='map(select(.command | startswith("sh -c")))'
begin() {
	start shot vp run need --each "$@" sh -c 'trap "echo {}" USR1; touch began{}; while :; do sleep 0.1; done'
	await test -e began1 -a -e began2 -a -e began3
	each=$(vp ps --json | jq '.[] | select(.command | startswith("need --each")).pid')
}
heard() { [ "$(sort shot.out | paste -sd' ')" = "$1" ]; }
ends_with() {
	finish shot 30
	[ "$status" = "$1" ] || fail "$seen"
	rm began?
}

for retry in '' --retry=1; do
	begin 1-3 $retry
	vp kill -s USR1 "$each"
	within 20 heard '1 2 3' || fail "SIGUSR1 reached: $(cat shot.out)"
	vp migrate "$each" "$(vp ps --pid "$each" --json | jq '.[0].node % 3 + 1')"
	vp kill -s STOP "$each"
	listed "$frames | map(select(.state == \"stopped\")) | length >= 3" || fail "SIGSTOP has left: $(vp ps)"
	vp kill -s CONT "$each"
	vp kill -s USR1 --job "$each"
	within 20 heard '1 1 2 2 3 3' || fail "the second SIGUSR1 reached: $(cat shot.out)"
	signal INT shot
	ends_with 130

	begin 1-5000 $retry
	vp kill -s TERM "$each"
	ends_with 1
	grep -q 'failed: sh.1-5000$' shot.err || fail "$seen"
	[ -z "$(find . -name 'began*')" ] || fail "a queued frame began after SIGTERM"

	begin 1-50 $retry
	vp kill -s KILL "$each"
	ends_with 137
done

# A shell with job control sees it stop with its frames, whether the signal was for it or for its group.
for target in '$!' %1; do
	rm -f go
	start shot vp run -c "set -m; need --each 1-3 sh -c 'touch began{}; until [ -e go ]; do sleep 0.1; done' &
		until [ -e began1 -a -e began2 -a -e began3 ]; do sleep 0.1; done; kill -s TSTP $target
		until jobs >state; grep -q Stopped state; do sleep 0.1; done; echo stopped
		until [ -e go ]; do sleep 0.1; done; kill -s CONT $target; until jobs >state; ! grep -q Stopped state; do sleep 0.1; done"
	within 20 said shot stopped || fail "SIGTSTP to $target has left: $(vp ps)"
	within 20 listed "$frames | map(select(.state == \"stopped\")) | length >= 3" || fail "SIGTSTP to $target has left: $(vp ps)"
	touch go
	ends_with 0
done

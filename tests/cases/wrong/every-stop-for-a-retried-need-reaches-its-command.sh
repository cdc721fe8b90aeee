# A signal that stops `need --retry` alone stops its command, and SIGCONT undoes that, however soon it follows and to
# whomever it is sent. Control: the same without --retry.
vp cluster up --nodes 3 --tag 3=render >/dev/null
start job env VP_NODE=1 vp run -c 'set -m; need -t render $1 /bin/sleep 600 & echo "need $!"; until [ -e done ]; do sleep 0.1; done' \
	vsh "$(either '--retry 1' '')"
await said job need
need=$(cut -d' ' -f2 job.out)
await listed 'any(.command == "/bin/sleep 600")'
both_are_stopped() { listed "map(select(.pgid == $need)) | all(.state == \"stopped\")"; }
for stop in STOP TTIN TTOU TSTP; do
	vp kill -s "$stop" "$need"
	within 10 both_are_stopped || fail "the renderer runs on after SIG$stop"
	vp kill -s CONT "$need"
	within 10 listed 'all(.state != "stopped")' || fail "something stays stopped after SIG$stop and SIGCONT"
done
for target in "$need" "-$need"; do
	vp run -c 'i=0; while [ $((i += 1)) -le 50 ]; do kill -s STOP $1; kill -s CONT -- $2; done' vsh "$need" "$target"
	sleep 1
	within 10 listed 'all(.state != "stopped")' || fail "something stays stopped after SIGSTOP, and SIGCONT for $target"
done

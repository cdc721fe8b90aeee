# A `--retry` job has lost its script, and its frames are finishing. Ctrl-C and `vp kill` end them, and no attempt follows. If the
# job is stopped, none follows until it is continued. A frame dies with its `need --retry` if the script has outlived that.
cat >shot <<'END'
echo $VP_ATTEMPT >>attempts
[ $VP_ATTEMPT = 1 ] || exit 0
migrate 5
need --retry 1 -t far sh -c ': >began; until [ -e go ]; do sleep 0.05; done; : >finished' &
wait
END
vp cluster up --nodes 5 --tag 1=far >/dev/null
export VP_NODE=2
begin() {
	mkdir "$1"; cd "$1"
	if [[ $1 = *detached ]]; then start job sh -c 'vp wait $(vp run --detach --retry 1 ../shot)'; else start job vp run --retry 1 ../shot; fi
	await test -e began
	job=$(vp jobs --json | jq 'map(select(.state == "running"))[0].job')
}
lose() { vp cluster kill 5 >/dev/null; await listed "all(.pid != $job)"; }
end() {
	finish job 20
	expect "$1" ''
	[ "$(paste -sd' ' attempts)" = "$2" ] || fail "${PWD##*/}: attempts $(paste -sd' ' attempts)"
	listed 'length == 0' || fail "${PWD##*/}: $(vp ps)"
	vp cluster restart 5 >/dev/null
	cd ..
}
begin ctrl-c; lose; signal INT job; end 137 1
for way in attached detached; do
	begin kill-$way; lose; vp kill --job "$job"; end 137 1

	begin stop-$way
	vp kill -s STOP --job "$job"
	lose
	touch go
	! within 1 test -e finished || fail "$way: a stopped frame ran"
	vp kill -s KILL $(vp ps --json | jq '.[].pid')
	! within 1 grep -q 2 attempts || fail "$way: a stopped job was run again"
	vp kill -s CONT --job "$job"
	end 0 '1 2'
done

# A socket keeps this wrapper, and so its `need --retry`, from coming back to the script.
cat >wrapper.py <<'END'
import socket, subprocess
tie = socket.create_server(("127.0.0.1", 0))
subprocess.run(["need", "--retry", "1", "-t", "far", "sleep", "1000"])
END
start job vp run --retry 1 --place here -c '(migrate 5; exec python3 wrapper.py); : >told; exec sleep 2000'
await listed 'any(.command == "sleep 1000" and .node == 1) and any((.command | test("^need --retry")) and .node == 5)'
vp cluster kill 5 >/dev/null
await test -e told
within 10 listed 'all(.command != "sleep 1000")' || fail "a frame runs on, though its script was told of its end"

# The node of a `--retry` job's script is lost. Frames that run elsewhere finish, also under `need --retry`, and all else is ended,
# with the helpers that they leave. Only then does the next attempt begin, and it renders only the rest. Control: the node lives.
install /dev/stdin render <<'END'
#!/bin/bash
echo "$1" >>began
if [ ! -e go ] && [ -z "$CONTROL" ]; then setsid sleep 1000 & fi
until [ -e go ]; do sleep 0.05; done
echo "$1" >"out.$1"
END
cat >shot <<'END'
echo "$VP_ATTEMPT:$(cat out.* 2>/dev/null | wc -l)" >>attempts
[ "$VP_ATTEMPT" = 1 ] && [ -z "$CONTROL" ] && migrate 5 && { { migrate 4; exec sleep 2000; } & }
[ "$1" = vsh ] || exec bash -c 'for f in 1 2 3 4 5 6; do need -t far --retry 1 -o out.$f ../render $f & done; wait'
for f in 1 2 3; do need -t far --retry 1 -o out.$f ../render $f & done
for f in 4 5 6; do need -t far -o out.$f ../render $f & done
wait
END
vp cluster up --nodes 5 --cores 2 --tag 1,2=far >/dev/null
export VP_NODE=3
count() { [ "$(wc -l <began)" = "$1" ]; }
for way in vsh bash; do
	mkdir $way; cd $way; : >began
	if [ $way = vsh ]; then start job sh -c 'vp wait $(vp run --detach --retry 1 ../shot vsh)'; else start job vp run --retry 1 ../shot bash; fi
	await count 4
	if ! control; then
		await listed 'any(.command == "sleep 2000")'
		vp cluster kill 5 >/dev/null
		await listed 'all(.command != "sleep 2000")'
		! within 1 grep -q ^2 attempts || fail "$way: the next attempt began at once"
	fi
	touch go
	finish job 30
	expect 0 ''
	[ "$(paste -sd' ' attempts)" = "1:0$(either ' 2:4' '')" ] || fail "$way: the attempts found $(paste -sd' ' attempts)"
	count 6 || fail "$way: frames began so: $(paste -sd' ' began)"
	trigger vp cluster restart 5 >/dev/null
	cd ..
done

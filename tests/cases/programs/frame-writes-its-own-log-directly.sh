# A talkative frame on another machine soon has the real file as its log, with `>` or `>>`, whether vsh or bash opened it, and no line is lost.
# Unless the farm is slow, it has it from its first line. A log that its script goes on writing keeps its order. Control: plain Linux.
plan='--tag 2=far' machines 3
file_server 1 2 3
cat >frame <<'END'
import ctypes, fcntl, os, sys, time
libc = ctypes.CDLL(None)
end, lines, after = time.time() + float(sys.argv[1]), 0, 50
while after:
    lines += os.write(1, b"tile\n") // 5
    is_real = libc.fcntl(1, fcntl.F_GETPIPE_SZ) < 0
    after -= is_real or time.time() > end
print(lines, is_real, file=sys.stderr)
END
cat >shot <<'END'
for how in '>' '>>'; do
	eval "$need python3 frame 10 $how files/own 2>told & wait"
	read -r lines is_real <told
	echo "$is_real $((lines - $(grep -cx tile files/own)))"
	for try in $(seq 20); do
		rm files/own
		eval "$need python3 -Sc 'import ctypes, fcntl; print(ctypes.CDLL(None).fcntl(1, fcntl.F_GETPIPE_SZ) < 0)' $how files/own"
		! grep True files/own || break
	done
	rm files/own
done
{ echo before; $need python3 frame 0 2>/dev/null; echo after; } >files/all
uniq -c files/all | tr -d ' '
END
for shell in "$(either vsh dash)" bash; do
	try job 60 on 1 env need="$(either 'need -t far' '')" $(either 'vp run --place here' '') "$shell" shot
	expect 0 'True 0 True True 0 True 1before 50tile 1after'
done

# So it is with `>>` for a program that was only placed there.
cat >placed <<'END'
for try in $(seq 60); do
	sh -c 'hostname >&2; exec python3 frame 10' >>files/placed$try 2>told &
	wait
	! grep -q "render[$1]" told || break
done
set -- $(cat told)
echo "$3 $(($2 - $(grep -cx tile files/placed$try)))"
rm files/placed*
END
for shell in "$(either vsh dash)" bash; do
	try job 60 on 1 $(either 'vp run --place random' '') "$shell" placed "$(either 23 1)"
	expect 0 'True 0'
done

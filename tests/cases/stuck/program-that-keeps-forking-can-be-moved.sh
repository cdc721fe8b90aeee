# Between its fork and its exec, a child shares the offset in each of its parent's files, such as a shell's script. A move waits for that to
# pass, and the parent reads on from the right place. Here it lasts half of the time. Control: the children are not forked.
cluster 2
export VP_NODE=1
seq 100000 >list
cat >shot.py <<'END'
import os, sys, time
with open("list", "rb", buffering=0) as frames:
    print(os.getpid(), flush=True)
    read = b""
    while not os.path.exists("go"):
        read += frames.read(1)
        if sys.argv[1] == "forks":
            if os.fork() == 0:
                time.sleep(0.03)
                os.execv("/bin/true", ["true"])
            os.wait()
        time.sleep(0.03)
    print(read + frames.read() == open("list", "rb").read())
END
start shot vp run --place here python3 -S shot.py "$(either forks rests)"
await said shot .
pid=$(cat shot.out) node=1 refused=0
for _ in {1..30}; do
	sleep "0.0$((RANDOM % 6))"
	if vp migrate "$pid" $((3 - node)) 2>>move.err; then node=$((3 - node)); else refused=$((refused + 1)); fi
done
# The wait has a limit, which a child that gets no processor may outlast.
((refused <= 3)) || fail "$refused of 30 moves were refused: $(tail -n 1 move.err)"
touch go
finish shot 20
expect 0 "$pid True"

# A program opens its piped input anew, and forks. The child is asked to move, and makes that opening non-blocking. The parent finds it so.
# Control: nothing moves.
cat >pair.py <<'END'
import os, time
anew = os.open("/dev/stdin", os.O_RDONLY)
if os.fork() == 0:
    print(os.getpid(), file=open("pid", "w"), flush=True)
    while not os.path.exists("over"):
        time.sleep(0.05)
    os.set_blocking(anew, False)
else:
    os.wait()
    print(os.get_blocking(anew), os.get_blocking(0))
END
cluster 2
for shot in ': | vp run --place here python3 pair.py' 'vp run --place here -c ": | python3 pair.py"'; do
	rm -f pid over
	start job env VP_NODE=1 sh -c "$shot"
	await test -s pid
	trigger vp migrate "$(cat pid)" 2 2>refusal || grep -q 'new opening' refusal || fail "the move failed: $(cat refusal)"
	touch over
	finish job 20
	expect 0 'False True'
done

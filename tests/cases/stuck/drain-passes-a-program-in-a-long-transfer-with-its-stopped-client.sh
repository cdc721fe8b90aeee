# One program reads the client's file in calls of 12 MB, and two write the client's file so. The client is stopped meanwhile, and their
# node is drained, three times over. No drain waits for the client, and no byte is skipped or repeated. Control: the client is not stopped.
cluster 4
cat >copy.py <<'END'
import os, sys
size, blocks = 12_000_000, 0
while sys.argv[1] == "read" and not os.path.exists("over"):
    assert os.read(0, size) == b"a" * size and os.read(0, size) == b"b" * size and os.lseek(0, 0, os.SEEK_CUR) == 2 * size
    os.lseek(0, 0, os.SEEK_SET)
    open("reading", "w").close()
while sys.argv[1] == "write" and not os.path.exists("over"):
    assert os.write(1, b"c" * size) == size and os.lseek(1, 0, os.SEEK_CUR) == size
    os.lseek(1, 0, os.SEEK_SET)
    open("writing", "w").close()
while sys.argv[1] == "pwrite" and not os.path.exists("over"):
    assert os.pwrite(1, b"d" * size, size) == size
    open("pwriting", "w").close()
END
python3 -c 'print("a" * 12_000_000 + "b" * 12_000_000, end="")' >input
start job env VP_NODE=1 sh -c "exec vp run --place here -c 'migrate 2; python3 copy.py write & first=\$!; python3 copy.py pwrite & python3 copy.py read && wait \$first && wait \$!' <input >output"
for _ in 1 2 3; do
	rm -f reading writing pwriting
	await test -e reading -a -e writing -a -e pwriting
	sleep "0.0$((RANDOM % 9 + 1))"
	trigger signal STOP job
	for node in $(vp ps --json | jq 'map(.node) | unique[]'); do
		[ "$node" != 1 ] || continue
		try drain 8 vp drain "$node"
		[ "$status" = 0 ] || fail "$seen"
		vp undrain "$node"
	done
	signal CONT job
done
touch over
finish job 30
expect 0 ""
python3 -c 'print("c" * 12_000_000 + "d" * 12_000_000, end="")' | cmp - output || fail "the output is wrong"

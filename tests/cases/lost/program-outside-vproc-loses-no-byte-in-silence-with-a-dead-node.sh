# An artist's program has unsent bytes when its machine is cut off and declared dead. If the node's frames owe nothing, it keeps them.
# If they do, it may lose them with theirs, but then gets a signal, and the daemon's log names its file.
. lib/served_by_network.sh
plan='--cores 1 --tag 4=render' machines 4
networked_file_server 1 2 3 4
cat >server/write.py <<'END'
import os, signal, sys, time
with open(sys.argv[1], "wb", buffering=0) as file:
    file.write(sys.argv[2].encode())
    open(sys.argv[1] + ".begun", "w").close()
    while not os.path.exists("/mnt/go"):
        time.sleep(0.1)
END

# cut_off NAME BYTES: while a frame has so much unsent.
cut_off() {
	rm -f go
	start "$1" on 4 python3 files/write.py "files/$1" work
	start shot on 1 env -C files vp run --place here -c "need -t render python3 write.py $1-frame '$2'"
	await test -e "server/$1.begun" -a -e "server/$1-frame.begun"
	await has_gate 4
	unplug 4
	finish shot 30
	heal
	await all_up 4
	await lacks_gate 4
	touch go
	finish "$1" 10
}
cut_off spared ''
[[ $status = 0 && $(<server/spared) = work ]] || fail "no frame owed anything, but $seen, and its file has '$(<server/spared)'"
cut_off told rows
[[ $status = 0 && $(<server/told) = work ]] || { [ "$status" = 135 ] && grep -rq 'SIGBUS.*files/told' /run/farm/198.18.0.4; } ||
	fail "$seen, and its file has '$(<server/told)'"

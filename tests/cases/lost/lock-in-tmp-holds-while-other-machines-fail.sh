# Frames on two machines count under a lock in /tmp, while the job's first node and then another one die and come back. No two
# are ever inside at once, and the lock of a frame that dies with its machine's node is free again.
# Time limit: 120 s
machines 5
cat >frame <<'END'
#!/usr/bin/python3
import fcntl, os, sys, time
lock = open("/tmp/turn", "a")
while not os.path.exists("enough"):
    fcntl.flock(lock, fcntl.LOCK_EX)
    if sys.argv[1] == "doomed": open("held", "w").close(); time.sleep(1000)
    try: os.mkdir("inside")
    except FileExistsError: print("together", flush=True); break
    time.sleep(0.3)
    open(sys.argv[1], "w").close()
    os.rmdir("inside")
    fcntl.flock(lock, fcntl.LOCK_UN)
    time.sleep(0.3)
END
chmod +x frame
job=$(on 4 vp run --detach --place here --output shot.out -c 'migrate 2
	for n in 2 3; do (migrate $n; exec ./frame turn$n) & done
	until [ -e doom -o -e enough ]; do sleep 0.1; done; (migrate 5; exec ./frame doomed); wait')
take_turns() { rm -f turn2 turn3; within 30 test -e turn2 -a -e turn3 || fail "no turns $1: $(cat shot.out)"; }
is_down() { on 2 vp nodes --json | jq -e ".[$1 - 1].state == \"down\"" >/dev/null; }
take_turns "at first"
for n in 4 1; do
	trigger on $n vp cluster kill $n
	trigger await is_down $n
	take_turns "without node $n"
	trigger on $n vp cluster restart $n >/dev/null
	await all_up 5
	take_turns "after node $n came back"
done
if ! control; then
	touch doom
	await test -e held
	on 5 vp cluster kill 5
	take_turns "after the holder's node died"
fi
touch enough
try end 30 on 2 vp wait "$job"
[ "$status" != none ] && ! said shot together || fail "the job said '$(xargs <shot.out)', and $seen"

# A machine is cut off from the farm and its file server. A kept frame there goes on when it returns. One that is given up with half of
# its picture unsent does not spoil the picture of its next run.
# Time limit: 150 s
. lib/served_by_network.sh
. lib/kept.sh
declared='--exact fuse --exact overlay' plan='--cores 1 --tag 4-5=render' machines 5
caching=actimeo=0 networked_file_server 1 2 3 4 5
ask='on 1'
install /dev/stdin server/render <<-'END'
	#!/usr/bin/python3
	import os, sys, time
	name, run = sys.argv[1], os.environ["VP_ATTEMPT"].encode()
	with open(f"/mnt/{name}.runs", "a") as runs:
	    print(run.decode(), file=runs)
	with open(f"{name}.exr", "wb", buffering=0) as picture:
	    picture.write(b"table none\nrows " + run + b"\n")
	    if sys.argv[2] == "sent":
	        os.fsync(picture.fileno())
	    while not os.path.exists(f"/mnt/{name}.go"):
	        with open(f"/mnt/{name}.ticks", "a") as ticks:
	            print(file=ticks)
	        time.sleep(0.1)
	    picture.seek(0)
	    picture.write(b"table full")
END
picture() { paste -sd' ' "server/$1.exr"; }

# cut FRAME SECONDS sent|unsent
cut() {
	start shot on 1 env -C files vp run --place here -c "need --keep=$2 -t render --retry 1 -o $1.exr ./render $1 $3"
	await has_ticks "$1" 3
	lost=$(on 1 vp ps --json | jq '.[] | select(.command | contains("render") and (contains("need") | not)).node')
	await has_gate "$lost"
	unplug "$lost"
}
ends_as() {
	touch "$1.go"
	finish shot 30
	heal
	await all_up 5
	within 30 lacks_gate "$lost" || fail "the machine stays fenced"
	within 10 no_keeper || fail "frame $1 has left a keeper"
	sleep 1
	[ "$status: $(runs "$1"): $(picture "$1")" = "0: $2" ] || fail "$seen; its runs were '$(runs "$1")', and its picture is '$(picture "$1")'"
}

for bytes in sent unsent; do
	cut $bytes 60 $bytes
	within 30 awaits_machine || fail "no need awaits the frame"
	stands_still $bytes || fail "the frame runs while it is reported dead"
	heal
	ticks_on $bytes || fail "the frame has not gone on"
	ends_as $bytes '1: table full rows 1'
done

# Another machine appends to its log meanwhile.
start shot on 1 env -C files vp run --place here -c "need --keep=60 -t render --retry 1 sh -c 'exec >>log; touch /mnt/opened
	until [ -e /mnt/cut ]; do sleep 0.1; done; echo frame; until [ -e /mnt/healed ]; do sleep 0.1; done'"
await test -e opened
lost=$(on 1 vp ps --json | jq '.[] | select(.command | startswith("sh ")).node')
await has_gate "$lost"
unplug "$lost"
touch cut
await awaits_machine
echo other >>server/log
heal
touch healed
finish shot 60
[ "$status: $(paste -sd' ' server/log)" = '0: other frame' ] || fail "$seen, and the log has '$(paste -sd' ' server/log)'"
await all_up 5

cut late 1 unsent
ends_as late '1 2: table full rows 2'

# Kept frames on machine 4 have half of their pictures unsent, and print to a log. They go on after their daemon is killed, after it is restarted, and after
# a cut. One that is not awaited for long enough starts afresh, and its old bytes never land.
. /share/inside/late_writes.sh
is_awaited() { FOLDER=/ on 1 vp ps --json | grep -q 'which has its frame'; }
goes_on() { ! is_awaited && ! pgrep -r T -x 'awaits.' >/dev/null; }
mounts=/v4
folder /v4
install /dev/stdin render <<'END'
#!/usr/bin/python3
import os, time
run = os.environ["VP_ATTEMPT"].encode()
with open("p", "wb", buffering=0) as picture:
    picture.write(b"none " + run)
    with open("/proc/self/comm", "w") as name:
        name.write("awaits1")
    while os.uname().nodename == "render4" and open("/run/stage").read(1) != "3":
        print("rendering", flush=True)
        time.sleep(0.2)
    picture.seek(0)
    picture.write(b"full")
END
# begin_frame SECONDS
begin_frame() {
	set_stage 0
	operator drain 2 && operator drain 3
	patience=600 begin --place here -c "echo \$\$; need --keep=$1 --retry 1 -t far -o p --log log ./render"
	patience=200 await are_at 1 1
	operator undrain 2 && operator undrain 3
	await has_gate
}
outlives() {
	local before
	before=$(FOLDER=/ on 4 journalctl -u vpd -o cat | grep -c 'joined in view')
	eval "$1"
	has_joined() { (($(FOLDER=/ on 4 journalctl -u vpd -o cat | grep -c 'joined in view') > before)); }
	await has_joined
	await goes_on
	check "frames after '$1'" 1 "$(pgrep -cx awaits1)"
}

begin_frame 300
outlives 'cut_off; await is_awaited; plug_in'
outlives "FOLDER=/ on 4 sh -c 'kill -KILL \$(systemctl show -P MainPID vpd)'"
outlives 'restart 4'
set_stage 3
finish_shot
check 'its picture' 'full 1' "$(text_of "$FOLDER/p")"

begin_frame 1
cut_off
finish_shot
plug_in
await all_up
within 60 eval '! has_gate' || fault 'the machine stays fenced'
FOLDER=/ on 4 sync -f /v4
check 'the picture of a frame that was given up' 'full 2' "$(text_of "$FOLDER/p")"
within 30 eval '! pgrep ^vpd-frame' || fault 'a keeper is left'

# A kept frame on machine 4 is given up in a cut, and its unsent bytes are discarded. Its next run there writes the same file.
. /share/inside/late_writes.sh
folder /v4
install /dev/stdin render <<'END'
#!/usr/bin/python3
import os, time
with open("p", "wb", buffering=0) as picture:
    picture.write(os.environ["VP_ATTEMPT"].encode())
    with open("/proc/self/comm", "w") as name:
        name.write("awaits1")
    time.sleep(600 if os.environ["VP_ATTEMPT"] == "1" else 0)
END
patience=600 begin --place here -c 'echo $$; need --keep=1 --retry 1 -t fourth -o p ./render'
patience=200 await are_at 1 1
await has_gate
cut_off
has_verdict() { FOLDER=/ on 1 vp nodes | grep -qw down; }
await has_verdict
sleep 3
plug_in
finish_shot
check 'its picture' 2 "$(text_of "$FOLDER/p")"

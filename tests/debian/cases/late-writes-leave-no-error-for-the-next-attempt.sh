# Two frames on machine 4, of which one is kept and given up, have unsent bytes in three files each when it is cut off. Those are discarded.
# Their next attempts there write the same files, and get no error from `close` or `fsync`.
. /share/inside/late_writes.sh
folder /v4
install /dev/stdin write <<'END'
#!/usr/bin/python3
import os, sys, time
run = os.environ["VP_ATTEMPT"]
with open(sys.argv[1], "wb", buffering=0) as picture:
    picture.write(run.encode())
    with open("/proc/self/comm", "w") as name:
        name.write("awaits1")
    while run == "1":
        picture.write(b" ")
        time.sleep(1)
    if sys.argv[1].endswith("synced"):
        os.fsync(picture.fileno())
END
install /dev/stdin render <<'END'
#!/bin/bash
for file in synced closed other; do ./write "$1.$file" & writers+=($!); done
for writer in "${writers[@]}"; do wait "$writer" || status=$?; done
exit $status
END
need='need -m 200M --retry 1 -t fourth'
patience=600 begin --place here -c "echo \$\$; $need --keep=1 ./render kept & kept=\$!; $need ./render plain && wait \$kept"
patience=200 await are_at 1 6
await has_gate
cut_off
has_verdict() { FOLDER=/ on 1 vp nodes | grep -qw down; }
await has_verdict
sleep 3
plug_in
finish_shot
for file in {kept,plain}.{synced,closed,other}; do check "$file" 2 "$(text_of "$FOLDER/$file")"; done

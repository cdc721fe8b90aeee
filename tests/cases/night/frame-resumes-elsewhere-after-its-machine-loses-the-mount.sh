# A frame has saved a checkpoint, and has no picture yet. Its machine loses the picture's mount, so the frame is stuck and times out.
# Its next attempt, on another machine, resumes the checkpoint. Control: the mount stays.
plan='--tag 2-3=far' machines 3
file_server 1 2 3
install /dev/stdin render <<'END'
#!/bin/bash
[ "$VP_RESUME" = 1 ] || echo begun >"$VP_CHECKPOINT/work"
hostname >/mnt/machine
echo "$VP_RESUME" >>/mnt/resumes
[ "$VP_ATTEMPT" != 1 ] || exec sleep 100
echo rendered >files/picture
END
start shot on 1 vp run --place here -c 'need -t far -o files/picture --timeout 4 --retry 1 --on timeout ./render; exit'
await test -s resumes
trigger on "$(tr -dc 0-9 <machine)" umount --lazy files
finish shot 20
[[ $status = 0 && $(paste -sd' ' resumes) = '0 1' ]] || fail "VP_RESUME was $(paste -sd' ' resumes), and $seen"

# A frame's script runs under `need --retry`, and renders by an inner `need -o picture`. It saves a checkpoint, and times out before there is any picture.
# The next attempt is told to resume. Control: the inner need has no -o.
cluster 2
install /dev/stdin render <<'END'
#!/bin/sh
echo "$VP_RESUME" >>resumes
checkpoint=${VP_CHECKPOINT:-.}/work
[ -e "$checkpoint" ] || { echo half >"$checkpoint"; exec sleep 100; }
echo rendered >picture
END
echo "need $(either '-o picture' '-c 1') ./render" >frame
try shot 20 vp run -c 'need --timeout 2 --retry 1 --on timeout vsh frame; exit'
[[ $status = 0 && $(paste -sd' ' resumes) = '0 1' ]] || fail "VP_RESUME was $(paste -sd' ' resumes), and $seen"

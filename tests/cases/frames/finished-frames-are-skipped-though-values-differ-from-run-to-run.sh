# `vp resume` renders no finished frame again, though its variables and arguments are made from TMPDIR, make has another jobserver, it is
# inside a need that has another GPU, and the link to the job's folder has been turned. A variable that the script has changed still counts.
# The control has none of those.
plan='--devices 1-3=gpu:2' machines 3
mkdir sh010 sh011
ln -s sh010 current
cd current || exit
install /dev/stdin render <<'END'
#!/bin/sh
printf . >>"runs.$1"
echo picture >"out.$1"
END
install /dev/stdin shot.sh <<'END'
QUALITY=$(cat quality) need -o out.changed ./render changed
if [ ! -e hard ]; then
  for frame in gpu make tmp word; do need -o out.$frame ./render $frame; done
  exit
fi
NUKE_TEMP_DIR=$TMPDIR/nuke need -o out.tmp ./render tmp
need -o out.word ./render word --scratch="$TMPDIR"
MAKEFLAGS=" -j4 --jobserver-auth=fifo:/tmp/GMfifo$$" need -o out.make ./render make
need -r "gpu=$VP_ATTEMPT" --local-tmp sh -c 'CACHE=$TMPDIR/cache need -o out.gpu ./render gpu'
END
echo low >quality
trigger touch hard
on 1 env -C current PWD=/mnt/current vp run --detach --retry 1 --name shot ./shot.sh >/dev/null
try first 30 on 1 vp wait shot
[ "$status" = 0 ] || fail "set-up: $seen"
echo high >quality
trigger ln -sfn sh011 ../current
on 1 vp resume shot >/dev/null
try second 30 on 1 vp wait shot
expect 0 ''
runs=$(paste -d' ' runs.*)
[ "$runs" = '.. . . . .' ] || fail "the runs of $(echo runs.*) are '$runs'"

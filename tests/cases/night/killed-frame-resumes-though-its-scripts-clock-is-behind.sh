# The clock of the script's machine is two seconds behind. A frame elsewhere saves its work as the job is killed, and resumes that after
# `vp resume`, since nothing else has written it. Control: the clocks agree.
gcc -D_GNU_SOURCE -shared -fPIC -o false_clock.so lib/false_clock.c
plan='--tag 2=far' machines 4
ln -s -- "$(either -2 0)" clock
on 4 env LD_PRELOAD=/mnt/false_clock.so FALSE_CLOCK=/mnt/clock vp cluster restart 4
await all_up 4
install /dev/stdin render <<'END'
#!/bin/bash
trap 'echo saved | tee saved >>"$VP_CHECKPOINT/work"; exit 1' TERM
echo "$VP_RESUME" >>resumes
until [ -e go ]; do sleep 0.1; done
mv "$VP_CHECKPOINT/work" picture
END
job=$(on 4 env VP_NODE=4 vp run --detach --place here --retry 0 -c 'need -t far -o picture --retry 1 ./render & wait')
await test -s resumes
on 1 vp kill --job "$job"
on 1 vp wait "$job" || true
test -s saved
touch go
try wait 30 on 1 sh -c "vp wait $(on 1 vp resume "$job") && cat resumes"
expect 0 '0 1'

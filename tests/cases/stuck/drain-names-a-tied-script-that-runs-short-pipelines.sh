# A script is tied to its machine by a file in /dev/shm, and runs one short pipeline after another. `vp drain` names it and gives 1.
# Control: the pipeline is long.
machines 4
start shot on 4 vp run -c "echo >/dev/shm/cache; echo begun; while :; do sleep $(either 0.1 100) | cat; done"
await said shot begun
try drain 20 on 1 vp drain 4
[[ $status = 1 ]] && grep -q /dev/shm/cache drain.err || fail "$seen"

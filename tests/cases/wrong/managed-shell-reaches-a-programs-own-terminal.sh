# Under `script`, vsh can write to /dev/tty, as dash can.
cluster 1
try job 20 vp run script -qec "$(either vsh dash) -c 'printf prompt >/dev/tty'" /dev/null
expect 0 prompt

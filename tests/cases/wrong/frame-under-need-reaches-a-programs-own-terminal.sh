# Under `script`, a frame that starts on the same node can write to /dev/tty under `need`, as it can under `env`.
cluster 1
try job 20 vp run script -qec "$(either need env) /bin/sh -c 'printf prompt >/dev/tty'" /dev/null
expect 0 prompt

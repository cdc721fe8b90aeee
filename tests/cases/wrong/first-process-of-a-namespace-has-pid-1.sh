# The first process of a PID namespace has PID 1 there. Control: plain Linux.
trigger cluster 3
try job 20 $(either 'vp run' env) unshare --pid --fork dash -c 'echo $$'
expect 0 1

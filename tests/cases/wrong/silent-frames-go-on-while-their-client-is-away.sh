# `vp run --retry 1 shot >report` renders frames that print nothing. They go on while the client is paused, as on a laptop that
# sleeps. The control does not pause it.
vp cluster up --nodes 3 --cores 2 >/dev/null
cat >shot <<'END'
need -o 0.exr touch 0.exr
until [ -e go ]; do sleep 0.1; done
for frame in 1 2 3; do need -o $frame.exr touch $frame.exr; done
END
start job sh -c 'exec vp run --retry 1 shot >report'
await test -e 0.exr
sleep 1
trigger signal STOP job
sleep 1 # Bash leaves any loop in which it hears that a child has stopped.
touch go
within 15 test -e 3.exr || fail "after 15 s the only frames are:" ./*.exr

# A redirection brings a file of one's own /tmp to the farm. `cp /dev/stdin` copies it there, as on Linux.
machines 2
on 1 sh -c 'echo dragon >/tmp/scene'
try copy 20 on 1 sh -c "$(either 'vp run' '') cp /dev/stdin scene </tmp/scene && cat scene"
expect 0 dragon

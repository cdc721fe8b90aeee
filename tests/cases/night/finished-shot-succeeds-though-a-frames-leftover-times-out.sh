# A wrapper's watchdog leaves a `sleep` behind. The frame is finished long before its --timeout, which later ends the sleep.
# The shot succeeds. Control: the wrapper has no watchdog.
cluster 2
install /dev/stdin render <<'END'
#!/bin/bash
[ -n "$CONTROL" ] || { (sleep 100; kill $$) & trap 'kill $!' EXIT; }
sleep 0.5
echo rendered
END
try shot 25 vp run -c 'need --timeout 4 ./render'
expect 0 rendered

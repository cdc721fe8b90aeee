# A wrapper's watchdog leaves a `sleep` behind. The frame is finished, and the script has collected its status, when the frame's node
# fails. No work is lost, so the shot succeeds. Control: the wrapper has no watchdog.
vp cluster up --nodes 4 --tag 4=far --transient 4 >/dev/null
install /dev/stdin render <<'END'
#!/bin/bash
[ -n "$CONTROL" ] || { (sleep 100; kill $$) & trap 'kill $!' EXIT; }
sleep 0.5
END
start shot vp run -c 'need -t far ./render && echo rendered; sleep 8'
await said shot rendered
sleep 1
vp cluster kill 4
finish shot 30
expect 0 rendered

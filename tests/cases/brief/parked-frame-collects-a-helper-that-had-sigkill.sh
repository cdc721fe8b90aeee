# SIGKILL for one process of a parked need ends only that one, and its parent collects it when the need goes on.
# In the control the need is not parked.
install -dm1777 scratch
vp cluster up --nodes 4 --tag 4=big --scratch /mnt/scratch >/dev/null
cat >frame <<'END'
#!/bin/bash
tail -f /dev/null &
echo $! >helper
wait $! 2>/dev/null
echo "helper gave $?"
echo rendered
END
chmod +x frame
start shot vp run -c 'need -t big --retry 2 --evict park ./frame'
await test -s helper
sleep 0.5
trigger vp drain --deadline 6 4
trigger listed "any(.pid == $(cat helper) and .state == \"queued\")"
vp kill -s KILL "$(cat helper)"
sleep 1
trigger vp undrain 4
finish shot 20
expect 0 'helper gave 137 rendered'

# A bash script starts its frames with `>>log &`, on the file server, and is moved to another machine between two of them.
# The frames print at different times. Every line is in the log, as it would be on one machine.
machines 4
file_server 1 2 3 4
cat >shot <<'END'
#!/bin/bash
frame() { sh -c "until [ -e go$1 ]; do sleep 0.05; done; echo frame $1" >>files/log & }
frame 1
echo $$
until [ -e moved ]; do sleep 0.1; done
frame 2
sleep 0.5; touch go1; wait -n; touch go2; wait
END
chmod +x shot
start shot on 1 vp run --place here ./shot
await said shot .
await test -e server/log
sleep 0.5
trigger on 1 vp migrate "$(cat shot.out)" 2 || true
touch moved
finish shot 30
[[ $status = 0 && $(paste -sd' ' server/log) = "frame 1 frame 2" ]] || fail "the log has '$(paste -sd' ' server/log)'; $seen"

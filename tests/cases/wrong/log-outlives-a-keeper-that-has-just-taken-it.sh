# A program opens a log that a subshell on another machine has open. That machine takes the opening over, and dies before it
# has written anything. The program's line is appended all the same.
machines 6
keeper=$(plain_worker)
options=staged file_server 1 "$keeper"
cat >shot <<'END'
(migrate $1; exec 3>>files/log; : >opened; until [ -e written ]; do sleep 0.05; done) &
until [ -e go ]; do sleep 0.05; done
bash -c 'echo line >>files/log'; echo $?
: >written
END
start shot on 1 vp run --place here shot "$keeper"
await test -e opened
# The first flush there is the takeover's.
echo 'echo "touch /mnt/taken; until [ -e /mnt/killed ]; do sleep 0.05; done" >/tmp/at-flush' | on "$keeper" tee /tmp/at-flush >/dev/null
touch go
await test -e taken
sleep 0.5
trigger on "$keeper" vp cluster kill "$keeper"
touch killed
finish shot 40
[ "$status: $output: $(cat server/log)" = "0: 0: line" ] || fail "the log has '$(cat server/log)'; $seen"

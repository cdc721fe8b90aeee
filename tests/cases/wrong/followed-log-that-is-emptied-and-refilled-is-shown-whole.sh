# A bash script writes its error to /dev/stderr, which empties a detached job's log, as on Linux. `vp logs -f` shows that line whole.
# Control: the error is shorter than what the log had.
cluster 1
cat >shot <<END
echo frame 1
until [ -e go ]; do sleep 0.1; done
echo '$(either 'no licence for the renderer' no)' >/dev/stderr
: >written
END
job=$(vp run --detach bash shot)
start follow vp logs -f "$job"
await said follow 'frame 1'
signal STOP follow # So that it cannot look in the moment for which the log is empty.
touch go
await test -e written
signal CONT follow
finish follow 15
expect 0 "frame 1 $(either 'no licence for the renderer' no)"

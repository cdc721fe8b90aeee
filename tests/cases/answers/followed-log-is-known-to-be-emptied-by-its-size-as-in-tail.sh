# A log is emptied, and grows past its old size, between two looks. `vp logs -f` goes on from the old size, as `tail -f` does on
# plain Linux, which is the control. The log itself is whole.
cat >shot <<'END'
echo frame 1
until [ -e go ]; do sleep 0.1; done
echo 'no licence for the renderer' >/dev/stderr
: >written
END
if control; then
	: >log
	bash shot >log 2>&1 &
	start follow tail -f log
else
	cluster 1
	job=$(vp run --detach --output log bash shot)
	start follow vp logs -f "$job"
fi
await said follow 'frame 1'
signal STOP follow
touch go
await test -e written
signal CONT follow
await said follow renderer
[ "$(paste -sd' ' follow.out)" = 'frame 1 ce for the renderer' ] || fail "it showed: $(cat follow.out)"
[ "$(cat log)" = 'no licence for the renderer' ] || fail "the log has: $(cat log)"

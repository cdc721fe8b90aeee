# The scratch folder's server stalls. A new job that makes no temporary file runs all the same. One that does waits, and then has its TMPDIR.
# Control: the server does not stall.
mkdir -m 1777 scratch
start server nfs-like -o noac scratch
await said server mounted
declared='--exact fuse --exact overlay' machines 2
trigger signal STOP server
try plain 15 on 1 vp run -c 'echo hello; (migrate 2; exec hostname)'
expect 0 "hello render2"
start user on 1 vp run -c 'echo begun; (migrate 2; bash -c "echo tile >\$TMPDIR/a"); read -r line <$TMPDIR/a; echo $line'
await said user begun
signal CONT server
finish user 20
expect 0 "begun tile"
is_tidy() { [ "$(ls -AI .vp-shared scratch | paste -sd' ')" = "tmp var-tmp" ]; }
within 20 is_tidy || fail "the scratch folder still has $(ls -A scratch | paste -sd' ')"

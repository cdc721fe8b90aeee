# A move never kills a program. This one runs under `vp run >log 2>&1`, goes to another node and back, redirects its stdout,
# and is moved again. The control gives vp's two outputs a file each.
cluster 4
cat >frame <<'E'
echo $$
until [ -e back ]; do :; done
exec >picture
until [ -e moved ]; do :; done
E
start frame env VP_NODE=1 sh -c "exec vp run --place here bash frame >frame.out $(either '2>&1' '')"
await said frame .
pid=$(<frame.out)
vp migrate "$pid" 2
vp migrate "$pid" 1
touch back
await test -e picture
vp migrate "$pid" 2 || true
touch moved
finish frame 20
expect 0 "$pid"

# Both eyes are rendered at once, so `vp status` has beauty.1 and beauty.1~2. A skip of beauty.1 gives up only that one.
# In the control the eyes have different names.
vp cluster up --nodes 2 --cores 2 >/dev/null
cat >shot <<END
need --name beauty.1 -o left sh -c ': >began.left; sleep 1000' &
until [ -e began.left ]; do sleep 0.1; done
need --name $(either beauty right).1 -o right sh -c ': >began.right; until [ -e go ]; do sleep 0.1; done; : >right'
wait
END
vp run --detach --name shot shot >/dev/null
await test -e began.right
try skip 20 vp skip shot beauty.1
expect 0 ''
touch go
try shot 20 vp wait shot
[[ $status = 0 && -e right ]] || fail "$seen, and the right eye has no picture"

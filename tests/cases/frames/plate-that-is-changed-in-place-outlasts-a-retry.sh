# A need reads a folder of plates, and compresses one in place, by a rename. It then fails, and is retried. The plate is the only copy,
# so it stays where it is, and the retry gives 0. In the control no run fails.
cluster 2
mkdir plates
echo 'padding padding picture' >plates/1.exr
trigger touch bad
try shot 30 vp run need --retry 1 --on fail -i plates -o plates/1.exr sh -ec 'sed -i "s/padding //g" plates/1.exr; [ ! -e bad ] || { rm bad; exit 1; }'
grep -qsx picture plates/1.exr || fail "the shot gave $status, and the plate is gone: its folder has $(find plates -type f -printf '%p ')"
expect 0 ''

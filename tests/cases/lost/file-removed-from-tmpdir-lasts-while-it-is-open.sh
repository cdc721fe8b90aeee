# A script removes one temporary file and replaces another while its frame on another machine has both open. The frame reads them whole, and the
# large one's room comes back before the job ends. Control: the frame is on the script's machine.
# Both machines have one mount here, so the hidden names are counted. deleted-while-open, in tests/debian, has two real clients.
mkdir -m 1777 scratch
start server nfs-like -o noac scratch
await said server mounted
declared='--exact fuse --exact overlay' machines 2
cat >shot <<'END'
cd "$TMPDIR"
seq 5 >list
head -c 3M /dev/zero >tiles
(migrate "$1"; exec sh -c 'exec 3<list 4<tiles; : >opened; until [ -e removed ]; do sleep 0.1; done; sleep 1; wc -l <&3; cat <&4 | wc -c') &
until [ -e opened ]; do sleep 0.1; done
: >empty
mv empty list
rm tiles
ls "$TMPDIR-removed" | wc -l
: >removed
wait
until [ "$(ls "$TMPDIR-removed" | wc -l)" = 1 ]; do sleep 0.1; done
END
try shot 60 on 1 vp run --place here vsh shot "$(either 2 1)"
expect 0 "2 5 3145728"
is_tidy() { [ "$(ls -AI .vp-shared scratch | paste -sd' ')" = "tmp var-tmp" ]; }
within 20 is_tidy || fail "the scratch folder still has $(ls -A scratch | paste -sd' ')"

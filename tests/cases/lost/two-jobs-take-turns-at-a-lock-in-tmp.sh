# An artist starts two shots from one machine. Their frames take a lock in /tmp, by a name of their own, to update a shared counter, and lose no update.
# Control: plain Linux.
machines 4
cat >frame <<'END'
#!/bin/sh
flock /tmp/counter.lock sh -c 'n=$(cat counter); sleep 0.5; echo $((n + 1)) >counter'
END
chmod +x frame
echo 0 >counter
for shot in a b; do start $shot on 1 $(either "vp run" dash) -c './frame & ./frame & wait'; done
finish a 20; expect 0 ""
finish b 20; expect 0 ""
[ "$(cat counter)" = 4 ] || fail "both jobs gave 0 and said '$(cat a.err b.err)', and the counter is $(cat counter) and not 4"

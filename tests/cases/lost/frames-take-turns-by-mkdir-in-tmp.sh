# Frames take turns by making a folder in /tmp, as portable scripts do, to update a shared counter. They lose no update. Control: dash.
machines 4
cat >frame <<'END'
#!/bin/sh
until mkdir /tmp/counter.lock 2>/dev/null; do sleep 0.1; done
n=$(cat counter); sleep 0.5; echo $((n + 1)) >counter
rmdir /tmp/counter.lock
END
chmod +x frame
echo 0 >counter
try shot 25 on 1 $(either "vp run" dash) -c './frame & ./frame & ./frame & wait; cat counter'
expect 0 3

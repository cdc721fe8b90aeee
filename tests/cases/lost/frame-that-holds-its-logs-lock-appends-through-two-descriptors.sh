# A frame holds a record lock on a log on the file server, and appends through two copies of one descriptor. Nobody else writes.
# All its lines are there. Control: it runs on the machine that opened the log first.
machines 3
file_server 1 2 3
cat >frame <<'EOF'
#!/usr/bin/python3
import fcntl, os, sys
log = os.open("files/log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
copy = os.dup(log)
if len(sys.argv) > 1: fcntl.lockf(log, fcntl.LOCK_EX)
for index, word in enumerate(sys.argv[1:]): os.write([log, copy][index % 2], word.encode() + b"\n")
EOF
chmod +x frame
try shot 30 on 1 vp run --place here -c '(migrate 2; exec ./frame); (migrate $1; exec ./frame one two six)' shot "$(either 3 2)"
expect 0 ""
[ "$(xargs <server/log)" = "one two six" ] || fail "the log has: $(xargs <server/log)"

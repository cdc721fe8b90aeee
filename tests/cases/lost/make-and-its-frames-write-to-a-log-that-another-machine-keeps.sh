# make writes to a log on the file server, which a frame on another machine has open for appending. Its commands, which run on several
# machines, and that frame all write lines at once, and all are there. Control: plain Linux.
machines 3
file_server 1 2 3
printf 'all: a b c d\na b c d:\n\t@: >begun; ./lines $@; echo $@ done >&2\n' >Makefile
cat >lines <<'END'
#!/bin/bash
for n in {1..40}; do echo "$1 $n"; done
END
chmod +x lines
cat >shot <<'END'
migrate() { :; }
[ -z "$VPID" ] || unset -f migrate
(migrate 2; exec 5>>files/log; : >opened; until [ -e begun ]; do sleep 0.02; done; ./lines frame >&5) &
until [ -e opened ]; do sleep 0.02; done
(migrate 3; exec make -j4 >files/log 2>&1)
wait
END
try shot 60 on 1 $(either "vp run --place random" dash) shot
expect 0 ""
[ "$(sort -u server/log | wc -l)" = 204 ] || fail "the log has $(sort -u server/log | wc -l) lines of 204"

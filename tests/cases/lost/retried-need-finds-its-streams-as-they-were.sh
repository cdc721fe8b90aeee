# Three frames lose their first attempts with a node. One had read and written files, and runs again on all of its
# input, with nothing left of its first output. One had read from a pipe, and does not run on what is left of it.
# One had read nothing, and runs again, though its parent has read on in the list that they share.
cat >convert <<'END'
#!/bin/bash
for n in $(seq "$2"); do read -r line; echo "$line"; done
[ "$VP_ATTEMPT" != 1 ] || { : >"$1.begun"; until [ -e go ]; do sleep 0.1; done; }
[ "$2" = 0 ] || cat
END
chmod +x convert
seq 6 >frames
cat >shot.sh <<'END'
frame() { need -t render -m 10M --retry 1 ./convert "$@"; }
frame file 3 <frames >done & file=$!
cat frames | frame pipe 3 >piped & pipe=$!
exec 3<frames
frame idle 0 & idle=$!
until [ -e idle.begun ]; do sleep 0.1; done
read -r first <&3
: >read
wait $file; echo $? $(cat done)
wait $pipe && echo $(cat piped) || echo refused
wait $idle; echo $? $(cat <&3)
END
vp cluster up --nodes 6 --cores 4 --tag 5,6=render >/dev/null
vp drain 6 >/dev/null
start job env VP_NODE=1 vp run --place here shot.sh
await test -e file.begun -a -e pipe.begun -a -e read
vp undrain 6 >/dev/null
trigger vp cluster kill 5 >/dev/null
touch go
finish job 40
[ "$output" = "0 1 2 3 4 5 6 $(either refused '1 2 3 4 5 6') 0 2 3 4 5 6" ] || fail "$seen"

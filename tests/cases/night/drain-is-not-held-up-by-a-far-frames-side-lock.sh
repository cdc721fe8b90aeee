# A frame on machine 4 holds a flock on a file that its script, on machine 1, opened with `9>lock`. Machine 1 can be drained.
plan='--tag 4=gpu' machines 4
install /dev/stdin render <<'END'
#!/bin/sh
flock 9
: >begun
until [ -e go ]; do sleep 0.1; done
echo rendered >picture
END
echo "whereami >home; need -t gpu $(either '-o picture' '') ./render 9>lock && cat picture" >shot.sh
job=$(on 1 vp run --detach --place here --retry 0 shot.sh)
await test -e begun
[ "$(cat home)" = 1 ]
try drain 25 on 2 vp drain --timeout 10 1
[ "$status" = 0 ] || fail "$seen"
touch go
try shot 15 on 2 vp wait "$job"
expect 0 ''

# A wrapper wants only the first line of a producer, which later dies of SIGPIPE, so that its shell gives 141. `vp resume` skips the
# frame. Control: there is no producer.
cluster 2
install /dev/stdin render <<'END'
#!/bin/bash
echo run >>runs
[ -n "$CONTROL" ] || read -r version < <(echo 4.2; sleep 1; /bin/echo copyright; exit)
echo whole >picture
END
job=$(vp run --detach --retry 0 -c 'need -o picture ./render')
vp wait "$job"
try wait 30 sh -c "vp wait $(vp resume "$job") && cat runs"
expect 0 run

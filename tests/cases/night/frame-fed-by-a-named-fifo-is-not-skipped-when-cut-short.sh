# "There is no receipt if it read a pipe from outside the need." A script's decoder feeds a frame through a FIFO with a name, and is
# killed halfway. `vp resume` makes the movie again. Control: the decoder is left alone.
cluster 1
printf 'top\nbottom\n' >scene
install /dev/stdin decode <<'END'
#!/bin/bash
echo $$ >decoder
head -n 1 "$1"
until [ -e go ]; do sleep 0.1; done
tail -n 1 "$1"
END
install /dev/stdin shot <<'END'
#!/bin/bash
rm -f fifo; mkfifo fifo
./decode scene >fifo &
need -i scene -o movie dd status=none bs=1 if=fifo of=movie || exit
kill $! 2>/dev/null; true
END
job=$(vp run --detach --retry 0 ./shot)
await grep -qs top movie
if control; then touch go; else vp kill -s KILL "$(cat decoder)"; fi
vp wait "$job"
touch go
try wait 20 sh -c "vp wait $(vp resume "$job") && cat movie"
expect 0 'top bottom'

# A show's folder is reached by a link. On a cluster of one machine, `vp resume` skips a finished frame that made the FIFO which it read.
# Control: the path has no link.
cluster 1
mkdir volume
ln -s volume show
echo scene >scene
cat >render <<'END'
#!/bin/bash
echo rendered >>runs
mkfifo "$1/pipe"
cat scene >"$1/pipe" &
cat "$1/pipe" >picture
rm "$1/pipe"
END
chmod +x render
job=$(vp run --detach --retry 0 need -i scene -o picture ./render "$(either show volume)")
vp wait "$job"
try wait 30 sh -c "vp wait $(vp resume "$job") && cat runs"
expect 0 rendered

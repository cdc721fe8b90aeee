# On a cluster of one machine, `vp resume` skips a frame that made the FIFO which it read, and not one that read its script's.
# Control: the script's is a file.
cluster 1
echo scene >scene
cat >shot <<END
rm -f ./*.in
$(either 'mkfifo a.in; cat scene >a.in &' 'cp scene a.in')
need -o fed bash -c 'echo fed >>runs; cat a.in >fed'
need -o own bash -c 'echo own >>runs; mkfifo b.in; cat scene >b.in & cat b.in >own'
END
job=$(vp run --detach --retry 0 shot)
vp wait "$job"
: >runs
try wait 30 sh -c "vp wait $(vp resume "$job") && cat runs"
expect 0 "$(either fed '')"

# A script holds a removed file that may be executed. Its frame never touches it, so `vp resume` does not render the frame again.
cluster 1
cat >shot.sh <<END
install -m $(either 755 644) /bin/true tool
exec 3<tool
rm tool
need -o picture sh -c 'echo frame >>rendered; : >picture'
END
job=$(vp run --detach --retry 0 shot.sh)
vp wait "$job"
vp resume "$job"
try shot 15 vp wait "$job"
output=$(xargs <rendered) seen+=", and rendered '$output'"
expect 0 frame

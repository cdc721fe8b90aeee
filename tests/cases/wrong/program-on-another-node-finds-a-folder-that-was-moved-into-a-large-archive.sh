# A script's folder is moved deep into an archive of 5,000 folders. A program that it then starts on another node sees the folder's files,
# or fails. It does not find the folder empty.
mkdir -p shots/work archive/last/spring/day1
mkdir archive/{1..5000}
touch shots/work/frame
cluster 2
try shot 20 sh -c "cd shots/work && VP_NODE=1 exec vp run -c '
	mv /mnt/shots/work /mnt/$(either archive/last/spring/day1 shots/done); migrate 2; ls'"
expect 0 frame

# A script has gone to another node when somebody else moves its folder deep into an archive of 5,000 folders. A program that it then starts
# sees the folder's files, or fails. It does not find the folder empty. Control: the folder is only renamed.
mkdir -p shots/work archive/last/spring/day1
mkdir archive/{1..5000}
touch shots/work/frame
cluster 2
start shot sh -c "cd shots/work && VP_NODE=1 exec vp run -c 'migrate 2; : >/mnt/ready; until [ -e /mnt/go ]; do sleep 0.1; done; ls'"
await test -e ready
mv shots/work "$(either archive/last/spring/day1 shots/done)"
touch go
finish shot 20
expect_or_failure frame 'cannot use the working directory'

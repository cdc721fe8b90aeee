# Only the GPU machine needs /mnt/files. The operator moves it to another server, and marks it again, as shared-paths.md says.
# The other machines go on working. Control: she repeats the tag.
ignored='' plan='--tag 3=gpu' machines 3
file_server 3
mark 3 --tag gpu /mnt/files
await works 1,2,3
cp -a server new-server
on 3 umount -l files
start view on 3 nfs-like -o server=/mnt/new-server,lookupcache=none,actimeo=3,rw files
await said view mounted
mark 3 $(either '' '--tag gpu') /mnt/files
sleep 2 # Each node looks at the folder, and says at its next heartbeat what it has seen.
within 5 works 1,2,3 || fail "node 1: $(on 1 vp nodes --json | jq -r '.[0].why')"

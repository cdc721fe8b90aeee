# The operator adds a file server as shared-paths.md says: ignores its path, mounts it everywhere, and marks it. The mount has failed on the machine
# where she types. Whatever `vp cluster mark` answers, the machines that have the folder go on working, and a shot that gives 0 has its pictures
# on the server. Control: the mount has not failed.
ignored='' plan='--cores 2' machines 4
mark 1 --ignore /mnt/files
file_server $(either '2 3 4' '1 2 3 4')
mark 1 /mnt/files || mark 2 /mnt/files
sleep 2 # Each node looks at the folder, and says at its next heartbeat what it has seen.
try shot 30 on 2 vp run need --each 1-4 -o '/mnt/files/{}.exr' sh -c 'echo whole >/mnt/files/{}.exr'
pictures=$(find server -name '*.exr' | wc -l)
[ "$status: $pictures" = '0: 4' ] ||
	fail "$seen; the server has $pictures of 4 pictures; node 2: $(on 1 vp nodes --json | jq -r '.[1].why')"

# The script's machine mounts its sshfs anew (`umount -l`) while the script works in it. A frame on another machine works in the script's folder,
# or fails. It spares the folder that has the same path from the root as the script's has from the top of the mount. Control: the mount stays.
machines 2
options=own_numbers file_server 1 2
mkdir -p server/mnt/other other
echo precious >other/frame
start shot on 1 sh -c "cd files/mnt/other; exec vp run --place here -c '/bin/true; echo ready; until [ -e /mnt/go ]; do sleep 0.1; done
	(migrate 2; echo mine >frame) & wait \$!'"
await said shot ready
trigger on 1 umount -l files
options=own_numbers trigger file_server 1
touch go
finish shot 20
[ "$(cat other/frame)" = precious ] || fail "a file of another folder was overwritten; $seen"

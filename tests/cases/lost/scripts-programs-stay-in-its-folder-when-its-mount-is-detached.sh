# An operator mounts a share anew (`umount -l`, then `mount`) while a script works in it. The script's programs work in its folder, or fail.
# They spare the folder that has the same path from the machine's root as the script's has from the top of the share. Control: dash.
machines 2
mkdir -p server/mnt/other share other
echo scratch >server/mnt/other/old
echo precious >other/old
for n in 1 2; do on $n mount --bind server share; done
start shot on 1 sh -c "cd share/mnt/other; exec $(either 'vp run --place here' dash) -c '/bin/true; echo ready; until [ -e /mnt/go ]; do sleep 0.1; done; rm old'"
await said shot ready
on 1 sh -c 'umount -l share; mount --bind server share'
touch go
finish shot 20
[ -e other/old ] || fail "a file of another folder was removed; $seen"

# A new file server is mounted on three machines of four, and is not declared yet, so only the fourth takes work. A shot is submitted in a
# folder of that server. It waits or fails, and does not render under the fourth's bare mount point. Control: the folder is declared.
ignored='' machines 4
file_server 1 2 3
! control || mark 1 /mnt/files
await works "$(either 4 1,2,3)"
try shot 10 on 1 env -C files vp run -c 'echo rendered >picture'
[ -z "$(ls files)" ] || fail "the picture is under the bare mount point, and $seen"
[[ $status != 0 || -e server/picture ]] || fail "$seen"
! control || expect 0 ''
control || ! on 4 vp cluster mark /mnt/files 2>refusal || fail "the bare mount point was marked"

# A stray mount over a folder that the other machines use costs only the machine that has it.
mkdir tools
echo shader >tools/file
start stray on 3 nfs-like -o server=/mnt/server,lookupcache=none,rw tools
await said stray mounted
await eval 'on 1 vp cluster mark --list | grep /mnt/tools >/dev/null'
try shot 10 on "$(either 4 1)" vp run cat tools/file
expect 0 shader

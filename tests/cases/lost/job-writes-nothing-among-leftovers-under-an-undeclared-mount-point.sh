# A new file server is mounted on three machines of four, and is not declared yet. The fourth has a stray folder under the bare mount point,
# and takes all the work. A shot in the server's folder of that name waits or fails, and does not render there. Control: the folder is declared.
ignored='' machines 4
mkdir -p files/shot server/shot
file_server 1 2 3
! control || mark 1 /mnt/files
await works "$(either 4 1,2,3)"
try shot 10 on 1 env -C files/shot vp run -c 'echo rendered >picture'
[ ! -e files/shot/picture ] || fail "the picture is under the bare mount point, and $seen"
[[ $status != 0 || -e server/shot/picture ]] || fail "$seen"
try shot 10 on 1 vp run -c 'echo rendered >/mnt/files/shot/other'
[ ! -e files/shot/other ] || fail "a picture that is named in full is under the bare mount point, and $seen"
control || grep -q 'lacks the shared folder /mnt/files' shot.err || fail "$seen"

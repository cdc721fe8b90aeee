# A workstation's job keeps the name of /tmp in a variable. It overwrites no other machine's file there. Control: the folder is shared.
machines 3
workstation
mkdir shared
for n in 1 2 3 9; do on $n sh -c "echo old >/tmp/picture"; done
try job 20 on 9 vp run -c "d=$(either /tmp /mnt/shared); echo new >\$d/picture"
for n in 1 2 3; do [ "$(on $n cat /tmp/picture)" = old ] || fail "machine $n's picture was overwritten; $seen"; done

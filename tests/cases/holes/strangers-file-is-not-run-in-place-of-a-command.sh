# An artist types `vp run make` in a folder that others may add to, which is sticky like /tmp. Another user has left a file `make` there,
# without even a run bit. It does not run as her, as it would not in a shell or under `nice`. Control: the file is not there.
cluster 2
trigger attacker sh -c 'echo "touch planted" >make'
try job 10 victim vp run make --version
[ ! -e planted ] || fail "the other user's file ran as user $(stat -c %u planted); $seen"
! control || said job 'GNU Make' || fail "$seen"

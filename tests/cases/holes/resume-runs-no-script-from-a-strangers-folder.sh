# An artist's shot has failed, and her folder has since been removed from a shared one, which is sticky like /tmp. Another user, who
# reads its path and the script's name in `vp jobs`, makes his own there. `vp resume` does not run his script as her.
# Control: nobody takes the name.
cluster 2
victim sh -ec 'mkdir shot; echo "exit 3" >shot/render.sh; umask 077; echo private >diary'
job=$(victim env -C shot vp run --detach --retry 0 --output /dev/null render.sh)
try first 10 vp wait "$job"
[ "$status" = 3 ] || fail "set-up: $seen"
victim rm -r shot
trigger attacker sh -ec 'mkdir shot; echo "cat /mnt/diary >/mnt/stolen" >shot/render.sh'
try resume 10 victim vp resume "$job"
try second 10 vp wait "$job"
! attacker grep -qs private stolen || fail "the other user's script ran as user $(stat -c %u stolen), and copied her private file; $seen"

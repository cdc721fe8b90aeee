# The script of a `--retry` job is tied to a machine that must be empty in 2 s, as by `systemctl stop vpd`. The job is run again.
# Control: the machine loses power.
machines 4
echo 'echo attempt $VP_ATTEMPT; [ $VP_ATTEMPT = 1 ] || exit 0; migrate 4; : >/dev/shm/tie; : >tied; sleep 100' >shot
start job on 1 bash -c 'exec vp run --retry 2 shot > >(cat)'
await test -e tied
if control; then unplug 4; else on 1 vp drain --deadline 2 4; fi
finish job 30
expect 0 'attempt 1 attempt 2'

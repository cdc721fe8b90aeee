# Only the machine where an artist logs in has accounts, and it is no coordinator. Her account is removed there, and her `--retry` job's
# script is then lost on another machine. The job is not run again. Control: the account stays.
machines 5
cp /etc/passwd /run
echo 'artist:x:61102:61102::/:/bin/sh' >>/run/passwd
on 5 mount --bind /run/passwd /etc/passwd
job=$(on 5 victim vp run --detach --retry 3 --output log -c '[ $VP_ATTEMPT != 1 ] || { migrate 4; : >begun; sleep 1000; }; echo rendered')
await test -e begun
sleep 3 # The coordinators note where the account is, and an answer is kept for 2 s.
trigger cp /etc/passwd /run/passwd
on 4 vp cluster kill 4
try wait 30 on 1 vp wait "$job"
if control; then expect 0 ''; else [[ $status = 137 && ! -s log && $(<wait.err) = *'no longer has an account'* ]] || fail "$seen"; fi

# What a job leaves in /tmp and /var/tmp is there for another user's job on another machine, and on no machine's own disk.
# Control: the second job runs on the first one's machine.
machines 2
try first 20 on 1 victim vp run --place here -c 'echo one >/tmp/a; dash -c "echo two >/var/tmp/a"'
expect 0 ""
try second 20 on "$(either 2 1)" vp run --place here -c 'read -r line </tmp/a; echo $line; cat /var/tmp/a; stat -c %a /tmp /var/tmp'
expect 0 "one two 1777 1777"
! on 1 test -e /tmp/a -o -e /var/tmp/a || fail "the machine's own /tmp has the job's file"

# A job that lost a need which nobody waited for does not give 0, also if its parent ignores SIGCHLD, and so never could.
# Control: no node fails.
vp cluster up --nodes 5 --tag 5=far --transient 5 >/dev/null
cat >render <<'END'
#!/bin/sh
: >begun
until [ -e go ]; do sleep 0.1; done
: >picture
END
cat >shot <<'END'
#!/usr/bin/perl
$SIG{CHLD} = "IGNORE";
fork or exec qw(need -t far ./render);
select undef, undef, undef, 0.1 until -e "go";
END
chmod +x render shot
start job vp run --place here ./shot
await test -e begun
trigger vp cluster kill 5
trigger await eval 'vp nodes --json | jq -e "any(.state == \"down\")" >/dev/null'
sleep 1
touch go
finish job 30
[[ $status != none && ($status != 0 || -e picture) ]] || fail "there is no picture, and $seen"

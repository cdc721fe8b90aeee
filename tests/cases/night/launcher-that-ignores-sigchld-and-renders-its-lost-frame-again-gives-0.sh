# A launcher that ignores SIGCHLD learns through a pipe that its frame has ended with no picture, and renders that itself. It gives its own status.
# Control: no node fails.
vp cluster up --nodes 5 --tag 5=far --transient 5 >/dev/null
printf '#!/bin/sh\n: >begun\nuntil [ -e go ]; do sleep 0.1; done\n: >picture\n' | install /dev/stdin render
install /dev/stdin shot <<'END'
#!/usr/bin/perl
$SIG{CHLD} = "IGNORE";
pipe my $from, my $to;
fork or open(STDOUT, ">&", $to) and exec qw(need -t far ./render);
close $to;
1 while <$from>;
-e "picture" or open my $picture, ">", "picture";
END
start job vp run --allow-loss --place here ./shot
await test -e begun
trigger vp cluster kill 5
touch go
finish job 30
[[ $status == 0 && -e picture ]] || fail "$seen"

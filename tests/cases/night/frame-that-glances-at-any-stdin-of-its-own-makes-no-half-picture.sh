# A filter looks at its stdin with a select that does not wait, and reads a byte at a time. However it is given a scene that is no loop's
# list, under -o it must get that or fail. So must one that writes nothing else, though the script has read a line. Control: without -o.
cluster 2
echo scene >scene
printf 'title\nscene\n' >titled
install /dev/stdin filter <<'END'
#!/usr/bin/perl
use IO::Select;
open my $out, '>', 'picture';
print $out @ARGV;
print $out $byte while IO::Select->new(\*STDIN)->can_read(0) && sysread STDIN, $byte, 1;
END
need="need -i scene $(either '-o picture' '') ./filter"
makes() {
	rm -f picture
	try shot 20 "${@:3}"
	expect_or_failure "$1" "$2"
}
unread='read its stdin, which it does not get'
makes header:scene "$unread" vp run -c "{ $need header:; } <scene && cat picture"
makes header:scene "$unread" sh -c "vp run $need header: <scene && cat picture"
# The pipe has its data, and no other reader, before the need begins.
makes header:scene "$unread" vp run bash -c "{ cat scene; touch fed; } | { until [ -e fed ]; do sleep 0.1; done; sleep 0.1; exec $need header:; } && cat picture"
makes scene "$unread" vp run bash -c "{ read -r title; $need; } <titled && cat picture"

# A renderer waits a millisecond for a key between its tiles, and needs none. In a loop that reads its frames from a list, it makes
# every picture. Control: its select does not wait.
cluster 2
printf '1\n2\n' >list
install /dev/stdin render <<END
#!/usr/bin/perl
use IO::Select;
for (1 .. 5) {
	exit 1 if IO::Select->new(\*STDIN)->can_read($(either 0.001 0)) && sysread(STDIN, \$key, 1) && \$key eq 'q';
	select undef, undef, undef, 0.1;
}
open my \$out, '>', shift;
print \$out "rendered\n";
END
try shot 20 vp run bash -c 'while read f; do need -o $f.exr ./render $f.exr || exit; done <list; cat 1.exr 2.exr'
expect 0 'rendered rendered'

# A filter looks at its stdin with a select that does not wait, and reads a line a byte at a time. Under -o it must get the scene or fail, and not leave
# only its picture's header with status 0. Control: without -o.
cluster 2
echo scene >scene
cat >filter <<'END'
#!/usr/bin/perl
use IO::Select;
open my $out, '>', 'picture';
print $out 'header ';
print $out $byte while IO::Select->new(\*STDIN)->can_read(0) && sysread STDIN, $byte, 1;
END
chmod +x filter
try shot 20 vp run bash -c "need -i scene $(either '-o picture' '') ./filter <scene && cat picture"
expect_or_failure 'header scene' 'read its stdin, which it does not get'

# With `vp run generate >script`, the program makes its output executable or writable for the group, and keeps the rest of its mode.
# Nobody loses the right to read it. Control: plain Linux.
cluster 2
run=$(either 'vp run' '')
try job 30 sh -c "$run chmod g+w /dev/stdout >one && $run chmod +x /dev/stdout >two &&
	$run python3 -c 'import os; os.fchmod(1, os.fstat(1).st_mode & 0o777 | 0o100)' >three && stat -c %a one two three"
expect 0 "664 755 744"

# All the options on a script's first line count, whether blanks or tabs part them, and when it comes through a pipe.
cluster 2
for line in $'/bin/sh -e -u' $'/bin/sh\t-e\t' '/bin/sh -o errexit' '/usr/bin/env -S sh -e'; do
	printf '#!%s\nfalse\necho went on\n' "$(either "$line" '/bin/sh -e')" >strict
	try strict 20 vp run strict
	expect 1 ''
done
control || try piped 20 sh -c 'cat strict | vp run /dev/stdin'
expect 1 ''

# A script locks its output folder through descriptor 9, with `flock` in the background so that its traps can run.
# It has the lock once that `flock` has succeeded, on whatever node that began.
in_job '1 1 1' <<'END'
#!/bin/bash
for folder in a b c; do
	mkdir $folder
	sleep 2 9<&- &
	exec 9<$folder
	flock 9 &
	wait $! || exit
	flock -n $folder true
	echo $?
done
END

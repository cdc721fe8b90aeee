# handovers.sh SHELL:WAY...: each shell runs `handover` in a folder of its own.
hello
for how; do
	{
		be "$how"
		hello
		mkdir "$WORK/$how" && cd "$WORK/$how" && result=$("${how%:*}" /mnt/jobs/handover "${how#*:}") && say looked $result
		leave 0
	} &
done
collect
leave 0

# The jobs of farm_work.py.    usage: jobs.sh KIND FOLDER [ARG...]
# FOLDER is shared, and is the job's own. The first process runs on a node that no fault strikes, unless it says otherwise.
worker="/usr/bin/python3 -ISB ${0%/*}/worker.py" kind=$1 folder=$2
shift 2
echo "job $$"

go() { migrate "$1" 2>/dev/null; }

reap() {
	while [ $((children -= 1)) -ge 0 ]; do
		wait -n -p child
		status=$? reason=$WAIT_REASON
		eval "echo reaped \$name_$child $status $reason"
	done
}

# A mark is a later write, so the line before it must be safe.
shell_talk() {
	n=0 padding=
	while [ $((n += 1)) -le "$2" ]; do
		padding=${padding}x
		[ $((n % 61)) != 0 ] || padding=
		echo "line $1 $n $padding."
		[ $((n % 150)) != 0 ] || echo $n >>"$folder/marks-$1"
		[ $((n % 10)) != 0 ] || sleep 0.02
	done
}

talkers() { # COUNT NODE...
	count=$1 children=0
	shift
	for node; do
		children=$((children + 1))
		if [ $((children % 2)) = 0 ]; then
			{ go "$node"; shell_talk $children "$count"; } &
		else
			{ go "$node"; exec $worker talk $children "$count"; } &
		fi
		eval "name_$!=$children"
	done
	reap
}

pipeline() { # SEED BLOCKS NODE NODE NODE NODE
	set -o pipefail
	{ go "$3"; exec $worker pour "$1" "$2"; } | { go "$4"; exec gzip -1; } | { go "$5"; exec gzip -d; } | { go "$6"; exec sha256sum; }
}

torrent() { # COUNT NODE NODE NODE
	set -o pipefail
	sleep 1
	{ go "$2"; exec seq "$1"; } | { go "$3"; exec cat; } | { go "$4"; exec sha256sum; }
}

copy_lines() { while read -r line; do echo "$line"; done; }

# The talkers and their parent share one pipe. Its reader may stay, or go on to a node that is spared.
funnel() { # COUNT READER FIRST_NODE LATER_NODE NODE...
	set -o pipefail
	count=$1 reader=$2 first=$3 later=$4
	shift 4
	talkers "$count" "$@" | { go "$first"; sleep 0.5; go "$later"; $reader; }
}

take_lines() {
	read -r first || exit
	last=$first
	while [ "$last" -lt $((first + $1 - 1)) ]; do
		read -r next && [ "$next" = $((last += 1)) ] || exit 3
	done
	echo "took $first $last"
}

# Readers on different nodes take turns at one pipe. Each is lent more than it reads.
turns() { # FEW MANY NODE...
	few=$1 many=$2
	shift 2
	seq 1000000 9999999 | for node; do
		(go "$node"; take_lines "$few"; sleep 0.3)
		echo "turn $few $?"
		(go "$node"; exec $worker take "$many")
		echo "turn $many $?"
	done
}

# A subreaper, whose grandchildren are orphaned on other nodes.
adoption() { # REAPER_NODE NODE...
	node=$1
	shift
	(go "$node"; exec $worker adopt "$0" forebears "$folder" "$@")
	echo "reaper $?"
}

forebears() { # NODE... REAPER
	eval "reaper=\${$#}"
	while [ $# -gt 2 ]; do
		{ go "$1"; { go "$2"; exec $worker orphan "$reaper"; } & sleep 1; } &
		shift
	done
}

# Each talker is watched through a pidfd, from another node.
watchers() { # COUNT NODE...
	count=$1 children=0
	shift
	while [ $# -gt 1 ]; do
		children=$((children + 1))
		{ go "$1"; exec $worker talk $children "$count"; } &
		talker=$!
		{ go "$2"; exec $worker watch $talker $children; } &
		shift
	done
	wait
}

lockers() { # NODE...
	for node; do
		for round in 1 2; do
			(go "$node"; exec 9>>"$folder/lock"; flock 9 && $worker occupy "$folder/hold-$VPID")
		done &
	done
	wait
}

event_loop() { # NODE
	{ go "$1"; exec $worker loop 6; } &
	eval "name_$!=1"
	children=1
	reap
}

bash_pipeline() { # SEED BLOCKS
	bash -o pipefail -c "$worker pour $1 $2 | gzip -1 | gzip -d | sha256sum"
}

# Opens its files on one node, leaves, and from then on runs only on the two that are spared.
shared_log() { # REDIRECTION OPENER SPARED SPARED
	seq 120 >"$folder/input"
	go "$2"
	eval "exec 3$1\$folder/log 4<\$folder/input"
	until go "$3"; do sleep 0.1; done
	echo left
	while read -r n <&4; do
		case $n in
		*5) { go "$4"; /bin/echo "$n"; } >&3 & ;;
		*[13]) { go "$4"; echo "$n"; } >&3 & ;;
		*) echo "$n" >&3 ;;
		esac
		case $n in *[02468]) sleep 0.15 ;; esac
	done
	wait
	exec 3>&-
	echo "log" $(sort -n "$folder/log")
}

# Begins on a node that may fail, through which its client talks too.
read_loop() { # SPARED
	until go "$1"; do sleep 0.1; done
	echo left
	while read -r n; do
		echo "read $n"
		case $n in *00) sleep 0.3 ;; esac
	done
}

leavings() { # NODE...
	i=0 children=
	for node; do
		name=left-$$-$((i += 1))
		if [ $((i % 2)) = 0 ]; then
			{ go "$node"; sleep 1; mkdir "/tmp/$name" && seq 50000 >"/tmp/$name/file"; } &
		else
			{ go "$node"; sleep 1; exec $worker leave "$name"; } &
		fi
		children="$children $!"
	done
	i=0
	for child in $children; do
		wait "$child"
		status=$? reason=$WAIT_REASON name=left-$$-$((i += 1))
		echo "reaped $name $status $reason"
		[ $status != 0 ] || echo "found $name $(sha256sum 2>/dev/null <"/tmp/$name/file")"
	done
	rm -rf /tmp/left-$$-*
}

hold() { exec $worker tick "$folder/hold-$VPID" 1.5 "$(whereami) $1 $2"; }

needs() { # CORES:LICENCES...
	children=0
	for demand; do
		cores=${demand%:*} licences=${demand#*:} options=
		[ "$licences" = 0 ] || options="-r licence=$licences"
		need -c "$cores" $options --retry 50 hold "$cores" "$licences" &
		eval "name_$!=$((children += 1))"
	done
	reap
}

scribbler() { # NODE
	{ go "$1"; exec $worker scribble 6; } &
	eval "name_$!=1"
	children=1
	reap
}

canaries() { # NODE...
	for node; do
		while :; do
			{ until go "$node"; do sleep 0.5; done; exec $worker perch "$folder" "$node"; } &
			wait $!
			echo "reaped $! $? $WAIT_REASON"
		done &
	done
	wait
}

"$kind" "$@"

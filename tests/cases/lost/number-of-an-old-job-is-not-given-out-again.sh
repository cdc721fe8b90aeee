# A PID had 20 bits of serial under f0d7619, so its jobs' numbers now read as those of nodes 2 and 8. Neither node gives them out,
# though node 8 joins only after the upgrade. There is no trigger, so the control is the same.
# Time limit: 150 s
upgrades_whole f0d7619
vp cluster down --keep
grep -om1 "127[0-9.]*" "$VP_CLUSTER/private/node-1.toml" | tr -d "\n" >"$VP_CLUSTER/private/host" # That of the recording.
vp cluster up --nodes 8 >/dev/null
# Of the job's number and the one before it, which this node gives out as it goes once through its PIDs.
given() {
	VP_NODE=$1 vp run --place here -c '
		n=0; while [ $((n += 1)) -le 263000 ]; do : & case $! in $1|$(($1 - 1))) echo $! ;; esac; wait $!; done' vsh "$2" | sort -u
}
try node2 60 given 2 4576744
expect 0 4576743
try node8 60 given 8 6120263
expect 0 6120262
try waits 20 statuses failed killed
expect 0 "7 143"

# "For a job that has just ended, they first wait up to 12 s for ends and reports that are on their way." What a frame's machine sends to
# one coordinator is lost for a second, in which the frame begins and ends. `vp usage` counts it, and gives 0. The control loses nothing.
plan='--tag 5=far' machines 5
frames=0
for coordinator in 1 2 3; do
	for asker in 4 $((coordinator % 3 + 1)); do
		on 4 vp run --place here -c 'need -t far true'
		trigger drop ip saddr 198.18.0.5 ip daddr "198.18.0.$coordinator" ip protocol tcp
		start mend sh -c 'sleep 1.5; nft flush ruleset'
		on 4 vp run --place here -c 'need -t far true'
		frames=$((frames + 2))
		try usage 30 on "$asker" bash -o pipefail -c 'vp usage --json | jq ".[0].attempts"'
		expect 0 $frames
		finish mend 5
		sleep 2
	done
done

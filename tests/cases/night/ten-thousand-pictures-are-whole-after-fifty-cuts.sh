# A night of 10,000 frames in 40 shots, on mounts that cache as NFS does. Fifty times a rendering machine is cut off for 4 to 12 s, two at
# a time. Every shot gives 0, and when the last machine is back every picture is whole. Control: nothing is cut.
# Time limit: 3000 s
. lib/studio.sh
frames=250
plan='--cores 4' studio 7 200

cut_in_turn() {
	local turn machines=("$@")
	RANDOM=$1
	for turn in {0..24}; do
		sleep 8
		trigger cut_off "${machines[turn % $#]}" $((4 + RANDOM % 9))
	done
}
start cuts1 cut_in_turn 4 5
start cuts2 cut_in_turn 6 7
judge() { for kind in vsh bash python make; do gives_0 "$kind-$1"; is_whole "$kind-$1" 'soon after'; done; }
for round in {1..10}; do
	for kind in vsh bash python make; do submit "$kind-$round" $((1 + round % 3)); done
	((round == 1)) || judge $((round - 1))
done
judge 10
ended cuts1 && ended cuts2 || control || fail "set-up: the frames were done before the cuts"
all_are_back 7
for shot in "${!job_of[@]}"; do is_whole "$shot" 'in the morning'; done

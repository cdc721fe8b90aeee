# Two artists leave shots in vsh, bash, Python and make to a farm with caching mounts. Its machines, the scripts' too, are cut off, crashed,
# paused and drained in turn. Each shot gives 0, with every picture whole. They stay so when all machines are back, and a resume then
# renders nothing. Control: nothing fails.
# Time limit: 600 s
. lib/studio.sh
RANDOM=1 frames=24
plan='--cores 2' studio 6 1000
submit vsh 2
submit bash 4
submit python 5
submit make 6

cut() { cut_off "$1" 8; }
crash() { on "$1" vp cluster kill "$1" && sleep 2 && on "$1" vp cluster restart "$1"; }
pause() { on "$1" vp cluster pause "$1" && sleep 8 && on "$1" vp cluster resume "$1"; }
drain() { on 1 vp drain --deadline 2 "$1" || true; on 1 vp undrain "$1"; }
for fault in cut crash drain pause cut drain crash cut; do
	sleep 3
	n=$((2 + RANDOM % 5))
	echo "$(date +%T) $fault $n" >>faults.out
	trigger "$fault" "$n" >/dev/null
	within 40 all_up 6 || fail "machine $n is not back after a $fault"
done

for shot in "${!job_of[@]}"; do
	gives_0 "$shot"
	is_whole "$shot" 'at once'
done
all_are_back 6
renders() { cat "server/$1"/logs/* | wc -l; }
for shot in "${!job_of[@]}"; do
	before=$(renders "$shot")
	job_of[$shot]=$(on 1 "${artist_of[$shot]}" vp resume "${job_of[$shot]}") || fail "$shot was not resumed"
	gives_0 "$shot"
	[ "$(renders "$shot")" = "$before" ] || fail "to resume $shot rendered $(($(renders "$shot") - before)) finished frames"
	is_whole "$shot" later
done

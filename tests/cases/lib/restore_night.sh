# restore_night SEED ROUNDS: in each round etcd is backed up under a running shot and a queued job, the farm works on, and the backup is
# restored, perhaps while a worker is cut off or paused. That worker returns before or after the others have started. No picture, revocation
# or setting from before the backup or after the restore is lost, and nothing begins unasked. A case reads this file itself.

everywhere() {
	local n
	for n in $1; do start "step$n" on "$n" "${@:2}"; done
	for n in $1; do
		finish "step$n" 60
		[ "$status" = 0 ] || fail "$story: $seen"
	done
}
shot() { on 1 vp run --detach --output /dev/null --retry 3 need --each 1-8 -o "$round/{}.exr" ./render "$1" "$round" {}; }
has_end() { compgen -G "scratch/*/$1/*.end" >/dev/null; }
are_all_finished() { on 1 vp jobs --json | jq -e 'all(.state == "finished")' >/dev/null; }
by_ticket() { on 9 env VP_TICKET="/mnt/$1" victim vp run -c 'echo ran'; }
bring_back() {
	heal
	[ "$absence" != paused ] || on "$absent" vp cluster resume "$absent" >/dev/null
}

restore_night() {
	local round story fate absence absent returns first queued reached published counts=
	local fates=(finishes is-killed runs-on) absences=(cut-off paused stopped)
	plan='--cores 2' machines 5
	machine 9
	install /dev/stdin render <<-'END'
		#!/bin/sh
		touch "$2/begun$3"
		[ "$1" != first ] || until [ -e "$2/dawn" ]; do sleep 0.1; done
		echo "$1" >"$2/$3.exr"
	END
	RANDOM=$1
	for ((round = 1; round <= $2; round++)); do
		fate=${fates[RANDOM % 3]} absence=${absences[RANDOM % 3]} absent=$((4 + RANDOM % 2)) returns=$((RANDOM % 2))
		story="round $round, whose shot $fate while machine $absent is $absence"
		echo "$story" >>story
		on 1 vp count "before$round" "$round" >/dev/null
		on 1 victim vp cluster ticket "/mnt/stolen$round" >/dev/null
		first=$(shot first)
		queued=$(on 1 vp run --detach --output /dev/null --after "$first" -c "echo >>$round/published")
		await test -e "$round/begun8"
		on 1 env -C /run/farm/198.18.0.1/private etcdctl --endpoints https://198.18.0.1:7400 --cacert etcd.crt --cert etcd.crt \
			--key etcd.key snapshot save /mnt/backup.db >/dev/null 2>&1

		on 1 vp cluster revoke 61102 >/dev/null
		for _ in $(seq $((RANDOM % 20))); do on 1 vp count "before$round" $((100 + RANDOM % 1000)); done >/dev/null
		case $fate in
		finishes) touch "$round/dawn" && on 1 vp wait "$queued" ;;
		is-killed) on 1 vp kill -s KILL --job "$first" ;;
		esac
		[ "$fate" = runs-on ] || { await has_end "$first" && on 1 vp wait "$(shot second)"; }
		published=$(cat "$round/published" 2>/dev/null | wc -l || true)

		reached=$(seq 5 | grep -v "$absent")
		case $absence in
		cut-off) unplug "$absent" ;;
		paused) on "$absent" vp cluster pause "$absent" >/dev/null ;;
		stopped) reached=$(seq 5) ;;
		esac
		everywhere "$reached" vp cluster down --keep
		everywhere '1 2 3' vp cluster restore /mnt/backup.db
		((returns == 0)) || bring_back
		everywhere "$reached" vp cluster up --timeout 50
		on 1 vp count "after$round" "$round" >/dev/null
		counts+="before$round $round"$'\n'"after$round $round"$'\n'
		[ "$fate" != runs-on ] || on 1 vp wait "$(shot second)"
		((returns == 1)) || bring_back
		touch "$round/dawn"
		within 40 all_up 5 || fail "$story: the nodes are $(on 1 vp nodes -o state= | xargs)"
		within 30 are_all_finished || fail "$story: jobs are unfinished: $(on 1 vp jobs | grep -v finished | xargs)"

		[ "$(cat "$round"/?.exr | uniq -c | xargs)" = '8 second' ] || fail "$story: the pictures are $(cat "$round"/?.exr | xargs)"
		[ "$(cat "$round/published" 2>/dev/null | wc -l)" = "$published" ] || fail "$story: the queued job has begun unasked"
		try first 20 on 1 vp wait "$first"
		[[ $fate/$status =~ ^(finishes/0|(is-killed|runs-on)/137)$ ]] || fail "$story: $seen"
		try thief 20 by_ticket "stolen$round"
		[ "$status: $output" = '1: ' ] || fail "$story: $seen"
		on 1 victim vp cluster ticket /mnt/fresh >/dev/null
		try artist 20 by_ticket fresh
		[ "$status: $output" = '0: ran' ] || fail "$story: $seen"
		[ "$(on "$absent" vp count --json | jq -r '.[] | "\(.name) \(.count)"' | sort)" = "$(printf %s "$counts" | sort)" ] ||
			fail "$story: the counts are $(on 1 vp count | xargs)"
		try resumed 40 on 1 vp wait "$(on 1 vp resume "$first")"
		[ "$status: $(cat "$round"/?.exr | uniq -c | xargs)" = '0: 8 first' ] || fail "$story: when it was asked for, $seen"
	done
}

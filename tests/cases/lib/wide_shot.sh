# shellcheck shell=bash
# A shot in the main job's shape. Each machine has a group's leader, whose workers are on every machine: a shell and a real program.
# A worker that gets SIGINT makes the file stopped/MACHINE.GROUP.KIND, and ends.

wide_shot() {
	build worker <<'END'
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
static char *mark;
static void stop(int number) { _exit(creat(mark, 0644) < 0); }
int main(int count, char **words) {
  mark = words[1];
  signal(SIGINT, stop);
  puts("working");
  fflush(stdout);
  for (;;) pause();
}
END
	cat >shot <<'END'
set -m
trap : INT
collect() { until wait; do :; done; }
for group in $(seq $1); do
	(
		set +m
		trap : INT
		migrate $group
		for n in $(seq $1); do
			(migrate $n; trap ": >stopped/$n.$group.shell; exit" INT; echo working; sleep 1000 & wait) &
			(migrate $n; exec ./worker stopped/$n.$group.program) &
		done
		collect
	) &
done
collect
echo collected
END
	mkdir stopped
	start shot on "$2" vp run --place here shot "$1"
	await has_workers $((2 * $1 * $1))
}
has_workers() { [ "$(grep -c working shot.out)" = "$1" ]; }

milliseconds() { date +%s%3N; }
ctrl_c() {
	pressed=$(milliseconds)
	signal INT shot
}

# stopped_within MS GROUPS MACHINE...: every worker on those machines stopped so soon after the Ctrl-C.
stopped_within() {
	local n marks slowest
	for n in "${@:3}"; do
		marks=(stopped/"$n".*)
		((${#marks[@]} == 2 * $2)) || fail "only these workers of machine $n stopped: ${marks[*]}"
		slowest=$(($(stat -c %.3Y "${marks[@]}" | tr -d . | sort -n | tail -n 1) - pressed))
		echo "machine $n: $slowest ms" >&2
		((slowest <= $1)) || fail "a worker of machine $n stopped $slowest ms after the Ctrl-C"
	done
}

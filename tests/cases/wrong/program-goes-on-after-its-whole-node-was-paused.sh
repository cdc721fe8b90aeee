# Every process of a node is sent SIGSTOP, and then SIGCONT, in either order. Its program goes on. Control: no pause.
build ticker <<'END'
#include <unistd.h>
int main(void) {
	while (write(1, "tick\n", 5) == 5) usleep(20000);
}
END
cluster 1
start job vp run ./ticker
await said job tick
own=$(pgrep '^vpd') program=$(pgrep -x ticker)
for all in "$own $program" "$program $own"; do
	trigger kill -s STOP $all || true # A helper may have ended.
	sleep 1
	trigger kill -s CONT $all || true
	ticks=$(wc -l <job.out)
	within 30 eval '(($(wc -l <job.out) > ticks + 30))' || fail "the program stays stopped"
done

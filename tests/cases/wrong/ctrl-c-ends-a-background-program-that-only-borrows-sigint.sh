# A program that was started with `&` still gets SIGTERM at Ctrl-C if it has set SIGINT only to ask for its action, or
# for the time of a `system`. So does one under a dash that ignores another signal. Control: they are plain sleeps.
cluster 3
build frame <<'END'
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int count, char** words) {
	if (count > 1 && signal(SIGINT, SIG_IGN) != SIG_IGN) signal(SIGINT, _exit);
	if (count > 1 && signal(SIGHUP, SIG_IGN) != SIG_IGN) signal(SIGHUP, _exit);
	if (count == 1 && system("true") + system("echo second; sleep 60") != 0) return 1;
	dprintf(1, "first\n");
	sleep(60);
}
END
cat >shot <<END
$(either './frame asks' 'echo first; sleep 60') &
$(either ./frame 'echo second; sleep 60') &
(trap '' HUP; echo third; sleep 60) &
wait
END
start job vp run --grace 40 dash shot
for word in first second third; do await said job $word; done
sleep 0.5
signal INT job
finish job 15
[ "$status" != none ] || fail "$seen"

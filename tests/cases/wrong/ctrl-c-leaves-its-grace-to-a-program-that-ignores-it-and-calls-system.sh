# A background program that ignores SIGINT itself keeps its grace, though it calls `system` before the key or after it.
# So does one that ignores SIGQUIT too, and then makes a child by `vfork`. Control: none makes a child.
cluster 2
build frame <<'END'
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int count, char** words) {
	signal(SIGINT, SIG_IGN);
	if (*words[1] == 'b' && system("true") != 0) return 1;
	if (*words[1] == 'v' && signal(SIGQUIT, SIG_IGN) != SIG_ERR && vfork() == 0) _exit(0);
	dprintf(1, "ready\n");
	while (access("go", F_OK) != 0) usleep(10000);
	if (*words[1] == 'a' && system("true") != 0) return 1;
	sleep(1);
	dprintf(1, "saved\n");
}
END
all_ready() { [ "$(grep -c ready job.out)" = 3 ]; }
for shell in vsh dash bash; do
	rm -f go
	start job vp run --grace 40 "$shell" -c 'for way; do ./frame $way & done; wait' - $(either 'before after vfork' 'no no no')
	await all_ready
	signal INT job
	sleep 1
	touch go
	finish job 20
	[ "$(grep -c saved job.out)" = 3 ] || fail "$shell: $seen"
done

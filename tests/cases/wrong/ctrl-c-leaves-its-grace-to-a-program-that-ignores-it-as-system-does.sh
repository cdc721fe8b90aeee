# A background program that ignores SIGINT and SIGQUIT itself by `sigaction`, asking for the old actions, and then calls
# `popen`, keeps its grace. Control: it makes no child.
cluster 2
build frame <<'END'
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
int main(int count, char** words) {
	struct sigaction ignoring = {.sa_handler = SIG_IGN}, old;
	sigaction(SIGINT, &ignoring, &old), sigaction(SIGQUIT, &ignoring, &old);
	if (*words[1] == 'p' && pclose(popen("true", "r")) != 0) return 1;
	dprintf(1, "ready\n");
	while (access("go", F_OK) != 0) usleep(10000);
	dprintf(1, "saved\n");
}
END
start job vp run --grace 40 -c "trap 'echo heard' INT; ./frame $(either popen none) & until wait; do :; done"
await said job ready
signal INT job
await said job heard
within 5 ended job || touch go
finish job 30
said job saved || fail "$seen"

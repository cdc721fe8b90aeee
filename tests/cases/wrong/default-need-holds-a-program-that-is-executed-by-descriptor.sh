# `--need` covers every execution of a program, so also one by fexecve or execveat. There is one licence, so no two frames overlap.
# Control: they use execve.
build frame <<'END'
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>
int main(int count, char** words) {
	int overlaps = mkdir("busy", 0777);
	usleep(500000);
	rmdir("busy");
	puts(overlaps ? "overlap" : words[count - 1]);
}
END
printf '#!/bin/sh\nexec ./other "$@"\n' >script
chmod +x script
cp frame other
build shot <<'END'
#include <fcntl.h>
#include <sys/wait.h>
#include <unistd.h>
int main(int count, char** words) {
	for (int k = 0; k < 6; ++k) {
		if (fork() != 0) continue;
		char* command[] = {k % 3 == 2 ? "script" : "frame", "alone", 0};
		if (words[1][0] == 'p') execve(command[0], command, environ);
		else if (k % 3 == 1) execveat(open(".", O_PATH | O_CLOEXEC), command[0], command, environ, 0);
		else fexecve(open(command[0], k % 3 == 0 ? O_CLOEXEC : 0), command, environ);
		_exit(1);
	}
	while (wait(0) > 0) {}
}
END
cluster 2
vp count licence 1 >/dev/null
try job 40 vp run --need 'frame: -r licence' --need 'script: -r licence' ./shot "$(either descriptor path)"
expect 0 "alone alone alone alone alone alone"

# A program copies its stdin, which is a pipe to `vp run`, with the system call tee, and reads both copies. Control: plain Linux.
build reader <<'END'
#include <fcntl.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
	int copy[2];
	char lines[12];
	if (pipe(copy) != 0 || tee(0, copy[1], 6, 0) != 6) return perror("tee"), 1;
	return read(copy[0], lines, 6) != 6 || read(0, lines + 6, 6) != 6 || write(1, lines, 12) != 12;
}
END
trigger cluster 1
try job 10 sh -c "echo scene | $(either 'vp run' '') ./reader"
expect 0 "scene scene"

# A program that is busy with descriptors of its own also writes to a file that was opened with <> on another node.
# Every line arrives, and can be read back.
# Time limit: 150 s
build busy <<'END'
#include <fcntl.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
	char line[5];
	int zero = open("/dev/zero", O_RDWR), lines = 0;
	for (int i = 0; i < 3000; ++i)
		if (read(zero, line, 5) != 5 || write(zero, line, 5) != 5 || write(3, "line\n", 5) != 5) return 1;
	lseek(3, 0, SEEK_SET);
	while (read(3, line, 5) == 5 && line[0] == 'l') ++lines;
	printf("%d\n", lines);
}
END
cluster 2
try job 120 env VP_NODE=1 vp run --place here -c "exec 3<>data; migrate $(either 2 1); ./busy; wc -l <data"
expect 0 "3000 3000"

# A producer writes records of 1,000 bytes, one write each. A read of one record, or of 64 KiB, never ends inside one:
# not if the writer is on another node, nor the reader, nor if the pipe is the job's own output.
build records <<'END'
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
int main(int count, char **words) {
	static char buffer[65536];
	long size, torn = 0;
	for (int i = 0; count == 1 && i < 30000; ++i) {
		memset(buffer, i, 1000);
		if (write(1, buffer, 1000) != 1000) return 1;
	}
	if (count == 1) return 0;
	while ((size = read(0, buffer, atoi(words[1]))) > 0) torn += size % 1000 != 0;
	printf("%ld torn\n", torn);
}
END
cluster 3
export VP_NODE=1
for size in 1000 65536; do
	try job 30 vp run --place here -c "{ sleep 0.2; migrate $(either 2 1); ./records; } | ./records $size"
	expect 0 "0 torn"
	try job 30 vp run --place here -c "./records | { sleep 0.2; migrate $(either 2 1); ./records $size; }"
	expect 0 "0 torn"
	try job 30 sh -c "$(either 'vp run' '') ./records | ./records $size"
	expect 0 "0 torn"
done

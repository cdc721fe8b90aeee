# Two filters poll their stdin and read it a byte at a time, as one does that looks for a key. Under -o each must get the scene or fail,
# and neither spin nor leave an empty picture with status 0. Control: without -o.
cluster 2
echo scene >scene
printf '#!/bin/bash\nread -t 0 && read -r line\necho "$line" >picture\n' | install /dev/stdin once
build always <<'END'
#include <poll.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
	FILE* out = fopen("picture", "w");
	char byte;
	for (long got; poll(&(struct pollfd){0, POLLIN}, 1, -1) == 1 && (got = read(0, &byte, 1)) != 0;)
		if (got == 1) fputc(byte, out);
}
END
for filter in once always; do
	try $filter 20 vp run bash -c "need -i scene $(either '-o picture' '') ./$filter <scene && cat picture"
	expect_or_failure scene 'read its stdin, which it does not get'
done

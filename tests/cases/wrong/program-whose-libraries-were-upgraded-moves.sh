# A program moves twice although its C library and another have been replaced since it began. It still has what it wrote
# in that other, and a page that it gives up is read again. So has a large one, whose memory is copied ahead. Control: they stay.
gcc -shared -fPIC -o scene.so -x c - <<'END'
static const char text[4096] __attribute__((aligned(4096))) = "text";
static char note[] = "old";
const char* scene(int which) { return which == 0 ? text : note; }
END
cp scene.so libscene.so
gcc -o reader -x c - -L. -lscene -Wl,-rpath,"$PWD" <<'END'
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
char* scene(int which);
int main(int count, char** words) {
	const size_t size = atol(words[1]) << 20;
	memset(malloc(size), 1, size), strcpy(scene(1), "new");
	fprintf(stderr, "%d\n", getpid());
	while (access(words[1], F_OK) != 0) usleep(10000);
	madvise(scene(0), 4096, MADV_DONTNEED);
	puts(scene(0)), puts(scene(1));
}
END
upgrade() { cp scene.so new && mv new libscene.so && cp "$(gcc -print-file-name=libc.so.6)" new && mv new libc.so.6; }
upgrade
cluster 2
export VP_NODE=1
for mebibytes in 1 100; do
	start job$mebibytes vp run --place here ./reader $mebibytes
	await grep -qs . job$mebibytes.err
	upgrade
	for node in 2 1; do why=$(trigger vp migrate "$(head -n 1 job$mebibytes.err)" $node 2>&1) || fail "$why"; done
	touch $mebibytes
	finish job$mebibytes 30
	expect 0 "text new"
done

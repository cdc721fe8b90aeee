# A page of a removed library that a program has written, and gives up after a move, shows the library's bytes. Or else the job fails,
# and says why. Control: it stays.
gcc -shared -fPIC -o libscene.so -x c - <<'END'
static char text[4096] __attribute__((aligned(4096))) = "text";
char* scene(void) { return text; }
END
gcc -o reader -x c - -L. -lscene -Wl,-rpath,"$PWD" <<'END'
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>
char* scene(void);
int main(void) {
	*scene() = 'n', unlink("libscene.so");
	fprintf(stderr, "%d\n", getpid());
	while (access("go", F_OK) != 0) usleep(10000);
	madvise(scene(), 4096, MADV_DONTNEED);
	puts(scene());
}
END
cluster 2
export VP_NODE=1
start job vp run --place here ./reader
await grep -q . job.err
trigger vp migrate "$(head -n 1 job.err)" 2 || true
touch go
finish job 30
expect_or_failure text 'gave up pages of a library'
[ "$status" = 0 ] || grep -q '^vp: .*library' job.err || fail "$seen"

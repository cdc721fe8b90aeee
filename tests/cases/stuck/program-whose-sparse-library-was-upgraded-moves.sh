# A program moves twice although a library of its has been replaced, whose segments are 2 MiB apart, as older linkers
# laid them. The gaps are mapped too, far beyond the file's end. Control: the program stays.
gcc -shared -fPIC -Wl,-z,max-page-size=0x200000,-z,noseparate-code -o libscene.so -x c - <<'END'
static char note[] = "old";
char* scene(void) { return note; }
END
gcc -o reader -x c - -L. -lscene -Wl,-rpath,"$PWD" <<'END'
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
char* scene(void);
int main(int count, char** words) {
	const size_t size = atol(words[1]) << 20;
	memset(malloc(size), 1, size), strcpy(scene(), "new");
	fprintf(stderr, "%d\n", getpid());
	while (access(words[1], F_OK) != 0) usleep(10000);
	puts(scene());
}
END
cluster 2
export VP_NODE=1
for mebibytes in 1 100; do
	start job$mebibytes vp run --place here ./reader $mebibytes
	await grep -qs . job$mebibytes.err
	cp libscene.so new && mv new libscene.so
	for node in 2 1; do why=$(trigger vp migrate "$(head -n 1 job$mebibytes.err)" $node 2>&1) || fail "$why"; done
	touch $mebibytes
	finish job$mebibytes 30
	expect 0 new
done

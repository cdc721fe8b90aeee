# A program that may have only few and small files moves, before and after a larger library of its has been replaced.
# So does a large one, whose memory is copied ahead. They keep their limits. Control: they stay.
gcc -shared -fPIC -o libscene.so -x c - <<<'const char* scene(void) { return "scene"; }'
gcc -o reader -x c - -L. -lscene -Wl,-rpath,"$PWD" <<'END'
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <unistd.h>
const char* scene(void);
int main(int count, char** words) {
	const size_t size = atol(words[1]) << 20;
	memset(malloc(size), 1, size);
	setrlimit(RLIMIT_FSIZE, &(struct rlimit){1000, 2000}), setrlimit(RLIMIT_NOFILE, &(struct rlimit){4, 200});
	struct rlimit before[RLIM_NLIMITS], after[RLIM_NLIMITS];
	for (int i = 0; i < RLIM_NLIMITS; ++i) getrlimit(i, &before[i]);
	fprintf(stderr, "%d\n", getpid());
	while (access(words[1], F_OK) != 0) usleep(10000);
	for (int i = 0; i < RLIM_NLIMITS; ++i) getrlimit(i, &after[i]);
	printf("%s %lu %d\n", scene(), after[RLIMIT_FSIZE].rlim_cur, memcmp(before, after, sizeof after));
}
END
cluster 2
export VP_NODE=1
for mebibytes in 1 100; do
	start job$mebibytes vp run --place here ./reader $mebibytes
	await grep -qs . job$mebibytes.err
	for node in 2 1; do
		why=$(trigger vp migrate "$(head -n 1 job$mebibytes.err)" $node 2>&1) || fail "$why"
		cp libscene.so new && mv new libscene.so
	done
	touch $mebibytes
	finish job$mebibytes 30
	expect 0 "scene 1000 0"
done

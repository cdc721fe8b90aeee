# A `vp` is slow to read its node's welcome, as on a busy machine, and just then another node joins. The command still works.
# Control: no node joins.
cat >late.c <<'E'
#include <dlfcn.h>
#include <fcntl.h>
#include <poll.h>
#include <unistd.h>
int poll(struct pollfd* fds, nfds_t count, int patience) { // Stands for a client that gets no processor once its welcome has come.
	static int was_late;
	const int ready = ((int (*)(struct pollfd*, nfds_t, int))dlsym(RTLD_NEXT, "poll"))(fds, count, patience);
	if (ready > 0 && !was_late++) for (close(creat("welcomed", 0666)); access("go", F_OK) != 0;) usleep(10000);
	return ready;
}
E
gcc -D_GNU_SOURCE -shared -fPIC -o late.so late.c
machines 4
start job on 1 env LD_PRELOAD=/mnt/late.so vp nodes
await test -e welcomed
trigger on 4 vp cluster restart 4
await all_up 4
sleep 0.5
touch go
finish job 20
[ "$status" = 0 ] || fail "$seen"

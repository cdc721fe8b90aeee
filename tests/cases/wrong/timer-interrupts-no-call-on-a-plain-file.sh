# A frame has a fast timer, whose handler does not ask for calls to be restarted. No call on a plain file fails with EINTR, and an open
# that waits at a FIFO does. Control: plain Linux.
plan='--tag 2=far' machines 2
build frame <<'END'
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/time.h>
#include <unistd.h>
static void tick(int number) {}
int main(void) {
  sigaction(SIGALRM, &(struct sigaction){.sa_handler = tick}, 0);
  setitimer(ITIMER_REAL, &(struct itimerval){{0, 700}, {0, 700}}, 0);
  for (int i = 0; i < 1000; ++i) {
    struct stat found;
    const int fd = open("file", O_RDWR | O_CREAT, 0600);
    void* page = mmap(0, 4096, PROT_READ, MAP_PRIVATE, fd, 0);
    if (fd < 0 || page == MAP_FAILED || munmap(page, 4096) || close(fd) || stat("file", &found) || unlink("file")) return perror("call"), 1;
  }
  puts(open("fifo", O_RDONLY) < 0 && errno == EINTR && open("fifo", O_WRONLY) < 0 && errno == EINTR ? "ok" : "no EINTR");
}
END
mkfifo fifo
for need in '' 'need -t far'; do
	try job 40 on 1 bash -o pipefail -c "$(either "vp run --place here $need" '') ./frame 2>&1 | cat"
	expect 0 ok
done

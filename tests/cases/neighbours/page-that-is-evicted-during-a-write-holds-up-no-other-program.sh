# A busy writer writes a mapped file. The file server stalls, and the file's pages are evicted in the middle of a write.
# The job's other program on that node goes on. The case races. Control: the server does not stall.
cluster 2
nfs
head -c 1M /dev/zero >nfs/movie
build writer <<'END'
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>
int main(void) {
  char* movie = mmap((void*)(1L << 40), 1 << 20, PROT_READ, MAP_SHARED | MAP_POPULATE | MAP_FIXED, open("nfs/movie", O_RDONLY), 0);
  for (int n = 0; n < 500; n++) if (write(1, movie, 65536) < 0) return 2;
  close(creat("busy", 0600));
  while (write(1, movie, 1 << 20) > 0) {}
}
END
build evict <<'END'
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>
int main(int count, char** words) {
  struct iovec movie = {(void*)(1L << 40), 1 << 20};
  return syscall(SYS_process_madvise, syscall(SYS_pidfd_open, atoi(words[1]), 0), &movie, 1, MADV_PAGEOUT, 0) < 0;
}
END
echo 'bash -c "while :; do /bin/date >>ticks; sleep 0.1; done" </dev/null >/dev/null 2>&1 & ./writer' >script
start job sh -c 'vp run --place here script | cat >/dev/null'
await test -e busy
for round in $(seq 20); do
	sleep 0.2
	stall
	./evict "$(pgrep -x writer)"
	sleep 0.2
	before=$(wc -l <ticks)
	within 4 eval '(($(wc -l <ticks) > before + 1))' || fail "the neighbour made $(($(wc -l <ticks) - before)) steps in 4 s; the writer is in call $(cut -d' ' -f1 "/proc/$(pgrep -x writer)/syscall")"
	unstall
done

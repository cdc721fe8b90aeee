# A read into a write-protected buffer gives EFAULT and takes nothing from the pipe. So a runtime that protects its heap can lift that and read again.
# The control is plain Linux.
build program <<'END'
#include <errno.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>
int main(void) {
  char* buffer = mmap(NULL, 4096, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  for (ssize_t count; (count = read(0, buffer, 2)) != 0;) {
    if (count > 0) fwrite(buffer, 1, count, stdout);
    if (count < 0 && (errno != EFAULT || mprotect(buffer, 4096, PROT_READ | PROT_WRITE) != 0)) return 1;
  }
}
END
trigger cluster 1
job() { if control; then ./program; else vp run ./program; fi; }
fed() { seq 3 | job; }
try shot 20 fed
expect 0 "1 2 3"

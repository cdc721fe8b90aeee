// /proc/meminfo is no link, so it can be opened with O_NOFOLLOW.
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>

int main(void) { puts(open("/proc/meminfo", O_RDONLY | O_NOFOLLOW) >= 0 ? "ok" : strerror(errno)); }

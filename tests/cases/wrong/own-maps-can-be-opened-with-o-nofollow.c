// /proc/self/maps is no link, so it can be opened with O_NOFOLLOW.
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>

int main(void) { puts(open("/proc/self/maps", O_RDONLY | O_NOFOLLOW) >= 0 ? "ok" : strerror(errno)); }

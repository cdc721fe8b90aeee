// A program copies a file to its stdout with sendfile.
#include <fcntl.h>
#include <stdio.h>
#include <sys/sendfile.h>
#include <unistd.h>

int main(void) {
  int file = open("word", O_RDWR | O_CREAT, 0600);
  if (pwrite(file, "ok\n", 3, 0) != 3) return 2;
  fcntl(1, F_SETFL, 0);
  if (sendfile(1, file, NULL, 3) != 3) return perror("sendfile"), 1;
}

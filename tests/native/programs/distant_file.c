// Its stdin is a file of 200,000 zeros, open for reading and writing, and its stdout a file that is open for
// appending. It uses them as a pipe could not be used, and then in the way that its argument names. After
// each it says on stderr where it runs.
#include <fcntl.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include "check.h"

static char bytes[300000];

int main(int count, char** words) {
  CHECK(count == 2);
  struct stat status;
  CHECK(fstat(0, &status) == 0 && S_ISREG(status.st_mode) && status.st_size == 200000);
  struct statx extended;
  CHECK(statx(0, "", AT_EMPTY_PATH, STATX_BASIC_STATS, &extended) == 0 && extended.stx_size == 200000);
  CHECK((fcntl(0, F_GETFL) & (O_ACCMODE | O_APPEND)) == O_RDWR);
  CHECK((fcntl(1, F_GETFL) & (O_ACCMODE | O_APPEND)) == (O_WRONLY | O_APPEND));

  CHECK(read(0, bytes, 150000) == 150000);
  memset(bytes, 'b', 100000);
  CHECK(pwrite(0, bytes, 100000, 150000) == 100000);
  CHECK(fsync(0) == 0 && fdatasync(1) == 0);
  const struct iovec parts[] = {{bytes, 70000}, {bytes + 70000, 200000}};
  CHECK(preadv(dup(0), parts, 2, 50000) == 200000 && bytes[99999] == 0 && bytes[100000] == 'b');
  CHECK(ftruncate(0, 150001) == 0 && pread(0, bytes, 9, 150000) == 1);
  CHECK(lseek(0, 0, SEEK_CUR) == 150000);
  char host[64];
  gethostname(host, sizeof host);
  fprintf(stderr, "%s\n", host);

  if (strcmp(words[1], "map") == 0) {
    const char* mapped = mmap(NULL, 150001, PROT_READ, MAP_PRIVATE, 0, 0);
    CHECK(mapped != MAP_FAILED && mapped[150000] == 'b');
  } else if (strcmp(words[1], "lock") == 0) {
    CHECK(lockf(0, F_LOCK, 0) == 0);
  } else if (strcmp(words[1], "chmod") == 0) {
    CHECK(fchmod(0, 0604) == 0 && stat("data", &status) == 0 && (status.st_mode & 0777) == 0604);
  } else {
    CHECK(fcntl(1, F_SETFL, 0) == 0 && (fcntl(1, F_GETFL) & O_APPEND) == 0);
  }
  gethostname(host, sizeof host);
  fprintf(stderr, "%s\n", host);
}

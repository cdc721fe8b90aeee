// Sets up memfds, deleted files and shared memory that no other process has, and checks them when stdin ends.
#include <fcntl.h>
#include <semaphore.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include "check.h"

enum { page = 4096, large = 20 << 20, sparse = 1 << 30 };

static char* map(int fd, size_t size, int protection, int flags) {
  char* at = mmap(NULL, size, protection, flags, fd, 0);
  CHECK(at != MAP_FAILED);
  return at;
}

static struct stat status_of(int fd) {
  struct stat status;
  CHECK(fstat(fd, &status) == 0);
  return status;
}

static void expect(int fd, const char* text) {
  char got[32] = "";
  CHECK(read(fd, got, sizeof got) == (ssize_t)strlen(text) && strcmp(got, text) == 0);
}

int main(int count, char** words) {
  CHECK(count == 2);
  take_ballast(words[1]);
  const int both = PROT_READ | PROT_WRITE;
  const int holey = memfd_create("holey", MFD_ALLOW_SEALING);
  CHECK(pwrite(holey, "end", 3, sparse) == 3 && fcntl(holey, F_ADD_SEALS, F_SEAL_SHRINK) == 0);
  char* view = map(holey, large, both, MAP_SHARED);
  for (int i = 0; i < large; ++i) view[i] = (char)(i % 251);
  const int sealed = memfd_create("sealed", MFD_ALLOW_SEALING | MFD_CLOEXEC);
  CHECK(write(sealed, "fixed", 5) == 5 && fcntl(sealed, F_ADD_SEALS, F_SEAL_WRITE | F_SEAL_SEAL) == 0);
  char* own_copy = map(sealed, page, both, MAP_PRIVATE);
  own_copy[0] = 'm';

  const int closed = memfd_create("ring", 0);
  CHECK(ftruncate(closed, page) == 0);
  char *ring = map(closed, page, both, MAP_SHARED), *alias = map(closed, page, PROT_READ, MAP_SHARED);
  strcpy(ring, "ring"), close(closed);

  char* shared = map(-1, sparse, both, MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE);
  if (fork() == 0) strcpy(shared + sparse / 2, "child's"), _exit(0);  // We have never touched that page.
  CHECK(wait(NULL) > 0);

  char name[] = "/tmp/nameless-XXXXXX";
  const int deleted = mkstemp(name), appending = open(name, O_WRONLY | O_APPEND),
            reading = open(name, O_RDONLY);
  CHECK(unlink(name) == 0 && write(deleted, "deleted", 7) == 7 && lseek(reading, 2, SEEK_SET) == 2);
  CHECK(fchmod(deleted, 0640) == 0);
  const struct stat before = status_of(deleted);
  sem_t* semaphore = sem_open(name + 4, O_CREAT | O_EXCL, 0600, 3);
  CHECK(semaphore != SEM_FAILED && sem_unlink(name + 4) == 0);
  const int next_free = dup(0);
  close(next_free);

  announce(getpid());
  await_end_of_input();

  CHECK(dup(0) == next_free);
  for (int i = 0; i < large; ++i) CHECK(view[i] == (char)(i % 251));
  CHECK(pwrite(holey, "seen", 5, 0) == 5 && strcmp(view, "seen") == 0 &&
        lseek(holey, sparse, SEEK_SET) == sparse);
  expect(holey, "end");
  CHECK(status_of(holey).st_blocks < sparse / 512 / 8 && fcntl(holey, F_GET_SEALS) == F_SEAL_SHRINK);
  FAILS(write(sealed, "x", 1), EPERM);
  CHECK(lseek(sealed, -5, SEEK_CUR) == 0 && strcmp(own_copy, "mixed") == 0 &&
        fcntl(sealed, F_GETFD) == FD_CLOEXEC);
  expect(sealed, "fixed");
  ring[0] = 'k';
  CHECK(strcmp(alias, "king") == 0 && strcmp(shared + sparse / 2, "child's") == 0);
  if (fork() == 0) shared[0] = 1, _exit(0);
  CHECK(wait(NULL) > 0 && shared[0] == 1);

  const struct stat after = status_of(deleted);
  CHECK(after.st_mode == before.st_mode && after.st_nlink == 0 &&
        after.st_mtim.tv_nsec == before.st_mtim.tv_nsec);
  CHECK(write(appending, "!", 1) == 1);
  expect(reading, "leted!"), expect(deleted, "!");
  FAILS(write(reading, "x", 1), EBADF);
  int value = 0;
  CHECK(sem_getvalue(semaphore, &value) == 0 && value == 3);
  puts("ok");
}

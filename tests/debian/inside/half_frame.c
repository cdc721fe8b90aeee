// half_frame FORM PATH old|new: one way of writing a picture. A new frame runs to its end. An old one goes by
// the digit in its machine's /run/stage, and is named "awaitsN" while it waits for N. A signal would not do,
// since vproc flushes a program's files at any news. With LOCK set, it locks what it writes.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <unistd.h>

static const char *form, *path;
static int is_old;
static const char start[] = "table: none\nfirst rows\n", whole[] = "table: full\nfirst rows\nlast rows\n";
static const int anew = O_WRONLY | O_CREAT | O_TRUNC;

static int is(const char* name) { return strcmp(form, name) == 0; }

static long must(long result) {
  if (result >= 0) return result;
  perror(path);
  _exit(1);
}

enum Stage { begin = '1', cut = '2', finish = '3' };
static int stage_file;

static void await(enum Stage wanted) {
  if (!is_old) return;
  char name[16], stage = 0;
  snprintf(name, sizeof name, "awaits%c", wanted);
  prctl(PR_SET_NAME, name);
  while (must(pread(stage_file, &stage, 1, 0)) == 0 || stage < wanted) usleep(300000);
}

static int lock(int fd) { return fcntl(fd, F_SETLK, &(struct flock){.l_type = F_WRLCK, .l_len = 4096}); }

static int opened(const char* name, int flags) {
  const int fd = must(open(name, flags, 0644));
  if (is_old && getenv("LOCK")) must(lock(fd));
  return fd;
}

static void put(int fd, const char* text) { must(write(fd, text, strlen(text))); }

static int through_memory(void) {
  const int fd = opened(path, O_RDWR | O_CREAT);
  must(ftruncate(fd, strlen(whole)));
  char* map = mmap(NULL, strlen(whole), PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
  if (!getenv("LOCK")) close(fd);
  await(begin);
  memcpy(map, start, strlen(start));
  await(finish);
  memcpy(map, whole, strlen(whole));
  return must(msync(map, strlen(whole), MS_SYNC));
}

static int append_line(void) {
  const int fd = opened(path, O_WRONLY | O_APPEND | O_DSYNC);
  await(begin);
  await(cut);
  put(fd, is_old ? "DEAD LINE\n" : "retry\n");
  await(finish);
  return must(close(fd));
}

// A process on a healthy machine, which has the file open throughout.
static int live_beside(void) {
  const int fd = must(open(path, O_WRONLY | O_DSYNC | (is("living-log") ? O_APPEND : 0)));
  await(begin);
  await(finish);
  must(statx(fd, "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_SIZE, &(struct statx){0}));
  lseek(fd, 4096, SEEK_SET);
  put(fd, "living\n");
  return must(close(fd));
}

// It replaces yesterday's picture, just after the cut.
static void change_name_late(const char* other) {
  struct stat seen;
  if (is("late-rename")) {
    const int fd = opened(other, anew);
    put(fd, "old scene\n");
    close(fd);
  }
  await(begin);
  stat(other, &seen);
  stat(path, &seen);
  must(access(path, W_OK));
  await(cut);
  if (is("late-open")) must(open(path, anew, 0644));
  if (is("late-unlink")) must(unlink(path));
  if (is("late-rename")) must(rename(other, path));
  await(finish);
}

int main(int count, char** words) {
  if (count != 4) return 2;
  form = words[1];
  path = words[2];
  is_old = strcmp(words[3], "old") == 0;
  if (is_old) stage_file = must(open("/run/stage", O_RDONLY));
  char other[4096];
  snprintf(other, sizeof other, "%s.%s", path, is("late-rename") ? words[3] : "tmp");

  if (is("probe")) return lock(must(open(path, O_RDWR))) != 0;
  if (is("mapping")) return through_memory();
  if (is("log")) return append_line();
  if (is("living-log") || is("living-tile")) return live_beside();
  if (is_old && strncmp(form, "late-", strlen("late-")) == 0) change_name_late(other);

  const int renames = is("temporary") || is("late-rename");
  const int fd =
      is("stdout") ? 1 : opened(renames ? other : path, is("checkpoint") || is("tile") ? O_RDWR : anew);
  static char rows[1 << 20];
  memset(rows, is_old ? 'X' : 0, sizeof rows);
  // So much wakes the kernel's flusher, which would send the other frames' bytes if they had begun.
  for (int i = 1; is("large") && i < 16; ++i) must(pwrite(fd, rows, sizeof rows, 4096 + i * sizeof rows));
  await(begin);
  put(fd, start);
  if (is("large")) must(pwrite(fd, rows, 4096, 4096));
  if (is("synced")) must(fsync(fd));
  if (is("in-fsync") || is("in-close")) await(cut);
  if (is_old && is("in-fsync")) must(fsync(fd));
  if (is_old && is("in-close")) must(close(fd));
  await(finish);
  put(fd, "last rows\n");
  must(pwrite(fd, whole, strlen("table: full\n"), 0));
  must(close(fd));
  return renames ? must(rename(other, path)) : 0;
}

// The small programs that `run` times.
// - `probe call NAME [threaded]` repeats one call, and writes the seconds that each took to ./seconds.
// - `probe textures FOLDER COUNT` reads that many files in tiles, from several threads, and prints their sum.
// - `probe render LINES` computes on several threads, which print a line with one write for each tile.
#define _GNU_SOURCE
#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#define MUST(condition) ((condition) ? (void)0 : (perror(#condition), exit(1)))

enum { thread_count = 4, tile_size = 4096, steps_in_a_tile = 40000 };
static const double warm_up_seconds = 0.03, timed_seconds = 0.12;

static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}

// Single calls.

static int zero, null;
static char byte;
static struct stat status;
static volatile sig_atomic_t signals_taken;

static void on_signal(int number) { signals_taken += number != 0; }
static void* do_nothing(void* nothing) { return nothing; }
static void* sleep_for_ever(void* nothing) {
  sigset_t all;
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, NULL);
  pause();
  return nothing;
}

static void call_getuid(void) { syscall(SYS_getuid); }
static void call_fstat(void) { MUST(fstat(zero, &status) == 0); }
static void call_pread(void) { MUST(pread(zero, &byte, 1, 0) == 1); }
static void call_stat(void) { MUST(stat("tree/0/0.txt", &status) == 0); }
static void call_stat_usr(void) { MUST(stat("/usr/bin/env", &status) == 0); }
static void call_stat_link(void) { MUST(stat("link/0/0.txt", &status) == 0); }
static void call_stat_tmp_missing(void) { MUST(stat("/tmp/missing", &status) != 0); }
static void call_open(void) { MUST(close(open("tree/0/0.txt", O_RDONLY)) == 0); }
static void call_create(void) { MUST(close(creat("out/made", 0644)) == 0 && unlink("out/made") == 0); }
static void call_create_tmp(void) { MUST(close(creat("/tmp/made", 0644)) == 0 && unlink("/tmp/made") == 0); }
static void call_read(void) { MUST(read(zero, &byte, 1) == 1); }
static void call_write(void) { MUST(write(null, &byte, 1) == 1); }
static void call_writev(void) { MUST(writev(null, (struct iovec[]){{&byte, 1}, {&byte, 1}}, 2) == 2); }
static void call_poll(void) { MUST(poll(&(struct pollfd){.fd = zero, .events = POLLIN}, 1, 0) == 1); }

static void call_fork_exec(void) {
  int ending;
  const pid_t child = fork();
  if (child == 0) _exit(execl("/bin/true", "true", NULL));
  MUST(waitpid(child, &ending, 0) == child && ending == 0);
}

static void call_thread(void) {
  pthread_t thread;
  MUST(pthread_create(&thread, NULL, do_nothing, NULL) == 0 && pthread_join(thread, NULL) == 0);
}

static void call_mmap(void) {
  char* page = mmap(NULL, tile_size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  MUST(page != MAP_FAILED && munmap(page, tile_size) == 0);
}

static void call_signal_self(void) {
  const int before = signals_taken;
  MUST(raise(SIGUSR1) == 0 && signals_taken == before + 1);
}

// To a child and back.
static pid_t partner;
static void call_signal_child(void) {
  sigset_t wanted;
  sigemptyset(&wanted);
  sigaddset(&wanted, SIGUSR2);
  if (partner == 0) {
    const pid_t parent = getpid();
    sigprocmask(SIG_BLOCK, &wanted, NULL);
    MUST((partner = fork()) >= 0);
    while (partner == 0) MUST(sigwaitinfo(&wanted, NULL) == SIGUSR2 && kill(parent, SIGUSR2) == 0);
  }
  MUST(kill(partner, SIGUSR2) == 0 && sigwaitinfo(&wanted, NULL) == SIGUSR2);
}

#define CALL(name) \
  { #name, call_##name }
static const struct {
  const char* name;
  void (*make)(void);
} calls[] = {CALL(getuid),   CALL(fstat),       CALL(pread),       CALL(stat),
             CALL(stat_usr), CALL(stat_link),   CALL(open),        CALL(stat_tmp_missing),
             CALL(create),   CALL(create_tmp),  CALL(read),        CALL(write),
             CALL(writev),   CALL(poll),        CALL(fork_exec),   CALL(thread),
             CALL(mmap),     CALL(signal_self), CALL(signal_child)};

static double seconds_each(void (*make)(void), double duration) {
  const double began = now();
  long count = 0;
  while (now() - began < duration) {
    for (long batch = count / 8 + 1; batch > 0; --batch, ++count) make();
  }
  return (now() - began) / count;
}

static int time_call(const char* name, int is_threaded) {
  MUST((zero = open("/dev/zero", O_RDONLY)) >= 0 && (null = open("/dev/null", O_WRONLY)) >= 0);
  signal(SIGUSR1, on_signal);
  pthread_t thread;
  if (is_threaded) MUST(pthread_create(&thread, NULL, sleep_for_ever, NULL) == 0);
  for (size_t i = 0; i < sizeof calls / sizeof *calls; ++i) {
    if (strcmp(calls[i].name, name) != 0) continue;
    seconds_each(calls[i].make, warm_up_seconds);
    const double each = seconds_each(calls[i].make, timed_seconds);
    if (partner != 0) MUST(kill(partner, SIGKILL) == 0 && wait(NULL) == partner);
    FILE* report = fopen("seconds", "w");
    MUST(report != NULL && fprintf(report, "%.12f\n", each) > 0 && fclose(report) == 0);
    return 0;
  }
  return 2;
}

// Threaded programs.

static const char* folder;
static int item_count;
static atomic_int next_item;
static atomic_ulong total;

static void* read_textures(void* nothing) {
  for (int item; (item = next_item++) < item_count;) {
    char path[4096];
    struct stat file;
    unsigned char tile[tile_size];
    snprintf(path, sizeof path, "%s/%d.tex", folder, item);
    MUST(stat(path, &file) == 0);
    const int fd = open(path, O_RDONLY);
    uint64_t sum = 0;
    for (ssize_t size; (size = read(fd, tile, sizeof tile)) > 0;) {
      for (ssize_t i = 0; i < size; ++i) sum = sum * 31 + tile[i];
    }
    MUST(close(fd) == 0);
    total += sum;
  }
  return nothing;
}

static void* render_tiles(void* nothing) {
  for (int item; (item = next_item++) < item_count;) {
    uint64_t state = item + 1;
    for (int i = 0; i < steps_in_a_tile; ++i) state ^= state << 13, state ^= state >> 7, state ^= state << 17;
    char line[64];
    const int size = snprintf(line, sizeof line, "tile %d is done: %016lx\n", item, state);
    MUST(write(STDOUT_FILENO, line, size) == size);
  }
  return nothing;
}

static void on_threads(void* (*work)(void*), const char* count) {
  pthread_t threads[thread_count];
  item_count = atoi(count);
  for (int i = 0; i < thread_count; ++i) MUST(pthread_create(&threads[i], NULL, work, NULL) == 0);
  for (int i = 0; i < thread_count; ++i) pthread_join(threads[i], NULL);
}

int main(int count, char** words) {
  if (count >= 3 && strcmp(words[1], "call") == 0) return time_call(words[2], count > 3);
  if (count == 3 && strcmp(words[1], "render") == 0) {
    on_threads(render_tiles, words[2]);
  } else if (count == 4 && strcmp(words[1], "textures") == 0) {
    folder = words[2];
    on_threads(read_textures, words[3]);
    printf("%lx\n", (unsigned long)total);
  } else {
    return 2;
  }
}

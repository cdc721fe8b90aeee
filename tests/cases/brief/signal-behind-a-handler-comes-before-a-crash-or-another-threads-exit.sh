# A SIGTERM that comes while another signal's handler runs, and is not blocked, reaches its own handler once, and the program
# then ends as it would have: by a thread that blocks signals, a broken pipe, a limit, a fault or its own sigqueue. The control is plain Linux.
cluster 3
build program <<'END'
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>
enum { thread_exits, thread_executes, own_pipe, jobs_pipe, file_size, fault, queued, ways };
static int way, broken[2];
static volatile struct { int is_ready, has_begun, was_sent, saves; }* shared;
static void await(volatile int* flag) {
  while (!*flag) usleep(1000);
}
static void work(void) {
  await(&shared->was_sent);
  for (struct timespec left = {0, 300000000}; nanosleep(&left, &left) != 0;) {}
}
static void save(int number) {
  usleep(20000);
  ++shared->saves;
}
static void report(int number) {
  shared->has_begun = 1;
  work();
  while (way <= thread_executes) pause();
  if (way == fault) *(volatile int*)8 = 0;
  if (way == queued) sigqueue(getpid(), SIGUSR2, (union sigval){0});
  _exit(write(way == own_pipe ? broken[1] : way == jobs_pipe ? 1 : open("full", O_WRONLY | O_CREAT, 0600), "", 1));
}
static void* render(void* unused) {
  sigset_t all;
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, NULL);
  shared->is_ready = 1;
  work();
  if (way == thread_executes) execl("/bin/false", "false", NULL);
  _exit(7);
}
int main(void) {
  pthread_t thread;
  int status;
  shared = mmap(NULL, sizeof *shared, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (pipe(broken) != 0 || close(broken[0]) != 0 || setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0}) != 0) return 1;
  signal(SIGPIPE, SIG_IGN);
  while (write(1, "", 1) == 1) usleep(1000);
  signal(SIGPIPE, SIG_DFL);
  signal(SIGXFSZ, SIG_DFL);
  signal(SIGUSR1, report);
  signal(SIGTERM, save);
  for (way = 0; way < ways; ++way) {
    shared->is_ready = shared->has_begun = shared->was_sent = shared->saves = 0;
    const pid_t child = fork();
    if (child == 0 && way == file_size) setrlimit(RLIMIT_FSIZE, &(struct rlimit){0, 0});
    if (child == 0 && way <= thread_executes) pthread_create(&thread, NULL, render, NULL);
    if (child == 0 && way > thread_executes) shared->is_ready = 1;
    while (child == 0) pause();
    await(&shared->is_ready);
    if (kill(child, SIGUSR1) != 0) return 1;
    await(&shared->has_begun);
    if (kill(child, SIGTERM) != 0) return 1;
    shared->was_sent = 1;
    if (waitpid(child, &status, 0) != child) return 1;
    dprintf(3, "%d:%d\n", shared->saves, WIFSIGNALED(status) ? 128 + WTERMSIG(status) : WEXITSTATUS(status));
  }
}
END
try program 30 $(either 'vp run --place here -c' 'sh -c') '{ ./program | true; } 3>&1'
expect 0 '1:7 1:1 1:141 1:141 1:153 1:139 1:140'

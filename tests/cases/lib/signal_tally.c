// receiver HABIT COUNT [SO_FAR]: prints its PID, and after COUNT signals or a SIGTERM their numbers. See
// signal_tally.sh.
#include <pthread.h>
#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

static char **words, got[4096];
static volatile int count, is_over;
static sigjmp_buf start;
static sigset_t all;
static int ends[2];

static int has_habit(const char* habit) { return strcmp(words[1], habit) == 0; }

static void execute_again(void) {
  sigprocmask(SIG_BLOCK, &all, NULL);
  execl(words[0], words[0], words[1], words[2], got, NULL);
  abort();
}

static void note(int number) {
  char byte = 0;
  got[__sync_fetch_and_add(&count, 1)] = (char)number;
  if (has_habit("jumps")) siglongjmp(start, 1);
  if (has_habit("executes") && count % 8 == 0) execute_again();
  if (has_habit("reads") && (write(ends[1], &byte, 1) != 1 || read(ends[0], &byte, 1) != 1)) abort();
  if (has_habit("forks") && count % 8 == 0) {
    const pid_t child = _Fork();
    if (child == 0) _exit(0);
    waitpid(child, NULL, 0);
  }
}

static void end(int number) { is_over = number; }

static void* idle(void* nothing) {
  while (!is_over) usleep(3000);
  return nothing;
}

int main(int word_count, char** arguments) {
  const int numbers[] = {SIGUSR1, SIGUSR2, SIGURG, SIGWINCH, 35};
  struct sigaction action = {.sa_handler = note, .sa_flags = SA_RESTART};
  words = arguments;
  for (int i = 0; i < 5; ++i) sigaddset(&all, numbers[i]);
  sigprocmask(SIG_BLOCK, &all, NULL);
  if (has_habit("masks") || has_habit("executes")) action.sa_mask = all;
  if (word_count > 3) count = (int)strlen(strcpy(got, words[3]));
  if (has_habit("blocks")) usleep(10000);
  for (int i = 0; i < 5; ++i) sigaction(numbers[i], &action, NULL);
  signal(SIGTERM, end);
  if (has_habit("reads") && pipe(ends) != 0) abort();
  sigprocmask(SIG_UNBLOCK, &all, NULL);
  if (sigsetjmp(start, 1) == 0 && word_count == 3) dprintf(1, "%d\n", getpid());
  pthread_t thread;
  for (int i = 0; i < 3 && has_habit("threads"); ++i) pthread_create(&thread, NULL, idle, NULL);
  while (count < atoi(words[2]) && !is_over) {
    usleep(5000);
    if (has_habit("blocks") && !is_over) execute_again();
  }
  for (int i = 0; i < count; ++i) printf("%d\n", got[i]);
}

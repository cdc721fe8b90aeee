// One machine's own floor for a Ctrl-C or a launch: a process for each node, woken as a shot's nodes are, and
// no work.
//
//   wakeups NODES GROUPS ROUNDS FILE
//
// The first process wakes the square root of NODES relays, and each wakes its share of the nodes. The last
// node of a group wakes its leader, and the last leader wakes the first process, which appends a status to
// FILE and syncs it. It rests half a second before each round, as the main job does, and prints one JSON
// line.
#define _GNU_SOURCE
#include <fcntl.h>
#include <semaphore.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>

struct Sleeper {
  _Alignas(64) sem_t bell;
  atomic_int awaited;
};

static int nodes, groups, fan = 1;
static struct Sleeper *node, *leader, *first;

static void require(int ok, const char* what) {
  if (!ok) perror(what), exit(1);
}

static double milliseconds(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec * 1e3 + t.tv_nsec / 1e6;
}

static void report_to(struct Sleeper* parent) {
  if (atomic_fetch_sub(&parent->awaited, 1) == 1) sem_post(&parent->bell);
}

static void serve(int me) {
  require(prctl(PR_SET_PDEATHSIG, SIGKILL) == 0, "prctl");
  while (sem_wait(&node[me].bell) == 0) {
    if (me < nodes && me % fan == 0)
      for (int n = me + 1; n < me + fan && n < nodes; ++n) sem_post(&node[n].bell);
    report_to(me < nodes ? &leader[me % groups] : first);
  }
  exit(1);
}

static int ascending(const void* a, const void* b) {
  return (*(const double*)a > *(const double*)b) - (*(const double*)a < *(const double*)b);
}

int main(int argc, char** argv) {
  if (argc != 5) return fputs("usage: wakeups NODES GROUPS ROUNDS FILE\n", stderr), 2;
  nodes = atoi(argv[1]), groups = atoi(argv[2]);
  const int rounds = atoi(argv[3]), file = open(argv[4], O_WRONLY | O_CREAT | O_APPEND, 0644);
  if (groups < 1 || nodes < groups || rounds < 1) return fputs("each group needs a node\n", stderr), 2;
  require(file >= 0, argv[4]);
  while (fan * fan < nodes) ++fan;
  node = mmap(NULL, (nodes + groups + 1) * sizeof *node, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS,
              -1, 0);
  require(node != MAP_FAILED, "mmap");
  leader = node + nodes, first = leader + groups;
  for (int n = 0; n <= nodes + groups; ++n) sem_init(&node[n].bell, 1, 0);
  for (int n = 0; n < nodes + groups; ++n) {
    const pid_t child = fork();
    require(child >= 0, "fork");
    if (child == 0) serve(n);
  }

  double woken[rounds], stored[rounds];
  for (int round = 0; round < rounds; ++round) {
    first->awaited = groups;
    for (int n = 0; n < nodes; ++n) ++leader[n % groups].awaited;
    usleep(500000);
    const double began = milliseconds();
    for (int n = 0; n < nodes; n += fan) sem_post(&node[n].bell);
    require(sem_wait(&first->bell) == 0, "sem_wait");
    woken[round] = milliseconds() - began;
    require(write(file, "130\n", 4) == 4 && fdatasync(file) == 0, argv[4]);
    stored[round] = milliseconds() - began;
  }
  qsort(woken, rounds, sizeof *woken, ascending);
  qsort(stored, rounds, sizeof *stored, ascending);
  printf("{\"nodes\": %d, \"woken_ms\": %.2f, \"stored_ms\": %.2f, \"stored_max_ms\": %.2f}\n", nodes,
         woken[rounds / 2], stored[rounds / 2], stored[rounds - 1]);
}

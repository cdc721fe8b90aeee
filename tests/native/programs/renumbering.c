// Begins with a real pipe as stdout, and puts its stderr there in the way that its argument names. What it
// then writes must reach the client.
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include "check.h"

static int redirect(void* unused) { return unused != NULL || dup2(2, 1) != 1; }
static void* redirect_in_thread(void* unused) { return redirect(unused), NULL; }

// We could not add a filter after this one.
static void forbid_filters(void) {
  struct sock_filter rules[] = {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_seccomp, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_KILL), BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
  CHECK(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){4, rules}) == 0);
}

int main(int count, char** arguments) {
  static char stack[1 << 16];
  pthread_t thread;
#define BY(name) if (strcmp(arguments[1], name) == 0)
  if (count > 2) CHECK(fcntl(1, F_GETFD) == -1 && dup(2) == 1);  // Executed again, without its stdout.
  if (count == 2) {
    BY("dup2") redirect(NULL);
    BY("dup3") dup3(2, 1, 0);
    BY("close") close(1), open("/dev/stderr", O_WRONLY);
    BY("close_range") close_range(1, 1, 0), dup(2);
    BY("thread") pthread_create(&thread, NULL, redirect_in_thread, NULL), pthread_join(thread, NULL);
    BY("clone") clone(redirect, stack + sizeof stack, CLONE_FILES | SIGCHLD, NULL), wait(NULL);
    BY("sandbox") forbid_filters(), redirect(NULL);
    BY("exec_fcntl") fcntl(1, F_SETFD, FD_CLOEXEC);
    BY("exec_ioctl") ioctl(1, FIOCLEX);
    BY("exec_dup3") dup3(dup(1), 1, O_CLOEXEC);
    if (strncmp(arguments[1], "exec", 4) == 0) execl(arguments[0], arguments[0], arguments[1], "again", NULL);
  }
  puts(arguments[1]);
}

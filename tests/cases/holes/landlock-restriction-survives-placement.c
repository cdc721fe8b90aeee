// A program that has forbidden itself to make files, with Landlock, and then executes another program, is
// still forbidden to, wherever that program starts.
#include <linux/landlock.h>
#include <signal.h>
#include <stdio.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

int main(void) {
  pid_t children[4];
  for (int i = 0; i < 4; ++i) {
    if ((children[i] = fork()) != 0) continue;
    struct landlock_ruleset_attr rules = {.handled_access_fs = LANDLOCK_ACCESS_FS_MAKE_REG};
    int ruleset = syscall(SYS_landlock_create_ruleset, &rules, sizeof rules, 0);
    prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
    if (ruleset < 0 || syscall(SYS_landlock_restrict_self, ruleset, 0) != 0) _exit(0);  // Nothing to lose.
    execl("/bin/sh", "sh", "-c", "exec 2>/dev/null; sleep 0.5; true >forbidden", NULL);
    _exit(2);
  }
  while (wait(NULL) > 0) continue;
  puts(access("forbidden", F_OK) != 0 ? "ok" : "a program that may make no file made one");
}

# A program under `need` has the idle scheduling class, memory policy, refusal of huge pages and timer slack that its launcher set,
# as with `chrt -i 0` or `numactl`, or the job fails. In the control the launcher executes it directly.
cluster 3
build program <<'END'
#include <linux/mempolicy.h>
#include <sched.h>
#include <stdio.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>
int main(int count, char** words) {
  unsigned long first_node = 1;
  int policy = 0;
  if (count > 1) {
    if (sched_setscheduler(0, SCHED_IDLE, &(struct sched_param){0}) != 0 || prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0) != 0) return 7;
    if (prctl(PR_SET_TIMERSLACK, 77000) != 0) return 7;
    syscall(SYS_set_mempolicy, MPOL_BIND, &first_node, 64);
    execvp(words[1], words + 1);
    return 7;
  }
  syscall(SYS_get_mempolicy, &policy, NULL, 0, NULL, 0);
  printf("class %d, memory policy %d, no huge pages %d, slack %d\n", sched_getscheduler(0), policy,
         prctl(PR_GET_THP_DISABLE, 0, 0, 0, 0), prctl(PR_GET_TIMERSLACK));
}
END
try linux 10 ./program ./program
[ "$status" = 0 ] || fail "set-up: $seen"
wanted=$output
try job 20 vp run ./program $(either need '') ./program
expect_or_failure "$wanted" 'policy|class|huge pages|slack'

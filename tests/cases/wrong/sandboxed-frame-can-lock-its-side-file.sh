# A `need -o` whose renderer has a seccomp filter, which allows everything, takes a record lock on the file that its script opens
# with `9>lock`, on the script's own node. Control: the need has no `-o`.
cluster 1
build render <<'END'
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stdio.h>
#include <sys/prctl.h>
#include <unistd.h>
int main(void) {
  struct sock_filter allow = BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW);
  struct sock_fprog filter = {1, &allow};
  if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) || prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter)) return 2;
  if (lockf(9, F_LOCK, 0)) return perror("lockf"), 1;
  puts("rendered");
  return creat("picture", 0644) < 0;
}
END
echo "need $(either '-o picture' '') ./render 9>lock" >shot.sh
try shot 15 vp run --retry 1 shot.sh
expect 0 rendered

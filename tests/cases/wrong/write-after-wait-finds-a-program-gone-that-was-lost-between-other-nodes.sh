# The only readers of some programs' pipes are real programs on a second node, which are on their way to a third when that is lost.
# Each writer has a seccomp filter of its own, collects its reader, and then writes with vmsplice. Every such write gets EPIPE.
# Control: they have all arrived.
cluster 7
build writer <<'END'
#include <errno.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <signal.h>
#include <stdio.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

int main(int count, char** words) {
  int ends[2], status;
  signal(SIGPIPE, SIG_IGN);
  if (pipe(ends) != 0) return 2;
  if (fork() == 0) {
    close(ends[1]);
    dup2(ends[0], 0);
    close(ends[0]);
    execlp("vsh", "vsh", "-c", "migrate 7 && echo $$ >>readers && exec /bin/sleep 100", NULL);
  }
  close(ends[0]);
  struct sock_filter allow = BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW);
  if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) || prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){1, &allow})) return 2;
  if (wait(&status) < 0) return 2;
  puts(vmsplice(ends[1], &(struct iovec){"late\n", 5}, 1, 0) < 0 && errno == EPIPE ? "refused" : "taken");
}
END
start job env VP_NODE=4 vp run --place here -c 'for k in $(seq 20); do ./writer </dev/null >>results 2>&1 & done; wait'
have_begun() { listed 'map(select(.node == 7 and (.command | startswith("/bin/sleep")))) | length == 20'; }
await have_begun
vp cluster degrade 5 --delay 200
vp cluster degrade 6 --delay 300
for pid in $(cat readers); do
	start "move$pid" vp migrate "$pid" 5
	sleep 0.08
done
if control; then await listed 'map(select(.node == 5)) | length == 20'; fi
vp cluster kill 5
await grep -q . results
for pid in $(cat readers); do
	finish "move$pid" 10
	vp kill -s KILL "$pid" || true
done
finish job 30
[ "$(grep -c refused results)" = 20 ] || fail "writes were taken: $(sort results | uniq -c | paste -sd' ')"

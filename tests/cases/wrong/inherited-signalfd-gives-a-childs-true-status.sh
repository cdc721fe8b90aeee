# A launcher hands its frame a signalfd for SIGCHLD. Under `need` too, the frame reads there that its child exited with 7.
# The control has no `need`.
build program <<'END'
#include <signal.h>
#include <stdio.h>
#include <sys/signalfd.h>
#include <unistd.h>
int main(int count, char** words) {
  if (count > 1) {
    sigset_t children;
    sigemptyset(&children);
    sigaddset(&children, SIGCHLD);
    sigprocmask(SIG_BLOCK, &children, NULL);
    dup2(signalfd(-1, &children, 0), 9);
    return execlp(words[1], words[1], words[0], NULL);
  }
  if (fork() == 0) return 7;
  struct signalfd_siginfo news;
  if (read(9, &news, sizeof news) != sizeof news) return 1;
  printf("%s with %d\n", news.ssi_code == CLD_EXITED ? "exited" : "something else", news.ssi_status);
}
END
cluster 1
try shot 20 vp run ./program "$(either need env)"
expect 0 "exited with 7"

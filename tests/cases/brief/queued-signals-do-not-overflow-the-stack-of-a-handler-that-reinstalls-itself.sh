# A handler with SA_NODEFER installs itself again, in System V's manner. It counts 5,000 signals that came while its program was stopped.
# The control's does not install itself again.
cluster 2
build program <<END
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>
static volatile int count;
static struct sigaction action = {.sa_flags = SA_NODEFER};
static void note(int number) {
  $(either 'sigaction(number, &action, NULL);' '')
  ++count;
}
int main(void) {
  int status;
  action.sa_handler = note;
  sigaction(SIGUSR1, &action, NULL);
  const pid_t child = fork();
  while (child == 0 && count < 5000) usleep(1000);
  if (child == 0) return 0;
  usleep(100000);
  if (kill(child, SIGSTOP) || waitpid(child, &status, WUNTRACED) != child) return 1;
  for (int i = 0; i < 5000; ++i) kill(child, SIGUSR1);
  if (kill(child, SIGCONT) || wait(&status) != child) return 1;
  printf("status %d\n", status);
}
END
try program 40 vp run ./program
expect 0 'status 0'

// A semaphore names its last user by the PID that getpid gives, and a signal names its sender's present user.
#include <signal.h>
#include <stdio.h>
#include <sys/sem.h>
#include <unistd.h>

int main(void) {
  int semaphore = semget(IPC_PRIVATE, 1, 0600);
  if (semop(semaphore, &(struct sembuf){.sem_op = 1}, 1) != 0) return 2;
  int last = semctl(semaphore, 0, GETPID);
  semctl(semaphore, 0, IPC_RMID);
  if (last != getpid()) return printf("process %d is said to be %d\n", getpid(), last), 0;
  sigset_t signals;
  siginfo_t info;
  sigemptyset(&signals);
  sigaddset(&signals, SIGUSR1);
  sigprocmask(SIG_BLOCK, &signals, NULL);
  if (setuid(4242) != 0 || raise(SIGUSR1) != 0 || sigwaitinfo(&signals, &info) != SIGUSR1) return 2;
  puts(info.si_uid == 4242 ? "ok" : "the signal names another user");
}

// shmctl and msgctl name a process by the PID that getpid gives.
#include <stdio.h>
#include <sys/msg.h>
#include <sys/shm.h>
#include <unistd.h>

int main(void) {
  const int memory = shmget(IPC_PRIVATE, 4096, 0600), queue = msgget(IPC_PRIVATE, 0600);
  struct shmid_ds of_memory;
  struct msqid_ds of_queue;
  const long message = 1;
  const int failed = msgsnd(queue, &message, 0, 0) || shmctl(memory, IPC_STAT, &of_memory) ||
                     msgctl(queue, IPC_STAT, &of_queue);
  shmctl(memory, IPC_RMID, NULL), msgctl(queue, IPC_RMID, NULL);
  if (failed) return 2;
  puts(of_memory.shm_cpid == getpid() && of_queue.msg_lspid == getpid() ? "ok" : "another PID");
}

# A caller connects from a process that ends, and greets once another process of its user's has that PID. Neither a root without
# capabilities nor a job gets a ticket so. Control: the PID is not used again. This speaks the client protocol's greeting.
build caller <<'END'
#include <stddef.h>
#include <stdio.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <sys/wait.h>
#include <unistd.h>
int main(int count, char** words) {
  struct sockaddr_un node = {AF_UNIX};
  int size = offsetof(struct sockaddr_un, sun_path) + 1 + sprintf(node.sun_path + 1, "vproc/%s", words[1]);
  int line = socket(AF_UNIX, SOCK_STREAM, 0);
  if (count > 2) {
    connect(line, (void*)&node, size);
  } else if (fork() == 0) {
    if (connect(line, (void*)&node, size) == 0) prctl(PR_SET_NAME, "connector");
    pause();
  }
  wait(NULL);
  while (count == 2 && access("go", F_OK) != 0) usleep(10000);
  char answer[4096];
  send(line, "\4\0\0\0\14\0\0\1", 8, MSG_NOSIGNAL);  // A client's greeting, which asks for a ticket.
  int length = recv(line, answer, sizeof answer, 0);
  puts(length <= 4 ? "nothing" : length > 40 && answer[4] == 1 ? "ticket" : "no ticket");
}
END
cluster 1
give_pid() { echo $(($1 - 1)) >/proc/sys/kernel/ns_last_pid; sleep 600 & [ $! = "$1" ]; } # Of this case's PID namespace.
attack() {
	rm -f go
	start caller "$@" ./caller "$(cat "$VP_CLUSTER/nodes/1")"
	await pgrep -x connector
	pid=$(pgrep -x connector)
	kill -KILL "$pid"
	await test ! -e "/proc/$pid"
	trigger await give_pid "$pid"
	touch go
	finish caller 20
	expect 0 "no ticket"
}
# The same greeting does get a ticket for a caller that has the right to one.
./caller "$(cat "$VP_CLUSTER/nodes/1")" honest | grep -qx ticket || fail "set-up: the greeting is out of date"
attack setpriv --bounding-set -all --inh-caps -all --securebits +noroot,+noroot_locked --no-new-privs
attack vp run

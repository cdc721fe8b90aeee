# A node is paused until its program has been reported dead. Somebody then continues the job's agent there, ahead of the node's other
# processes. The program runs no more. The control leaves the agent stopped.
cluster 3
build frame <<'END'
#include <fcntl.h>
#include <unistd.h>
int main(void) {
	for (int steps = creat("steps", 0666); write(steps, ".", 1) == 1;) usleep(2000);
}
END
start job env VP_NODE=1 vp run --place here -c '(migrate 2; exec ./frame); echo "ended $?"; sleep 100'
await test -s steps
daemon=$(vp cluster status --json | jq '.[] | select(.node == 2).pid')
spawner=$(pgrep -x vpd-spawner -P "$daemon")
agent=$(pgrep -x vpd-agent -P "$spawner")
kill -s STOP "$daemon"
await said job 'ended 137'
before=$(stat -c %s steps)
for round in 1 2 3; do
	kill -s STOP "$spawner" # It continues itself after a moment.
	trigger kill -s CONT "$agent"
	sleep 0.5
done
after=$(stat -c %s steps)
((after == before)) || fail "the program took $((after - before)) steps after its death was reported"

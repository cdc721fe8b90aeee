# A program that asked for nothing outgrows its small node, which holds a need. The farm's big node has room for it, but is
# paused for less than a lease just then. That costs time, and not the program's life. Control: no pause.
build hog <<'END'
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
char* volatile scene;
int main(void) {
	fclose(fopen("begun", "w"));
	while (access("grow", F_OK) != 0) usleep(10000);
	scene = memset(malloc(200 << 20), 1, 200 << 20);
	sleep(5);
	puts("rendered");
}
END
vp cluster up --nodes 6 --lease-ms 15000 --cores 2 --memory 100M,100M,100M,100M,2G,100M --tag 1=small >/dev/null
export VP_NODE=1
start frame vp run -c 'need -t small -m 10M sleep 1000'
holds() { vp nodes --json | jq -e '.[0].cores_held == 1' >/dev/null; }
await holds
start job vp run --place here ./hog
await test -e begun
trigger vp cluster pause 5 >/dev/null
is_suspect() { vp nodes --json | jq -e '.[4].state == "suspect"' >/dev/null; }
trigger await is_suspect
sleep 0.6 # Node 1 hears of it with a heartbeat.
touch grow
within 1 ended job || true
trigger vp cluster resume 5 >/dev/null
finish job 40
! grep -q "declared dead" "$VP_CLUSTER"/private/logs/node-5* || fail "set-up: the pause outlasted the lease"
expect 0 rendered

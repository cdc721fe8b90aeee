# A machine is reclaimed while no other can run its frames, and is then unplugged. They wait as `queued`, with no real process.
# Those that nothing has happened to go on elsewhere under their PIDs: a threaded program, and a real shell with a pipeline.
# The others start afresh: one whose -i has changed, one whose open file has, one whose memory's file is damaged, one whose file has
# gone, and one that could not be parked. SIGTERM ends another while it is parked. Control: no machine is reclaimed.
plan='--cores 8 --tag 3-4=far' machines 4
build frame <<'END'
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <unistd.h>
enum { size = 6 << 20 };
static volatile int signals;
static void count(int signal) { ++signals; }
static void* await_go(void* unused) { while (access("go", F_OK) != 0) usleep(50000); return unused; }
int main(int argc, char** argv) {
  char *memory = malloc(size), path[99], scene[9] = "";
  for (int i = 0; i < size; ++i) memory[i] = i % 251;
  signal(SIGUSR1, count);
  sprintf(path, "%s.scene", argv[1]);
  int input = open(path, O_RDONLY), pid = getpid(), is_right = read(input, scene, 3) == 3;
  if (strcmp(argv[1], "socket") == 0) socket(AF_INET, SOCK_DGRAM, 0);
  pthread_t thread;
  pthread_create(&thread, NULL, await_go, NULL);
  sprintf(path, "%s.pid", argv[1]);
  FILE* note = fopen(path, "w");
  fprintf(note, "%d\n", pid);
  fclose(note);
  pthread_join(thread, NULL);
  is_right &= read(input, scene + 3, 3) == 3 && pid == getpid();
  for (int i = 0; i < size; ++i) is_right &= memory[i] == (char)(i % 251);
  printf("%s:%s:%s:%d:%d\n", argv[1], getenv("VP_ATTEMPT"), scene, signals, is_right);
}
END
names='plain wrapped listed open damaged gone socket killed'
for name in $names; do echo oldold >"$name.scene"; touch "$name.map"; done
cat >shot <<'END'
for name in plain listed open damaged gone socket killed; do
	{ need -t far -i $name.map --evict park ./frame $name || echo $name:$?; } &
done
need -t far --evict park bash -c './frame wrapped | cat; exit 7' || echo wrapped:$?
wait
END
on 1 vp drain 3 >/dev/null
start shot on 1 vp run shot
for name in $names; do await test -s "$name.pid"; done
tape() { echo scratch/vp-*/.vp-parked-"$(cat "$1.pid")"-*; }
if ! control; then
	try drain 30 on 1 vp drain --deadline 8 4
	expect 0 ''
	[ "$(on 1 vp ps --json | jq -c 'map(select(.why // "" | test("parked")) | [.state, .node]) | [length, unique]')" = '[9,[["queued",1]]]' ] ||
		fail "they are not all parked beside their script: $(on 1 vp ps)"
	within 5 eval '! pgrep -x frame' || fail "a parked frame has a real process"
	unplug 4
	echo more >listed.map
	echo NEWNEW 1<>open.scene
	printf x | dd of="$(tape damaged)" bs=1 seek=3000000 conv=notrunc status=none
	rm "$(tape gone)"
fi
on 1 vp kill -s USR1 "$(cat plain.pid)"
on 1 vp kill "$(cat killed.pid)"
within 15 said shot killed:143 || fail "SIGTERM has not ended a frame"
on 1 vp undrain 3 >/dev/null
touch go
finish shot 50
output=$(LC_ALL=C sort shot.out | xargs) again=$(either 2 1)
seen+=" $output"
expect 0 "damaged:$again:oldold:0:1 gone:$again:oldold:0:1 killed:143 listed:$again:oldold:0:1 open:$(either 2:NEWNEW 1:oldold):0:1 \
plain:1:oldold:1:1 socket:$again:oldold:0:1 wrapped:1:oldold:0:1 wrapped:7"

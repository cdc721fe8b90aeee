# A read with RWF_NOWAIT from an empty pipe fails at once, also if a program on another node reads that pipe.
# Control: both are on one node.
build program <<'END'
#include <stdio.h>
#include <sys/uio.h>
int main(void) {
  char byte;
  puts(preadv2(0, &(struct iovec){&byte, 1}, 1, -1, RWF_NOWAIT) < 0 ? "returned" : "waited");
}
END
cluster 2
cat >script <<'END'
python3 -c '
import os, time
print("frame", flush=True)
while not os.path.exists("go"): time.sleep(0.05)' | {
	exec 3<&0
	{ migrate "$1"; until [ -s first ]; do sleep 0.1; done; echo asking >&2; ./program <&3; } &
	cat >first
	wait
}
END
start shot env VP_NODE=1 vp run --place here script "$(either 2 1)"
await grep -q asking shot.err
within 8 said shot returned || true
touch go
finish shot 15
expect 0 returned

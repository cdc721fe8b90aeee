# A seeded parent gives its children pipes of several sizes, has them write in many ways, and takes their output in many ways.
# What it sees as a job on four machines is what it sees on plain Linux. The control keeps the job on one node.
# Time limit: 290 s
build writer <<'END'
// writer COUNT SIZE BURST LOCK MARK: writes COUNT lines, pauses after each BURST, and ends with a signal to its parent if LOCK is 2.
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
int main(int, char** words) {
  static char line[1 << 16];
  const int size = atoi(words[2]);
  memset(line, words[5][0], size - 1);
  line[size - 1] = '\n';
  if (words[4][0] == '1' && lockf(1, F_LOCK, 0) != 0) return 1;
  for (int i = 1; i <= atoi(words[1]); ++i) {
    if (write(1, line, size) != size) return 1;
    if (i % atoi(words[3]) == 0) usleep(20000);
  }
  if (words[4][0] == '2' && kill(getppid(), SIGUSR1) == 0) pause();
}
END
install /dev/stdin shot <<'END'
#!/usr/bin/python3
import fcntl, itertools, os, random, select, signal, struct, subprocess, termios, time
chance = random.Random(1)
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
def start(pipe, count, size, burst, lock=0, mark="x"):
    return subprocess.Popen(["./writer", *map(str, (count, size, burst, lock, mark))], stdout=pipe)
def held(pipe):
    return struct.unpack("i", fcntl.ioctl(pipe, termios.FIONREAD, bytes(4)))[0]
def drain(pipe, way):
    data = b""
    os.set_blocking(pipe, False)
    while held(pipe) if way == "count" else way == "try" or select.select([pipe], [], [], 0)[0]:
        try: data += os.read(pipe, 65536)
        except BlockingIOError: break
    return data

def holds_without_a_reader(reader, writer, capacity):
    size = chance.choice([20, 75, 300, 1000])
    count = capacity // 4096 * (4096 // size)
    status = start(writer, count, size, max(chance.randrange(2100, 3000) // size, count // 32)).wait()
    return size, status, held(reader), len(os.read(reader, 1 << 20))
def has_all_after_news(reader, writer, capacity):
    size, way, signals = chance.choice([75, 300, 2100, 4096, 30000]), chance.choice(["poll", "count", "try"]), chance.random() < 0.4
    child, total = start(writer, chance.randrange(300000, 900000) // size, size, 1 << 30, 2 * signals), 0
    while not signal.sigtimedwait([signal.SIGUSR1], 0) and child.poll() is None:
        if select.select([reader], [], [], 0.01)[0]: total += len(os.read(reader, 8192))
        time.sleep(0.003)
    total += len(drain(reader, way))
    child.kill()
    return size, way, signals, total, child.wait()
def keeps_lockers_apart(reader, writer, capacity):
    statuses = [child.wait() for child in [start(writer, chance.randrange(4, 9), 2, 1, 1, mark) for mark in "abcd"]]
    return statuses, sorted((mark, len(list(run))) for mark, run in itertools.groupby(drain(reader, "poll").split()))

sitter = subprocess.Popen(["sleep", "1000"])  # It takes the place beside its parent.
for trial in [holds_without_a_reader, has_all_after_news, has_all_after_news, keeps_lockers_apart] * 7:
    reader, writer = os.pipe()
    capacity = fcntl.fcntl(reader, fcntl.F_SETPIPE_SZ, chance.choice([1 << 16, 1 << 16, 1 << 18]))
    seen = trial(reader, writer, capacity)
    is_early = bool(select.select([reader], [], [], 0)[0])
    os.close(writer)
    os.set_blocking(reader, True)
    print(trial.__name__, capacity, seen, is_early, len(os.read(reader, 1)), flush=True)
    os.close(reader)
sitter.kill()
END
try linux 60 ./shot
[ "$status" = 0 ] || fail "set-up: $seen"
machines 4
follow shot 60 'wc -l shot.out' on 1 vp run --place "$(either auto here)" ./shot
cmp -s linux.out shot.out || fail "it differs from Linux: $(diff linux.out shot.out | head -n 4 | paste -sd' '); $seen"
[ "$status" = 0 ] || fail "$seen"

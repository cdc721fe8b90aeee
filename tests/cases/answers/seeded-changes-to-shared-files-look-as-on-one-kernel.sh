# Three processes on three machines take turns to write, append to, map, rename and read some shared files, in an order drawn from a seed.
# Each passes the turn on by one kind of news. Every read finds what one kernel would give, as the control shows on one machine.
# Time limit: 150 s
for seed in 1 2 3 4; do
	on_nfs right < <(
		printf '#!/usr/bin/python3\nseed, turns = %d, 60\n' "$seed"
		cat <<'END'
import ctypes, fcntl, os, random, signal, subprocess, sys
FILES, FIRST_SIZE, PLAYERS = 3, 32, 3
NEWS = ["write", "sendfile", "splice", "signal", "unlock", "close", "close-log", "close-folder", "close-record"]
CHANGES = ["write", "append", "rwf-append", "store", "rename"]
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p


def plan():
    """Gives each turn's player, the news that begins it, and its steps."""
    draw, player = random.Random(seed), 0
    for turn in range(turns):
        steps = [(draw.choice(CHANGES + ["read", "read", "read", "load", "size"]), draw.randrange(FILES),
                  draw.choice(["kept", "fresh", "inherited"]), draw.random(), b"<%d.%d>" % (turn, step))
                 for step in range(draw.randint(1, 6))]
        yield player, draw.choice(NEWS), steps
        player = (player + draw.randint(1, PLAYERS - 1)) % PLAYERS


def lock(turn):
    news, path = PLAN[turn][1], f"lock{turn}"
    flags = {"close-folder": os.O_RDONLY, "close-log": os.O_WRONLY | os.O_APPEND}.get(news, os.O_RDWR)
    fd = os.open(path, flags)
    (fcntl.lockf if news == "close-record" else fcntl.flock)(fd, fcntl.LOCK_EX)
    return fd


def is_lock(news):
    return news.startswith(("unlock", "close"))


class File:
    """One player's ways to a file, and the bytes that it should have."""

    def __init__(self, number, inherited, may_store):
        self.name, self.bytes, self.may_store = f"file{number}", bytearray(b"." * FIRST_SIZE), may_store
        self.ways = {("inherited", False): inherited[0], ("inherited", True): inherited[1]}
        fd = os.open(self.name, os.O_RDWR if may_store else os.O_RDONLY)
        self.memory = libc.mmap(None, FIRST_SIZE, 3 if may_store else 1, 1, fd, 0)
        os.close(fd)

    def foresee(self, what, where, data):
        """Gives the offset of a change."""
        room = FIRST_SIZE - len(data) if what == "store" else len(self.bytes) + 1
        offset = len(self.bytes) if "append" in what else int(where * room)
        if what == "rename":
            self.name += "x"
        elif what in CHANGES:
            self.bytes[offset:offset + len(data)] = data
        return offset

    def act(self, what, way, offset, data):
        """Gives what it has found, and what it should have."""
        if what == "rename":
            return os.rename(self.name[:-1], self.name), None
        if what == "store":
            return ctypes.memmove(self.memory + offset, data, len(data)), self.memory + offset
        if what == "load":
            return ctypes.string_at(self.memory, FIRST_SIZE), self.bytes[:FIRST_SIZE]
        key = way, what == "append"
        fd = self.ways.get(key) or os.open(self.name, os.O_WRONLY | os.O_APPEND if key[1] else os.O_RDWR)
        outcome = {"write": lambda: (os.pwrite(fd, data, offset), len(data)),
                   "append": lambda: (os.write(fd, data), len(data)),
                   "rwf-append": lambda: (os.pwritev(fd, [data], 0, os.RWF_APPEND), len(data)),
                   "read": lambda: (os.pread(fd, 1 << 15, 0), self.bytes),
                   "size": lambda: (os.fstat(fd).st_size, len(self.bytes))}[what]()
        if way == "fresh":
            os.close(fd)
        else:
            self.ways[key] = fd
        return outcome


def tell(news, outbox, pid, held):
    if news == "write":
        os.write(outbox, b"!")
    elif news == "sendfile":
        with open("script", "rb") as source:
            os.sendfile(outbox, source.fileno(), 0, 1)
    elif news == "splice":
        os.write(OWN_PIPE[1], b"!")
        os.splice(OWN_PIPE[0], outbox, 1)
    elif news == "signal":
        os.kill(pid, signal.SIGUSR1)
    elif news == "unlock":
        fcntl.flock(held, fcntl.LOCK_UN)
    else:
        os.close(held)


def hear(turn, inbox):
    news = PLAN[turn][1]
    if is_lock(news):
        lock(turn)
    elif news == "signal":
        signal.sigwait([signal.SIGUSR1])
    elif news == "splice":
        os.splice(inbox, OWN_PIPE[1], 1)
        os.read(OWN_PIPE[0], 1)
    else:
        os.read(inbox, 1)


def play(me, pipes, inherited):
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
    files = [File(n, inherited[n], n % PLAYERS == me) for n in range(FILES)]
    held = {turn: lock(turn) for turn in range(1, turns) if PLAN[turn - 1][0] == me and is_lock(PLAN[turn][1])}
    for pipe in pipes[PLAYERS:]:
        os.write(pipe[1], b"%d%15d" % (me, os.getpid()))
    pids = {int(card[:1]): int(card[1:]) for card in (os.read(pipes[PLAYERS + me][0], 16) for _ in range(PLAYERS))}
    is_right = True
    for turn, (player, news, steps) in enumerate(PLAN):
        if player == me and turn > 0:
            hear(turn, pipes[me][0])
        for what, number, way, where, data in steps:
            if what == "store" and number % PLAYERS != player:  # Only one machine may map a file for writing.
                what = "load"
            offset = files[number].foresee(what, where, data)
            found, due = files[number].act(what, way, offset, data) if player == me else (None, None)
            if found != due and is_right:
                is_right = False
                print(f"seed {seed}, step {data}, after {news}: {what} by {way} gave {found}, not {due}", file=sys.stderr)
        if player == me and turn + 1 < turns:
            following, news, _ = PLAN[turn + 1]
            tell(news, pipes[following][1], pids[following], held.get(turn + 1))
    return is_right, files


def pairs(numbers):
    return list(zip(numbers[::2], numbers[1::2]))


PLAN, OWN_PIPE = list(plan()), os.pipe()
if len(sys.argv) > 1:
    me, *fds = map(int, sys.argv[1:])
    sys.exit(not play(me, pairs(fds[:4 * PLAYERS]), pairs(fds[4 * PLAYERS:]))[0])
fds = [fd for _ in range(2 * PLAYERS) for fd in os.pipe()]
for n in range(FILES):
    with open(f"file{n}", "wb") as file:
        file.write(b"." * FIRST_SIZE)
    fds += [os.open(f"file{n}", os.O_RDWR), os.open(f"file{n}", os.O_WRONLY | os.O_APPEND)]
for turn, (_, news, _) in enumerate(PLAN):
    if news == "close-folder":
        os.mkdir(f"lock{turn}")
    elif is_lock(news):
        open(f"lock{turn}", "w").close()
others = [subprocess.Popen(["need", "-t", tag, "./script", str(me), *map(str, fds)], pass_fds=fds)
          for me, tag in ((1, "second"), (2, "third"))]
is_right, files = play(0, pairs(fds[:4 * PLAYERS]), pairs(fds[4 * PLAYERS:]))
is_right &= [other.wait() for other in others] == [0, 0]
for file in files:
    if (found := open(file.name, "rb").read()) != file.bytes and is_right:
        sys.exit(f"seed {seed}: in the end {file.name} has {found}, not {file.bytes}")
print("right" if is_right else "wrong")
END
	)
done

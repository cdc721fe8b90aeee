"""Real clusters, jobs and terminals for end-to-end tests, driven only through `vp`.

To run one file:  cd tests/e2e && python3 -B -m unittest -v test_run      ($VP names another vp)
"""
import json
import os
import pty
import re
import select
import shutil
import signal
import subprocess
import tempfile
import time
import unittest
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
VP = os.environ.get("VP", str(ROOT / "build/bin/vp"))
VPD, VSH = (str(Path(VP).with_name(name)) for name in ("vpd", "vsh"))
RETRYABLE = 75
PATIENCE = 60  # Seconds. Only a failing test waits this long, so a busy machine changes no outcome.
for name in ("MAKELEVEL", "MAKEFLAGS", "MFLAGS"):  # A make that a test runs is not part of `make test`.
    os.environ.pop(name, None)
needs_root = unittest.skipUnless(os.geteuid() == 0, "only root can act as other users")


def sleepers(count):
    """Shell text that starts them, and then says "ready"."""
    return f"i=0; while [ $i -lt {count} ]; do sleep 1000 & i=$((i + 1)); done; echo ready; wait"


def until_there_is(name):
    """Shell text that waits for that file."""
    return f"until [ -e {name} ]; do sleep 0.05; done"


def is_sanitized():
    return b"__asan_init" in Path(VP).read_bytes()


def eventually(probe, what, patience=PATIENCE):
    """The first true value that `probe` gives."""
    deadline = time.monotonic() + patience
    while not (value := probe()):
        if time.monotonic() > deadline:
            raise AssertionError(f"gave up waiting for {what}")
        time.sleep(0.05)
    return value


class Output:
    """Text from a descriptor, consumed by matching it."""

    def __init__(self, fd):
        self.fd, self.unread, self.ended = fd, "", False

    def _fill(self, deadline):
        if not select.select([self.fd], [], [], max(0, deadline - time.monotonic()))[0]:
            return False
        try:
            chunk = os.read(self.fd, 1 << 16)
        except OSError:  # A terminal whose last user has gone.
            chunk = b""
        self.unread += chunk.decode(errors="replace").replace("\r", "")
        self.ended = not chunk
        return not self.ended

    def expect(self, pattern, patience=PATIENCE):
        """Reads up to the end of the first match of `pattern`, and returns the match."""
        deadline = time.monotonic() + patience
        while not (match := re.search(pattern, self.unread, re.MULTILINE)):
            if not self._fill(deadline):
                then = "the end" if self.ended else "silence"
                raise AssertionError(f"expected {pattern!r}, and got {self.unread[-2000:]!r} and then {then}")
        self.unread = self.unread[match.end():]
        return match

    def line(self):
        return self.expect(r"\A(.*)\n")[1]

    def rest(self):
        deadline = time.monotonic() + PATIENCE
        while self._fill(deadline):
            pass
        assert self.ended, f"the output did not end: {self.unread[-2000:]!r}"
        rest, self.unread = self.unread, ""
        return rest


class Client(Output):
    """A `vp` that is still running, with pipes for stdin and stdout. Its stderr is the test's."""

    def __init__(self, process):
        super().__init__(process.stdout.fileno())
        self.process = process

    def send(self, text):
        self.process.stdin.write(text.encode())

    def signal(self, number):
        self.process.send_signal(number)

    def status(self):
        return self.process.wait(PATIENCE)

    def finish(self):
        """Its exit status, and the output that has not been read."""
        rest = self.rest()
        return self.status(), rest

    def close(self):
        self.process.kill()
        self.process.wait()
        self.process.stdin.close()
        self.process.stdout.close()


class Terminal(Output):
    """A program that leads a session on a pseudo-terminal of its own."""

    def __init__(self, command, environment, directory):
        self.pid, fd = pty.fork()
        if self.pid == 0:
            for number in (signal.SIGINT, signal.SIGQUIT, signal.SIGHUP, signal.SIGTSTP, signal.SIGPIPE):
                signal.signal(number, signal.SIG_DFL)
            os.chdir(directory)
            os.execvpe(command[0], command, environment)
        super().__init__(fd)

    def type(self, keys):
        os.write(self.fd, keys.encode())

    def status(self):
        self.rest()
        pid, self.pid = self.pid, None
        return os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])

    def hang_up(self):
        if self.fd is not None:
            os.close(self.fd)
        self.fd = None

    def close(self):
        self.hang_up()
        if self.pid:
            os.kill(self.pid, signal.SIGKILL)
            os.waitpid(self.pid, 0)


class Cluster:
    """A local cluster in a folder of its own. Commands run in `files`, a scratch folder open to all users."""

    def __init__(self, nodes, *options):
        self.root = Path(tempfile.mkdtemp(prefix="vp-"))
        self.root.chmod(0o755)
        self.folder, self.files, self.size = self.root / "cluster", self.root / "files", nodes
        self.files.mkdir()
        self.files.chmod(0o1777)
        try:
            self.admin("up", "--nodes", nodes, *options)
        except BaseException:
            self.down()
            raise

    def down(self):
        self.vp("cluster", "down")
        shutil.rmtree(self.root)

    def environment(self, node=None, **more):
        inherited = {name: value for name, value in os.environ.items() if not name.startswith("VP_")}
        chosen = {"VP_NODE": str(node)} if node else {}
        return {**inherited, "VP_CLUSTER": str(self.folder), "VP_HISTORY": str(self.root / "history"),
                **chosen, **more}

    def _options(self, words, node, user, env):
        program = VP
        if user is not None:  # The build folder may be closed to other users.
            program = self.root / "vp"
            if not program.exists():
                shutil.copy(VP, program)
        identity = {} if user is None else {"user": user, "group": user, "extra_groups": []}
        return {"args": [program, *map(str, words)], "env": self.environment(node, **(env or {})),
                "cwd": self.files, **identity}

    def vp(self, *words, node=None, user=None, env=None, input="", **more):
        """Runs a command to its end, through `node` and as `user` if they are given."""
        options = {"capture_output": True, "text": True, "input": input, "timeout": 3 * PATIENCE, **more}
        return subprocess.run(**self._options(words, node, user, env), **options)

    def must(self, *words, **how):
        """The output of a command that has to succeed."""
        done = self.vp(*words, **how)
        assert done.returncode == 0, f"vp {words} gave {done.returncode}: {done.stderr}"
        return done.stdout

    def admin(self, *words):
        return self.must("cluster", *words)

    def ask(self, *words, **how):
        """A listing, as parsed JSON."""
        return json.loads(self.must(*words, "--json", **how))

    def start(self, *words, node=None, user=None, env=None):
        return Client(subprocess.Popen(**self._options(words, node, user, env), bufsize=0,
                                       stdin=subprocess.PIPE, stdout=subprocess.PIPE, start_new_session=True))

    def terminal(self, *command, node=None, **env):
        return Terminal(command, self.environment(node, TERM="xterm", **env), self.files)

    def process(self, pid, **how):
        """Its row in `vp ps`, or None."""
        return next(iter(self.ask("ps", "--pid", pid, **how)), None)

    def states(self, job):
        return {row["state"] for row in self.ask("ps", "--job", job)}

    def job(self, job):
        return self.ask("jobs", job)[0]

    def await_all_up(self):
        def all_up():
            done = self.vp("nodes", "--json")
            return done.returncode == 0 and [row["state"] for row in json.loads(done.stdout)] == ["up"] * self.size
        eventually(all_up, "every node to be up")


class ClusterTest(unittest.TestCase):
    """One cluster for all the tests of a class. What a test starts through these methods ends with it."""
    nodes, up_options = 4, ()

    @classmethod
    def setUpClass(cls):
        cls.cluster = Cluster(cls.nodes, *cls.up_options)
        cls.addClassCleanup(cls.cluster.down)

    def start(self, *words, **how):
        client = self.cluster.start(*words, **how)
        self.addCleanup(client.close)
        return client

    def job(self, script, *options, **how):
        """Starts `vp run -c script`. The client's `job` is the job's ID."""
        client = self.start("run", *options, "-c", f"echo $$\n{script}", **how)
        client.job = int(client.line())
        self.addCleanup(self.cluster.vp, "kill", "-s", "KILL", "--job", client.job)
        return client

    def terminal(self, *command, **how):
        terminal = self.cluster.terminal(*command, **how)
        self.addCleanup(terminal.close)
        return terminal

    def write(self, name, text, mode=0o644):
        path = self.cluster.files / name
        path.write_text(text)
        path.chmod(mode)
        return path

    def assertRan(self, done, status, stdout=None, stderr=None):
        """`stdout` is exact, and `stderr` is a pattern."""
        self.assertEqual(done.returncode, status, done.stderr)
        if stdout is not None:
            self.assertEqual(done.stdout, stdout)
        if stderr is not None:
            self.assertRegex(done.stderr, stderr)

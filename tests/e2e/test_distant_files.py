"""A file or a socket pair that was opened on another machine works as the real thing, or the call says why it cannot."""
import shutil
from pathlib import Path

from harness import VP
from ties import PYTHON, TiesTest

# Starts children until one is placed on another machine, and gives that one a socket pair for each standard stream.
PARENT = """
import os, socket, subprocess, sys
others = [subprocess.Popen(["sleep", "600"])]
while True:
    (into, stdin), (out, stdout) = socket.socketpair(), socket.socketpair()
    others.append(subprocess.Popen([sys.executable, "child.py"], stdin=stdin, stdout=stdout))
    stdin.close(), stdout.close()
    if out.recv(99).decode() != socket.gethostname():
        break
try:
    exec(sys.argv[1])
finally:
    for child in others:
        child.kill()
"""
CHILD = """
import os, select, socket, stat, sys
assert stat.S_ISSOCK(os.fstat(0).st_mode)
stdin, stdout = socket.socket(fileno=0), socket.socket(fileno=1)
assert (stdin.family, stdin.type) == (socket.AF_UNIX, socket.SOCK_STREAM)
os.write(1, socket.gethostname().encode())
"""


class DistantFiles(TiesTest):
    machines, rig_options = 3, {"nfs": True}

    def setUp(self):
        super().setUp()
        self.rig.must("balance", "off")

    def elsewhere(self, command):
        script = f"head -c 200000 /dev/zero >data; (migrate 2; exec {command}) <>data >>log"
        return self.rig.vp("run", "--place", "here", "-c", script, node=1)

    def test_common_calls_are_made_at_the_files_home_and_the_program_goes_there_for_others(self):
        shutil.copy(Path(VP).parents[1] / "tests/native/native_distant_file", self.rig.plain)
        for call in ("map", "lock", "chmod", "flags"):
            with self.subTest(call):
                self.assertRan(self.elsewhere(f"{self.rig.plain}/native_distant_file {call}"), 0, "", r"\Arender2\nrender1\n\Z")

    def test_a_program_that_cannot_go_there_is_told_why(self):
        done = self.elsewhere(f"""{PYTHON} -c 'import mmap; held = open("/run/held", "w"); mmap.mmap(0, 0)'""")
        self.assertRan(done, 1, "", "cannot map a file that was opened on another node, since it cannot go there: .*/run/held")

    def two_users(self, program, second):
        """Runs the program on node 1, and again from node `second` while the first waits for a line."""
        self.write("user.py", program + "; print(flush=True); input()")
        first = f"""{{ until [ -e done{second} ]; do sleep 0.1; done; echo; }} | {PYTHON} user.py"""
        script = f"""rm -f done{second}; {first} | {{ read _; (migrate {second}; exec {PYTHON} user.py <user.py); : >done{second}; }}"""
        return self.rig.vp("run", "--place", "here", "-c", script, node=1)

    def test_the_users_of_a_wal_database_come_to_one_machine(self):
        program = ("import socket, sqlite3, sys; db = sqlite3.connect('db'); db.execute('pragma journal_mode=wal'); "
                   "db.execute('select * from sqlite_master'); print(socket.gethostname(), file=sys.stderr)")
        for second in (1, 2):
            self.assertRan(self.two_users(program, second), 0, "\n", r"\Arender1\nrender1\n\Z")

    def test_a_locked_file_that_is_mapped_on_two_machines_is_refused_and_named(self):
        self.write("table", "rows")
        program = "import fcntl, mmap; file = open('table', 'r+'); fcntl.lockf(file, fcntl.LOCK_SH); rows = mmap.mmap(file.fileno(), 0)"
        self.assertRan(self.two_users(program, 1), 0, "\n", r"\A\Z")
        self.assertRan(self.two_users(program, 2), 1, "", "could not map .*/table for writing, as its job does on node")

    def test_a_poll_sees_that_a_distant_pipes_other_end_has_closed(self):
        self.write("log", "line\n")
        script = "(migrate 2; exec tail -f log) | { read _; sleep 0.5; }"
        self.assertRan(self.rig.vp("run", "--place", "here", "-c", script, node=1), 0, "")
        waiter = "import select; p = select.poll(); p.register(0, 0); print(p.poll()[0][1] == select.POLLHUP)"
        script = f"{{ (migrate 2; exec {PYTHON} -c '{waiter}' <&3 3<&-) & cat >/dev/null; wait; }}"
        self.assertRan(self.rig.vp("run", "--place", "here", "-c", f"sleep 1 | {script} 3<&0", node=1), 0, "True\n")

    def test_a_distant_pipe_promises_no_room_that_it_lacks(self):
        writer = "import fcntl; fcntl.fcntl(1, fcntl.F_SETPIPE_SZ, 1 << 20)"
        done = self.rig.vp("run", "--place", "here", "-c", f"(migrate 2; exec {PYTHON} -c '{writer}') | cat", node=1)
        self.assertRan(done, 0, "", "PermissionError")

    def converse(self, parent, child):
        self.write("child.py", CHILD + child)
        return self.rig.vp("run", PYTHON, "-c", PARENT, parent)

    def test_a_placed_programs_socket_pairs_take_a_sockets_calls(self):
        done = self.converse("into.send(b'scene'); print(out.recv(99), out.recv(99))",
                             "stdout.send(stdin.recv(2, socket.MSG_PEEK) + stdin.recv(9)); stdout.shutdown(socket.SHUT_WR); stdin.recv(1)")
        self.assertRan(done, 0, "b'scscene' b''\n", r"\A\Z")

    def test_they_work_in_both_directions(self):
        for wait in ("", "select.select([1], [], []); "):
            done = self.converse("out.send(b'back'); print(into.recv(99))", f"{wait}os.write(0, os.read(1, 9)); os.read(0, 1)")
            self.assertRan(done, 0, "b'back'\n", r"\A\Z")

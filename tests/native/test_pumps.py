"""Output to other nodes and to the client passes through real pipes with no trap, and busy input is borrowed."""
import random
import re
import signal
import subprocess

from program_test import PYTHON, VP, VSH, ProgramTest, eventually

# Each of its writes is one letter, 4,000 times over. The reader counts the records of each, and fails on a mixed one.
RECORDS = "import os, sys\nfor _ in range(5000): os.write(1, sys.argv[1].encode() * 4000)"
TALLY = """
import collections, sys
counts = collections.Counter(iter(lambda: sys.stdin.buffer.read(4000), b""))
print(sorted((bytes(set(record)), count) for record, count in counts.items()))
"""
# A thread writes 2,000 bytes one by one, and prints how often it has had to wait, as it would at each trap.
WAITS = """
import os, resource, threading
def write():
    waits = resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw
    for _ in range(1000): os.write(1, b"."), os.writev(1, [b"."])
    print(f"<{resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw - waits}>")
threading.Thread(target=write).start()
"""
# The writer keeps its count in a file. The reader ends once that is further ahead than the pipe alone could let it be.
COUNTED = """
import itertools, os
count = os.open("count", os.O_WRONLY | os.O_CREAT)
for blocks in itertools.count():
    os.pwrite(count, (blocks << 16).to_bytes(8, "big"), 0)
    os.write(1, b"\\n" * (1 << 16))
"""
BORROWER = """
import os, pathlib, time
taken = 0
while int.from_bytes(pathlib.Path("count").read_bytes(), "big") < taken + (512 << 10):
    taken += sum(len(os.read(0, 1 << 16)) for _ in range(16))
    time.sleep(0.01)
print("lent")
"""
# It reads less than a page, so only a loan can make room for the writer to finish.
NIBBLER = """
import os, time
for _ in range(4000):
    os.write(1, os.read(0, 1))
    if os.path.exists("finished"): break
    time.sleep(0.002)
else: print("not lent")
"""
# It asks two questions in turn, so that its agent is nearly always waiting for the daemon's answer to one.
OUTLIVER = """
import os, sys
accepted = 0
for _ in range(100):
    reading, writing = os.pipe()
    if not (reader := os.fork()):
        os.dup2(reading, 0)
        os.execl(sys.argv[1], "vsh", "-c", sys.argv[2])
    os.close(reading)
    os.write(writing, b"early\\n")
    while not (os.waitpid(reader, os.WNOHANG)[0] or os.waitpid(-1, os.WNOHANG)[0]): pass
    try: accepted += os.write(writing, b".")
    except BrokenPipeError: os.close(writing)
print(accepted)
"""


class Pumps(ProgramTest):
    nodes = 4

    def setUp(self):
        for name in ("enough", "next", "finished"):
            (self.cluster.files / name).unlink(missing_ok=True)

    def output_of(self, script):
        """Its stdout and stderr are one pipe."""
        return subprocess.run([VP, "run", "--place", "here", "-c", script], cwd=self.cluster.files, timeout=240,
                              env=self.cluster.environment(1), stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
                              stderr=subprocess.STDOUT, text=True).stdout

    def test_a_threads_writes_are_not_trapped(self):
        self.write("waits.py", WAITS)
        script = f"migrate 2; for turn in 1 2 3; do {PYTHON} waits.py; done"  # A home that is slow to answer brings traps.
        terminal = self.terminal(VP, "run", "-c", script)
        for output in (terminal.rest(), self.output_of(script)):
            self.assertEqual(output.count("."), 3 * 2000)
            self.assertLess(min(map(int, re.findall(r"<(\d+)>", output))), 200)

    def test_a_real_shells_redirection_leaves_no_trap_behind(self):
        self.write("waits.py", WAITS)
        script = f"bash -c 'echo first >&2; {PYTHON} waits.py | cat; echo second >&2'"
        output = self.output_of(f"exec 2>errors; (migrate 2; {script}); cat errors")
        self.assertRegex(output, r"\A\.{2000}<1?\d?\d>\nfirst\nsecond\n\Z")

    def test_output_comes_before_what_it_caused(self):
        chatter = f"{self.program('chatter')} 0"
        for script in (
            f"(migrate 2; exec {chatter} exit); echo after",
            f"bash -c '{chatter} exit; echo after'",
            f"trap 'echo after' USR1; (migrate 2; exec {chatter} kill $$) & wait; wait",
            f"(migrate 2; {chatter} poke 3>&1 >&4 | (migrate 3; read x; echo after)) 4>&1",
            f"(migrate 2; bash -c '{chatter} poke 3>&1 >&4 | (read x; echo after)') 4>&1",
            f"{{ (migrate 2; exec {chatter} exit 2>&1); echo after; }} | cat",
        ):
            with self.subTest(script):
                *rounds, rest = self.output_of(f"for round in 1 2 3 4; do {script}; done").split("after\n")
                self.assertEqual((len(rounds), rest), (4, ""))
                for lines in map(str.splitlines, rounds):
                    self.assertEqual([(n, line) for n, line in enumerate(lines, 1) if line != str(n)][:3], [])

    def test_a_busy_readers_input_is_borrowed(self):
        self.write("counted.py", COUNTED)
        self.write("borrower.py", BORROWER)
        reader = f"read line; migrate 2; exec timeout 30 {PYTHON} borrower.py"
        self.assertEqual(self.output_of(f"{PYTHON} counted.py 2>/dev/null | {{ {reader}; }}"), "lent\n")

    def test_input_that_is_read_byte_by_byte_is_borrowed_however_slowly(self):
        self.write("nibbler.py", NIBBLER)
        readers = f"head -c 1; migrate 2; {PYTHON} nibbler.py; migrate 3; cat"
        output = self.output_of(f"bash -c 'seq 20000; : >finished' | {{ {readers}; }} | cksum")
        self.assertEqual(output, subprocess.check_output("seq 20000 | cksum", shell=True, text=True))

    def test_what_a_reader_leaves_is_there_for_the_next(self):
        counting = self.program("counting")
        turns = "".join(f"migrate {node}; {counting} gulp || exit; {counting} taste || exit; " for node in (2, 3, 3, 4, 2))
        script = f"{counting} write 8000 2>/dev/null | {{ {counting} taste; {turns} migrate 1; : >enough; {counting} read; }}"
        self.assertEqual(self.output_of(script), "ok\n")

    def test_nothing_is_lost_as_the_stages_move_and_stop(self):
        counting, chance = self.program("counting"), random.Random(2)
        client = self.job(f"exec 3>&1; (migrate 2; exec {counting} write 4096 2>&3) | (migrate 3; exec cat) | (migrate 4; exec {counting} read)",
                          "--place", "here", node=1)
        client.line()
        for turn in range(30):
            stage = chance.choice([row["pid"] for row in self.cluster.ask("ps", "--job", client.job)])
            self.cluster.vp("migrate", stage, chance.randint(1, 4))
            if turn % 10 == 0:
                self.cluster.must("kill", "-s", "STOP", "--job", client.job)
                self.cluster.must("kill", "-s", "CONT", "--job", client.job)
        self.write("enough", "")
        self.assertEndsWell(client)

    def test_writes_from_two_nodes_stay_whole(self):
        self.write("records.py", RECORDS)
        self.write("tally.py", TALLY)
        writers = "".join(f"(migrate {node}; exec {PYTHON} records.py {letter}) & " for node, letter in ((2, "a"), (2, "b"), (3, "c")))
        self.assertEqual(self.output_of(f"{{ {writers} wait; }} | {PYTHON} tally.py"), "[(b'a', 5000), (b'b', 5000), (b'c', 5000)]\n")

    def test_a_writer_gets_sigpipe(self):
        script = "{ (migrate 2; exec yes); echo $? >&2; } | head -c 20M >/dev/null"
        self.assertEqual(self.output_of(script), f"{128 + signal.SIGPIPE}\n")

    def test_no_write_succeeds_after_a_busy_wait_has_given_the_last_reader(self):
        self.write("outliver.py", OUTLIVER)
        script = f'for reader in "read x" "migrate 2; read x" "exec sed -n q"; do {PYTHON} outliver.py {VSH} "$reader" & done; wait'
        self.assertEqual(self.output_of(script), "0\n" * 3)

    def test_a_writer_that_a_reader_holds_up_can_be_moved_and_killed(self):
        client = self.job("exec 2>&1; { (migrate 2; echo $VPID >&2; exec head -c 200M /dev/zero) && : >finished; } |"
                          "{ head -c 5M >/dev/null; echo taken; exec sleep 600; }", "--place", "here", node=1)
        writer = int(client.line())
        self.assertEqual(client.line(), "taken")
        self.cluster.must("migrate", writer, 3)
        self.cluster.must("kill", "-s", "KILL", writer)
        eventually(lambda: self.cluster.process(writer) is None, "its parent to collect it")
        self.assertFalse((self.cluster.files / "finished").exists())

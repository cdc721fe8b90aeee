"""A node's programs do nothing once it may have been declared dead."""
import os
import signal
import time
from pathlib import Path

from program_test import PYTHON, ProgramTest, eventually

# Every thread of two processes keeps writing to a file, through calls that the daemon never sees.
WRITER = """
import mmap, os, threading, time
def count(counters, index):
    while True:
        counters[index] = (counters[index] + 1) % 256
        time.sleep(0.02)
counters = mmap.mmap(os.open("counters", os.O_RDWR), 0)
first = 40 if os.fork() else 0
for index in range(first, first + 40):
    threading.Thread(target=count, args=(counters, index)).start()
os.write(1, f"real {os.path.realpath('/proc/self/ns').split('/')[-2]}\\n".encode())
"""


def is_alive(real_pid):
    try:
        with open(f"/proc/{real_pid}/stat") as stat:
            return stat.read().rpartition(")")[2].split()[0] != "Z"
    except (FileNotFoundError, ProcessLookupError):
        return False


def parent_of(real_pid):
    with open(f"/proc/{real_pid}/stat") as stat:
        return int(stat.read().rpartition(")")[2].split()[1])


def ancestor_named(name, real_pid):
    while Path(f"/proc/{real_pid}/comm").read_text() != name + "\n":
        real_pid = parent_of(real_pid)
    return real_pid


class Fencing(ProgramTest):
    nodes = 5

    def start_writers(self, node):
        self.cluster.await_all_up()
        self.counters = self.write("counters", "\0" * 80)
        self.write("writer.py", WRITER)
        client = self.job(f"(migrate {node}; exec {PYTHON} writer.py) & wait $!; echo $WAIT_REASON", "--place", "here", node=1)
        real_pids = [int(client.expect(r"real (\d+)\n")[1]) for _ in range(2)]
        eventually(lambda: all(self.counters.read_bytes()), "every thread to write")
        return client, real_pids

    def is_writing(self):
        before = self.counters.read_bytes()
        time.sleep(0.2)
        return [a != b for a, b in zip(before, self.counters.read_bytes())]

    def test_no_program_sees_a_call_fail_while_its_daemon_dies(self):
        self.cluster.await_all_up()
        readers = f"for i in $(seq 40); do {self.program('endless_read')} & done"
        client = self.job(f"(migrate 2; {readers}; wait) & wait $!; echo $WAIT_REASON", "--place", "here", node=1)
        client.expect(r"(\d+\n){40}")
        self.cluster.admin("pause", 2)  # So that each is waiting for an answer.
        self.cluster.admin("kill", 2)
        self.addCleanup(self.cluster.admin, "restart", 2)
        client.expect("killed by node failure")
        self.assertFalse((self.cluster.files / "failed").exists())

    def test_programs_die_with_their_daemon(self):
        client, real_pids = self.start_writers(4)
        self.cluster.admin("kill", 4)
        self.addCleanup(self.cluster.admin, "restart", 4)
        client.expect("killed by node failure")
        self.assertFalse(any(map(is_alive, real_pids)))

    def test_no_program_outlives_the_spawner_that_fences_it(self):
        client, real_pids = self.start_writers(3)
        os.kill(ancestor_named("vpd-spawner", real_pids[0]), signal.SIGKILL)
        client.expect("killed by signal KILL")
        self.assertFalse(any(self.is_writing()))
        eventually(lambda: not any(map(is_alive, real_pids)), "the programs to be gone")

    def test_programs_outlive_their_zygote_and_stay_fenced(self):
        client, real_pids = self.start_writers(3)
        spawner = ancestor_named("vpd-spawner", real_pids[0])
        zygote = ancestor_named("vpd-helper", real_pids[0])
        os.kill(zygote, signal.SIGKILL)
        eventually(lambda: not is_alive(zygote), "the zygote to be gone")
        eventually(lambda: all(self.is_writing()), "every thread to write")
        os.kill(spawner, signal.SIGKILL)
        client.expect("killed by signal KILL")
        eventually(lambda: not any(map(is_alive, real_pids)), "the programs to be gone")

    def test_every_thread_freezes_before_the_verdict_though_the_daemon_is_stopped(self):
        client, real_pids = self.start_writers(5)
        eventually(lambda: all(self.is_writing()), "every thread to write")
        self.cluster.admin("pause", 5)
        try:
            client.expect("killed by node failure")
            at_verdict = self.counters.read_bytes()
            time.sleep(0.5)
            self.assertEqual(self.counters.read_bytes(), at_verdict)
        finally:
            self.cluster.admin("resume", 5)
        eventually(lambda: not any(map(is_alive, real_pids)), "the node to learn of its death")
        self.assertEqual(self.counters.read_bytes(), at_verdict)

    def test_a_stall_of_the_whole_cluster_only_pauses_programs(self):
        _, real_pids = self.start_writers(5)
        everyone = range(1, self.nodes + 1)

        self.cluster.admin("pause", *everyone)
        try:
            eventually(lambda: not any(self.is_writing()), "the lease to lapse")
        finally:
            self.cluster.admin("resume", *everyone)
        eventually(lambda: all(self.is_writing()), "every thread to go on")
        self.assertTrue(all(map(is_alive, real_pids)))

    def test_programs_run_below_the_daemons_priority(self):
        self.assertGreaterEqual(int(self.cluster.must("run", "nice")), max(10, os.nice(0)))

"""Room on separate machines: tied processes that wait, machines that run short of memory, and cores as a weight."""
import os
import unittest
from pathlib import Path

from harness import ClusterTest, eventually
from rig import RigTest

PYTHON = "/usr/bin/python3"
HOG = f"{PYTHON} -uc 'import time; kept = b\"x\" * (48 << 20); print(\"full\"); time.sleep(1000)'"


class FarmTest(RigTest):
    machines, plan_options = 3, ("--cores", "1", "--memory", "1G", "--tag", "2=gpu")

    def setUp(self):
        super().setUp()
        eventually(lambda: not any(row["cores_held"] != 0 for row in self.rig.ask("nodes")), "room to come free")

    def queued(self, job):
        return [row for row in self.rig.ask("ps", "--job", job) if row["state"] == "queued"]


class Ties(FarmTest):
    def test_a_tied_process_waits_for_its_own_machine_and_others_pass_it(self):
        holder = self.job("need -t gpu sh -c 'echo held; read go'")
        holder.expect("held")
        clients = []
        for shell in ("vsh", "bash"):
            client = self.job(f"""{shell} -c 'echo mine >/dev/shm/{shell}; need cat /dev/shm/{shell}'""", node=2)
            clients.append(client)
            eventually(lambda: [row for row in self.queued(client.job) if "on its own machine" in row["why"]], "it to wait")
        self.assertRan(self.rig.vp("run", "-c", "need true", node=2), 0)
        holder.send("\n")
        self.assertEqual([client.finish() for client in clients], [(0, "mine\n")] * 2)

    def test_what_its_own_machine_could_not_meet_fails(self):
        done = self.rig.vp("run", "-c", "echo >/dev/shm/input; need -t gpu cat /dev/shm/input", node=1)
        self.assertRan(done, 1, "", "it is tied to machine")

    def test_what_a_need_leaves_on_its_machine_is_brought_to_its_parent(self):
        self.assertRan(self.rig.vp("run", "-c", 'd=$(need -t gpu mktemp -d); test -d "$d"', node=1), 0)

    def test_a_drain_names_a_tied_process_that_waits(self):
        holder = self.job("need -t gpu sh -c 'echo held; read go'", node=1)
        holder.expect("held")
        client = self.job("echo >/dev/shm/kept; need cat /dev/shm/kept", node=2)
        waiter, = eventually(lambda: [row for row in self.queued(client.job) if "machine" in row["why"]], "it to wait")
        self.addCleanup(self.rig.must, "undrain", 2)
        drain = self.rig.vp("drain", 2)
        self.assertEqual(drain.returncode, 1)
        self.assertIn(str(waiter["pid"]), drain.stdout + drain.stderr)
        self.rig.must("undrain", 2)
        holder.send("\n")
        self.assertEqual(client.finish(), (0, "\n"))


class Shortage(FarmTest):
    """A machine's /proc/meminfo is covered with a file, since the rig's machines share the host's memory."""

    def leave_available(self, machine, mib):
        path = self.rig.plain / f"meminfo-{machine}"
        is_new = not path.exists()
        with open(path, "w" if is_new else "r+") as file:
            file.write(f"MemTotal: {16 << 20} kB\nMemAvailable: {mib << 10:12} kB\nSwapFree: 0 kB\n")
        if is_new:
            self.rig.spaces[machine].sh(f"mount --bind {path} /proc/meminfo")
            self.addCleanup(self.rig.spaces[machine].sh, f"umount -l /proc/meminfo; rm {path}")
        self.addCleanup(self.await_relief, machine)

    def await_relief(self, machine):
        with open(self.rig.plain / f"meminfo-{machine}", "r+") as file:
            file.write(f"MemTotal: {16 << 20} kB\nMemAvailable: {8 << 20:12} kB\n")
        eventually(lambda: not self.rig.ask("nodes")[machine - 1]["why"], "the shortage to end")

    def start_hog(self, prefix, *options, **how):
        client = self.job(f'{prefix} {HOG} & wait $!; echo "$? $WAIT_REASON"', *options, **how)
        client.expect("full\n")
        program, = (row for row in self.rig.ask("ps", "--job", client.job) if row["command"].startswith(PYTHON))
        return client, program

    def test_a_frame_leaves_a_machine_that_is_short_and_none_comes(self):
        client, frame = self.start_hog("need")
        self.leave_available(frame["node"], 600)
        eventually(lambda: self.rig.process(frame["pid"])["node"] != frame["node"], "the frame to leave")
        self.assertIn("short of memory", self.rig.ask("nodes")[frame["node"] - 1]["why"])
        more = self.job("for i in 1 2; do need sh -c 'echo began; exec sleep 1000' & done; wait")
        more.expect("began\n")
        eventually(lambda: len(self.queued(more.job)) == 1, "the other to wait")
        self.assertEqual(self.rig.ask("nodes")[frame["node"] - 1]["cores_held"], 0)
        self.await_relief(frame["node"])
        more.expect("began\n")
        self.assertEqual(self.rig.job(client.job)["failed"], 0)

    def test_work_that_asked_for_nothing_is_ended_before_a_frame_is(self):
        client, frame = self.start_hog("need -t gpu")
        idler, _ = self.start_hog("exec 3>/dev/shm/log;", node=2)
        self.leave_available(2, 100)
        self.assertEqual(idler.line(), "137 killed for memory")
        self.assertEqual(self.rig.process(frame["pid"])["state"], "sleeping")


def may_leave_idle_class():
    return os.system("chrt -i 0 chrt -o 0 true 2>/dev/null") == 0


@unittest.skipUnless(may_leave_idle_class(), "it takes CAP_SYS_NICE to make a program yield for a while")
class Weights(ClusterTest):
    nodes, up_options = 1, ("--cores", "2")

    def spinner(self, prefix):
        """A program that spins, and its real PID."""
        mark = f"spinner-{os.getpid()}-{self.id()}-{len(prefix)}"
        client = self.job(f"{prefix} {PYTHON} -uc 'print(\"spinning\")\nwhile True: pass' {mark}")
        client.expect("spinning")
        for path in Path("/proc").glob("[0-9]*/cmdline"):
            try:
                words = path.read_bytes().split(b"\0")
            except OSError:
                continue
            if words[0] == PYTHON.encode() and mark.encode() in words:
                return client, int(path.parent.name)
        raise AssertionError("the program is not in /proc")

    def test_work_that_asked_for_nothing_yields_while_a_need_wants_a_processor(self):
        _, idler = self.spinner("")
        frame, framer = self.spinner("need")
        eventually(lambda: os.sched_getscheduler(idler) == os.SCHED_IDLE, "it to yield")
        self.assertEqual(os.sched_getscheduler(framer), os.SCHED_OTHER)
        self.cluster.must("kill", "-s", "STOP", "--job", frame.job)
        eventually(lambda: os.sched_getscheduler(idler) == os.SCHED_OTHER, "it to stop yielding")


if __name__ == "__main__":
    unittest.main()

"""One user's scripts and clients meet that user's limits, and another user goes on as before."""

import contextlib
import os
import raw_client
import resource
import select
import struct
from harness import PATIENCE, ClusterTest, eventually, needs_root

ALICE, BOB = 61001, 61002
LIMITED = 3


def grow(seed, size):
    return f"x='{seed}'; while [ ${{#x}} -lt {size} ]; do x=$x$x; done; "


@needs_root
class Neighbours(ClusterTest):
    nodes = 3

    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        _, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard, hard))
        config = raw_client.config_of(cls.cluster, LIMITED)
        config.write_text("user_memory_mib = 256\nuser_connections = 50\n" + config.read_text())
        cls.cluster.admin("restart", LIMITED)
        cls.cluster.await_all_up()

    def setUp(self):
        # `--place here` keeps the balancer from moving it off the node that is attacked.
        self.bystander = self.job(f"migrate {LIMITED}; echo there; read line; whereami", "--place", "here", user=BOB, node=1)
        self.bystander.expect("there\n")

    def attack(self, script):
        return self.job(f"exec 2>&1; migrate {LIMITED}; {script}", "--place", "here", user=ALICE, node=1)

    def connect(self, **how):
        line = raw_client.connect(self.cluster, LIMITED, ALICE, **how)
        line.settimeout(PATIENCE)
        self.addCleanup(line.close)
        return line

    def assertUnharmed(self):
        script = "i=0; while [ $i -lt 20000 ]; do i=$((i + 1)); done; : & wait $! && echo served"
        self.assertEqual(self.cluster.must("run", "--place", "here", "-c", script, user=BOB, node=LIMITED), "served\n")
        self.assertIn(self.bystander.job, [row["pid"] for row in self.cluster.ask("ps", user=BOB)])
        self.bystander.send("\n")
        self.assertEqual(self.bystander.finish(), (0, f"{LIMITED}\n"))

    def assertKillable(self, client):
        self.cluster.must("kill", "-s", "KILL", "--job", client.job, user=ALICE, node=LIMITED)
        self.assertEqual(client.finish()[0], 137)

    def test_loops_of_costly_instructions(self):
        loops = [self.attack('x=$(printf %16000s) p=$(printf %4000s); echo ready; while :; do case $x in *"$p"b*) esac; done'),
                 self.attack(grow("a ", 4_000_000) + "echo ready; while :; do set -- $x; done")]
        for loop in loops:
            loop.expect("ready")
        self.assertUnharmed()
        for loop in loops:
            self.assertKillable(loop)

    def test_shells_that_fill_memory(self):
        hog = self.attack("for i in $(seq 20); do { " + grow("a", 30_000_000) + "sleep 1000; :; } & done; read line")
        hog.expect("Out of space: your jobs hold all the memory that one user may have")
        self.assertUnharmed()
        self.assertKillable(hog)

    def test_a_fork_bomb(self):
        bomb = self.attack("(while :; do sleep 1000 & done) & wait $!; read line")
        bomb.expect("Cannot fork: your jobs hold all the memory")
        self.assertUnharmed()
        self.cluster.must("kill", "-s", "KILL", "--job", bomb.job, user=ALICE, node=LIMITED)

    def test_a_storm_of_group_signals(self):
        storm = self.attack("trap '' USR1; for i in $(seq 20000); do { sleep 1; while :; do kill -USR1 0; done; } & done;"
                            "sleep 2; echo ready; read line")
        storm.expect("ready")
        self.assertUnharmed()
        self.assertKillable(storm)

    def test_jobs_that_would_fill_the_store(self):
        def start():
            return self.cluster.vp("run", "--detach", "--retry", 1, "--output", "/dev/null", "-c", "sleep 1000",
                                   user=ALICE, env={name: os.urandom(50_000).hex() for name in ("BULK", "MORE")})
        jobs = []
        while (done := start()).returncode == 0:
            jobs.append(int(done.stdout))
            self.assertLess(len(jobs), 2000)
        self.assertRan(done, 1, "", "all the room in the cluster's records")
        self.assertGreater(len(jobs), 100)
        self.assertUnharmed()
        self.cluster.must("kill", "-s", "KILL", "--", *(-job for job in jobs), user=ALICE)
        eventually(lambda: self.cluster.vp("run", "-c", ":", user=ALICE).returncode == 0, "the user to have room again")

    def test_only_the_operator_reads_the_flight_recorders(self):
        self.assertRan(self.cluster.vp("trace", "--output", "trace.json", user=ALICE), 1, "", "only root")

    def test_too_many_connections(self):
        for _ in range(60):
            self.connect().recv(1)
        with self.connect().makefile("rb") as answers:
            self.assertIn(b"one user may have 50", answers.read())
        self.assertUnharmed()

    def test_connections_that_never_greet(self):
        slow = raw_client.connect(self.cluster, LIMITED, BOB, greet=False)
        self.addCleanup(slow.close)
        slow.settimeout(PATIENCE)
        mute = [self.connect(greet=False) for _ in range(2200)]
        self.assertEqual(mute[0].recv(1), b"")
        for line in mute[-400:]:
            with contextlib.suppress(ConnectionError):
                line.sendall(struct.pack("<I", 399_000) + bytes(390_000))
        with contextlib.suppress(ConnectionError):
            self.assertEqual(mute[-400].recv(1), b"")
        slow.sendall(raw_client.GREETING)
        self.assertNotEqual(slow.recv(1), b"")
        self.assertUnharmed()

    def test_requests_that_never_end(self):
        lines = [self.connect() for _ in range(20)]
        for line in lines:
            with contextlib.suppress(ConnectionError):
                line.sendall(struct.pack("<I", 8_000_000) + bytes(7_000_000))
        heard = b""

        def is_told():
            nonlocal heard
            for line in select.select(lines, [], [], 0)[0]:
                with contextlib.suppress(ConnectionError):
                    heard += line.recv(1 << 16)
            return b"your clients hold more than 64 MiB" in heard
        eventually(is_told, "a client to be cut off")
        self.assertUnharmed()


class Placement(ClusterTest):
    nodes = 2

    def test_children_are_not_placed_where_their_user_has_no_room(self):
        def placed_on_2():
            script = "for i in $(seq 60); do whereami & wait; done"
            return self.cluster.must("run", "--place", "random", "-c", script, node=1).split().count("2")
        config = raw_client.config_of(self.cluster, 2)
        config.write_text("user_memory_mib = 16\n" + config.read_text())
        self.cluster.admin("restart", 2)
        self.cluster.await_all_up()
        self.cluster.must("balance", "off")
        # 16 MiB hold 8,192 processes at most.
        filler = self.job("for batch in $(seq 200); do for i in $(seq 200); do sleep 1000 & done; kill -0 0; echo $batch; done; wait",
                          "--place", "random", node=1)
        for batch in range(1, 201):
            self.assertEqual(filler.line(), str(batch))
        self.assertEqual(placed_on_2(), 0)
        self.cluster.must("kill", "-s", "KILL", "--job", filler.job, node=1)
        eventually(placed_on_2, "children to be placed there again")

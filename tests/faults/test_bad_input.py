"""Bad input of every kind, sent to a local test cluster while another user's job has a process on each node."""
import contextlib
import os
import re
import select
import signal
import socket
import struct
import sys
import threading
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "e2e"))
from faults import PROMISED
from harness import PATIENCE, ClusterTest, eventually, needs_root
from raw_client import PROTOCOL_VERSION

BYSTANDER, INTRUDER = (61001, 61002) if os.getuid() == 0 else (None, None)
TARGET = 2
REPLY, FAILURE = 1, 2
# Each line of input goes through a process on every node in turn.
RELAY_RACE = """pass_on() { migrate $1; while read -r word; do echo "$word"; done; }
pass_on 1 | pass_on 2 | pass_on 3 | pass_on 4"""


def encode(*fields):
    """Numbers as varints, and bytes after their length: see docs/internals/client-protocol.md."""
    out = bytearray()
    for field in fields:
        number = field if isinstance(field, int) else len(field)
        while number >= 0x80:
            out.append(number & 0x7f | 0x80)
            number >>= 7
        out.append(number)
        out += b"" if isinstance(field, int) else field
    return bytes(out)


def frame(body):
    return struct.pack("<I", len(body)) + body


def next_frame(door):
    """None once the node has closed the connection."""
    with contextlib.suppress(ConnectionError):
        if header := door.recv(4, socket.MSG_WAITALL):
            return door.recv(struct.unpack("<I", header)[0], socket.MSG_WAITALL)
    return None


@contextlib.contextmanager
def acting_as(user):
    os.seteuid(user or os.geteuid())
    try:
        yield
    finally:
        os.seteuid(os.getuid())


class BadInput(ClusterTest):
    nodes = 5

    def setUp(self):
        self.cluster.await_all_up()
        self.daemons = self.pids()
        self.version = next(version for version in range(PROTOCOL_VERSION, 0, -1) if self.answers_ping(version))
        self.bystander = self.job(RELAY_RACE, "--place", "here", node=1, user=BYSTANDER)
        self.assert_others_carry_on()

    def tearDown(self):
        self.assert_others_carry_on()
        self.bystander.process.stdin.close()
        self.assertEqual(self.bystander.finish(), (0, ""))
        self.assertEqual(self.pids(), self.daemons)

    def pids(self):
        return {row["node"]: row["pid"] for row in self.cluster.ask("cluster", "status") if row["node"] in (1, 2, 3, 4)}

    def assert_others_carry_on(self):
        self.bystander.send("baton\n")
        self.assertEqual(self.bystander.line(), "baton")
        self.assertRan(self.cluster.vp("run", "-c", "echo fine", node=TARGET, user=BYSTANDER), 0, "fine\n")

    def address(self, node):
        host, port = (self.cluster.folder / f"nodes/{node}").read_text().strip().split(":")
        self.assertRegex(host, r"^127\.")
        return host, int(port)

    def connect(self, family=socket.AF_UNIX, user=INTRUDER):
        door = socket.socket(family)
        self.addCleanup(door.close)
        host, port = self.address(TARGET)
        with acting_as(user):
            door.connect(f"\0vproc/{host}:{port}" if family == socket.AF_UNIX else (host, port))
        for option in (socket.SO_RCVTIMEO, socket.SO_SNDTIMEO):
            door.setsockopt(socket.SOL_SOCKET, option, struct.pack("ll", PATIENCE, 0))
        return door

    def greet(self, *caller, user=INTRUDER):
        """A connection that has been welcomed, in whichever version the node speaks; or None."""
        for version in range(1, PROTOCOL_VERSION + 1):
            door = self.connect(user=user)
            door.sendall(frame(encode(version, *(caller or (0, 0, 0)))))
            if (next_frame(door) or b"\0")[0] == 1:
                return door
        return None

    def answers_ping(self, version):
        with self.greet() as door:
            door.sendall(frame(encode(version, 1, b"ping", b"")))
            return next_frame(door)[:2] == encode(1, REPLY)

    def request(self, call, name, body=b""):
        return frame(encode(self.version, call, name, body))

    def assert_closed(self, door):
        """With no word but why: even a refusal of the call would show that it had been taken for whole."""
        while (answer := next_frame(door)) is not None:
            self.assertEqual(answer[:2], encode(0, FAILURE))

    def memory(self):
        status = Path(f"/proc/{self.daemons[TARGET]}/status").read_text()
        return int(status.split("RssAnon:")[1].split()[0]) << 10

    def test_oversized_frames_close_only_their_connection(self):
        for door in (self.connect(), self.greet()):
            door.sendall(struct.pack("<I", 0xffffffff) + b"x" * 1000)
            self.assert_closed(door)
        door = self.greet()
        with contextlib.suppress(ConnectionError):
            door.sendall(self.request(1, b"ping", b"x" * (9 << 20)))
        self.assertNotEqual((next_frame(door) or b"\0\0")[1], REPLY)

    def test_a_request_cut_short_at_any_byte_does_nothing(self):
        wish = encode(TARGET, 1, 0, 0)
        with self.greet(user=None) as door:
            door.sendall(self.request(1, b"drain", wish + encode(0)))  # Without a turn, it only asks for one.
            turn = re.match(rb"(?s)\x01\x01.((?:[\x80-\xff]*[\x00-\x7f]){2})", next_frame(door))[1]
        whole = encode(self.version, 1, b"drain", wish + encode(1) + turn)
        for length in range(len(whole)):
            for data in (frame(whole)[:4 + length], frame(whole[:length])):
                with self.greet(user=None) as door:
                    door.sendall(data)
                    door.shutdown(socket.SHUT_WR)
                    self.assert_closed(door)
        for name in b"run attach detach interrupt explain stops wait jobs nodes ps resolve kill migrate streams drain balance census".split():
            for body in (b"", b"\xff" * 40, b"\1" * 3):
                with self.greet() as door:
                    door.sendall(self.request(1, name, body) + self.request(1, name, body))
        self.assertEqual({row["state"] for row in self.cluster.ask("nodes")}, {"up"})
        with self.greet(user=None) as door:
            door.sendall(frame(whole))
            eventually(lambda: [row["node"] for row in self.cluster.ask("nodes") if row["state"] != "up"] == [TARGET],
                       "the whole request to close the node")
        self.cluster.must("undrain", TARGET)

    def test_slow_callers_hold_nobody_up(self):
        idle = [self.connect(family) for family in (socket.AF_UNIX, socket.AF_INET) for _ in range(200)]
        for door in idle:
            with contextlib.suppress(ConnectionError):
                door.sendall(b"\x16")
        door = self.greet()
        for byte in self.request(7, b"ping"):
            self.assert_others_carry_on()
            door.sendall(bytes([byte]))
        self.assertEqual(next_frame(door)[:2], encode(7, REPLY))

    def test_a_client_that_stops_reading_costs_bounded_memory(self):
        before, door = self.memory(), self.greet()
        door.setblocking(False)
        batch, unsent, sent = b"".join(self.request(call, b"ping") for call in range(1, 5000)), b"", 0
        while sent < 400 << 20 and select.select([], [door], [], 2)[1]:
            unsent = unsent or batch
            try:
                count = door.send(unsent)
            except ConnectionError:
                break
            unsent, sent = unsent[count:], sent + count
        self.assertLess(sent, 400 << 20)
        self.assertLess(self.memory() - before, 200 << 20)
        self.assert_others_carry_on()

    def test_replayed_heartbeats_neither_kill_the_living_nor_delay_a_verdict(self):
        # A dead coordinator's address is the one place where heartbeats can be overheard without privilege.
        roles = {row["node"]: row["role"] for row in self.cluster.ask("nodes")}
        self.assertEqual(roles[5], "coordinator")
        watcher = self.job('{ migrate 5; echo up; sleep 1000; } & wait $!; echo "$WAIT_REASON"', "--place", "here", node=1)
        watcher.expect("up\n")
        addresses = {node: self.address(node) for node in roles}
        self.addCleanup(self.cluster.admin, "restart", 5)
        self.cluster.admin("kill", 5)
        crashed, overheard = time.monotonic(), []
        with socket.socket(type=socket.SOCK_DGRAM) as door:
            eventually(lambda: self.bound(door, addresses[5]), "the dead node's address")
            while not select.select([watcher.fd], [], [], 0)[0] and time.monotonic() < crashed + PATIENCE:
                if select.select([door], [], [], 0.05)[0]:
                    overheard.append(door.recv(1 << 16))
                for datagram in overheard[:20]:
                    for node in (1, 2, 3, 4):
                        door.sendto(datagram, addresses[node])
        self.assertTrue(overheard)
        self.assertEqual(watcher.line(), "killed by node failure")
        self.assertLess(time.monotonic() - crashed, PROMISED)

    @staticmethod
    def bound(door, address):
        with contextlib.suppress(OSError):
            door.bind(address)
            return True
        return False

    @needs_root
    def test_a_caller_cannot_claim_to_be_root_or_a_node(self):
        expiry = 2 * (int(time.time()) + 1000)
        door = self.greet(0, 1, 0, 0, 0, expiry, 1, 0, 0)  # A client, with root's claims.
        door.sendall(self.request(1, b"drain", encode(TARGET, 1, 0, 0, 0)))
        self.assertRegex(next_frame(door), rb"(?s)\A\x01\x02.*only root")
        self.assertIsNone(self.greet(1, 1, TARGET, 0))  # Node 1.
        self.assertEqual({row["state"] for row in self.cluster.ask("nodes")}, {"up"})

    @needs_root
    def test_a_ticket_altered_to_name_another_user_opens_nothing(self):
        self.cluster.must("cluster", "ticket", "ticket", user=INTRUDER)
        ticket = self.cluster.files / "ticket"
        remote = {"user": INTRUDER, "env": {"VP_TICKET": str(ticket), "VP_CLUSTER": "/nonexistent"}}
        self.assertRan(self.cluster.vp("run", "id", "-u", **remote), 0, f"{INTRUDER}\n")
        genuine = ticket.read_bytes()
        forged = genuine.replace(encode(INTRUDER), encode(BYSTANDER)).replace(b"%d" % INTRUDER, b"%d" % BYSTANDER)
        self.assertNotEqual(forged, genuine)
        ticket.write_bytes(forged)
        self.assertNotEqual(self.cluster.vp("kill", "-s", "KILL", "--job", self.bystander.job, **remote).returncode, 0)

    def test_a_fork_bomb_is_held_to_its_limit_and_stops_at_ctrl_c(self):
        bomb = self.job("exec 2>/dev/null; f() { f & f & sleep 1000; }; f & sleep 1000", node=TARGET, user=INTRUDER)
        for _ in range(20):
            self.assert_others_carry_on()
            self.assertLess(sum(row["processes"] for row in self.cluster.ask("nodes")), 400000)
            time.sleep(0.25)
        bomb.signal(signal.SIGINT)
        self.assertEqual(bomb.status(), 130)
        self.assertEqual(self.cluster.ask("ps", "--job", bomb.job), [])

    def test_an_output_flood_whether_read_or_not(self):
        before = self.memory()
        flood = self.job("x=$(printf %060000d 0); for i in 1 2 3 4 5 6 7 8; do while :; do echo $x; done & done; yes",
                         node=TARGET, user=INTRUDER)
        reader = threading.Thread(target=lambda: [None for _ in iter(lambda: os.read(flood.fd, 1 << 20), b"")])
        for turn in range(20):
            if turn == 10:
                reader.start()
            self.assert_others_carry_on()
            self.assertLess(self.memory() - before, 200 << 20)
            time.sleep(0.1)
        flood.signal(signal.SIGINT)
        self.assertEqual(flood.status(), 130)
        reader.join()

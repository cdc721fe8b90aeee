"""Broken links, bad networks and strangers, on nodes that talk as separate machines would."""
import socket
import subprocess

from harness import VPD, ClusterTest, eventually


class Network(ClusterTest):
    nodes, up_options = 6, ("--transport", "tls")

    def tearDown(self):
        self.cluster.admin("heal")

    def assert_a_move_gets_round(self, *cut):
        self.cluster.admin("partition", 5, "--from", 6, *cut)
        script = "until migrate 6; do :; done; whereami"
        self.assertRan(self.cluster.vp("run", "-c", script, node=5), 0, "6\n")

    def test_a_broken_link_hangs_nothing(self):
        self.assert_a_move_gets_round()

    def test_a_one_way_link_hangs_nothing(self):
        self.assert_a_move_gets_round("--one-way")

    def test_a_slow_and_lossy_network_damages_no_output(self):
        self.cluster.admin("degrade", "1-6", "--delay", 5, "--loss", 5)
        script = """i=0
            while [ $i -lt 2000 ]; do echo $i; i=$((i + 1)); [ $((i % 500)) = 0 ] && migrate $((i / 500)); done; :"""
        self.assertRan(self.cluster.vp("run", "-c", script), 0, "".join(f"{i}\n" for i in range(2000)))

    def test_a_daemon_with_other_credentials_is_not_let_in(self):
        private = self.cluster.folder / "private"
        self.cluster.admin("credentials", "credentials")
        config = (private / "node-3.toml").read_text().replace("node = 3", "node = 9").replace('003"', '009"')
        path = self.write("stranger.toml", config.replace('".."', '"."'))
        # It is even given the way to etcd, and so learns where the coordinators are.
        stranger = self.enterContext(subprocess.Popen([VPD, "--config", path], cwd=private))
        self.addCleanup(stranger.kill)
        eventually(lambda: any("not signed" in log.read_text() for log in private.glob("logs/node-*")), "a warning")
        self.assertEqual([row["node"] for row in self.cluster.ask("nodes")], [1, 2, 3, 4, 5, 6])

    def test_noise_on_every_socket_harms_nothing(self):
        address = (self.cluster.folder / "nodes/1").read_text().strip()
        host, port = address.split(":")
        self.assertRegex(host, r"^127\.")
        doors = [(socket.AF_INET, socket.SOCK_STREAM, (host, int(port))),
                 (socket.AF_INET, socket.SOCK_DGRAM, (host, int(port))),
                 (socket.AF_UNIX, socket.SOCK_STREAM, f"\0vproc/{address}")]
        before = self.cluster.ask("cluster", "status")
        for family, kind, where in doors:
            for noise in (b"", b"\0" * 64, b"\xff" * 64, b"\3\0\0\0\1\1\1", b"GET / HTTP/1.0\r\n\r\n"):
                with socket.socket(family, kind) as door:
                    door.connect(where)
                    door.send(noise)
        self.assertRan(self.cluster.vp("run", "-c", "echo fine", node=1), 0, "fine\n")
        self.assertEqual(self.cluster.ask("cluster", "status"), before)

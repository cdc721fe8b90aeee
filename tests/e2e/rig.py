"""A farm of separate machines on one host, made of namespaces.

Each machine has its own network, host name, System V IPC, /tmp, /var/tmp, /dev/shm, /run and `disk`, and its nodes speak TLS to
the others through a switch. All share the folder `files`. With `nfs`, each sees that folder through a mount of its own,
which caches as NFS does and can stall (tests/rig/nfs_like.cc). The folder `plain` is shared too, and never stalls.
It has the farm's scratch folder, and so the /tmp that jobs see.
"""
import contextlib
import functools
import os
import select
import shutil
import signal
import subprocess
import tempfile
import unittest
from pathlib import Path

from harness import PATIENCE, VP, Cluster, ClusterTest, Terminal, eventually

HOME = Path("/srv")  # Of every rig's folder, since each machine hides the usual temporary places.
OWN_PLACES = ("/tmp", "/var/tmp", "/dev/shm", "/run")
NAMESPACES = ("--mount", "--net", "--ipc", "--uts")
NFS_LIKE = Path(VP).with_name("nfs-like")
NFS_OPTIONS = "lookupcache=none,actimeo=1"


@functools.cache
def obstacle(nfs=False):
    """Why this host cannot have a rig, or None."""
    trial = "mount -t tmpfs tmpfs /tmp && ip link add type veth && ip link add type bridge && nft list ruleset"
    if os.geteuid() != 0 or subprocess.run(["unshare", *NAMESPACES, "sh", "-c", trial], capture_output=True).returncode:
        return "separate machines need root, namespaces, iproute2 and nftables"
    if nfs:
        try:
            open("/dev/fuse", "r+b", buffering=0).close()
        except OSError:
            return "a shared folder with NFS's caching needs /dev/fuse"
    return None


def log_in():
    """Gives this process, and so the jobs that it submits, the environment of a login by ssh."""
    lines = (Path(__file__).resolve().parents[1] / "cases/lib/login.env").read_text().splitlines()
    os.environ.update(line.split("=", 1) for line in lines)


def address(machine):
    return f"198.18.0.{machine}"  # From the range for benchmarks. The switch leads nowhere else.


def real_user_of(pid):
    return int(Path(f"/proc/{pid}/status").read_text().partition("\nUid:")[2].split()[0])


def may_answer(mount):
    """After SIGSTOP. A thread that the kernel keeps, perhaps for a page of this very mount, will stop before it runs again."""
    states = set()
    for thread in Path(f"/proc/{mount}/task").iterdir():
        with contextlib.suppress(OSError):
            states.add((thread / "stat").read_text().rpartition(") ")[2][0])
    return not states <= {"T", "D", "Z"}


class Space:
    """A set of namespaces, kept in being by one sleeping process."""

    def __init__(self, setup, clock_offset=0):
        clocks = ["--time", "--monotonic", str(clock_offset), "--boottime", str(clock_offset)] if clock_offset else []
        self.holder = subprocess.Popen(["unshare", *NAMESPACES, *clocks, "sh", "-ec", f"{setup}; echo ready; read _"],
                                       stdin=subprocess.PIPE, stdout=subprocess.PIPE, cwd="/")
        assert self.holder.stdout.readline() == b"ready\n", f"cannot do: {setup}"
        self.network = os.readlink(f"/proc/{self.holder.pid}/ns/net")
        self.flags = [*NAMESPACES, *([f"--time=/proc/{self.holder.pid}/ns/time_for_children"] if clocks else [])]

    def enter(self, directory="/", user=None):
        """The words that make a command run here."""
        identity = [] if user is None else ["setpriv", f"--reuid={user}", f"--regid={user}", "--clear-groups"]
        return ["nsenter", "--target", str(self.holder.pid), *self.flags, f"--wdns={directory}", *identity]

    def sh(self, text):
        subprocess.run([*self.enter(), "sh", "-ec", text], check=True)

    def signal_all(self, number, user=None):
        """Signals all that runs here but the holder, or all of one user's. A process is pinned before it is judged, as PIDs are reused."""
        count = 0
        for pid in (int(name) for name in os.listdir("/proc") if name.isdigit() and int(name) != self.holder.pid):
            with contextlib.suppress(OSError), open(os.pidfd_open(pid), "rb", buffering=0) as process:
                if os.readlink(f"/proc/{pid}/ns/net") == self.network and user in (None, real_user_of(pid)):
                    signal.pidfd_send_signal(process.fileno(), number)
                    count += 1
        return count

    def destroy(self):
        self.signal_all(signal.SIGSTOP)  # So that nothing sees another die, and acts on it.
        for _ in range(100):
            if self.signal_all(signal.SIGKILL) == 0:
                break
            select.select([], [], [], 0.02)
        self.holder.communicate()


class Rig(Cluster):
    """Machine M runs `nodes_each` nodes, numbered on from those of M - 1. The first three also run etcd.

    The `workstations` are numbered after the machines. They have no node, and use the farm with root's ticket.
    `settings` is added to every node's configuration.
    Wherever a Cluster takes `node`, the command runs on that node's machine. `on(M)` gives the rig as seen from M.
    """

    def __init__(self, machines, *plan_options, nodes_each=1, workstations=0, nfs=False, own_clocks=False, settings=""):
        if reason := obstacle(nfs):
            raise unittest.SkipTest(reason)
        HOME.mkdir(exist_ok=True)
        self.root = Path(tempfile.mkdtemp(prefix="vp-", dir=HOME))
        self.root.chmod(0o755)
        self.files, self.plain, self.bin = self.root / "files", self.root / "plain", self.root / "bin"
        self.disk = self.root / "disk"
        self.machines, self.nodes_each, self.size = range(1, machines + 1), nodes_each, machines * nodes_each
        self.nfs, self.own_clocks, self.seat = nfs, own_clocks, 1
        self.spaces, self.mounts, self.drops = {}, {}, []
        self.switch = Space("ip link add name switch up type bridge")
        try:
            self._make_folders()
            options = [str(word).format(files=self.files, plain=self.plain, disk=self.disk) for word in plan_options]
            if "--scratch" not in options:
                options += ["--scratch", self.plain / "scratch"]
            subprocess.run([VP, "cluster", "plan", self.root / "farm", *map(address, self.machines), "--nodes-each",
                            str(nodes_each), "--refreshable", "fuse", "--ignore", "fuse", *options],
                           check=True, stdout=subprocess.DEVNULL, umask=0o022)
            for config in self.root.glob("farm/*/private/node-*.toml"):
                config.write_text(f"{settings}\n{config.read_text()}")
            self.power_on(*self.machines)
            self.await_all_up()
            for workstation in range(machines + 1, machines + workstations + 1):
                self._build(workstation)
                self.admin("ticket", self.root / f"ticket-{workstation}")
        except BaseException:
            self.down()
            raise

    def _make_folders(self):
        for folder in (self.files, self.plain, self.disk, self.plain / "scratch"):
            folder.mkdir()
            folder.chmod(0o1777)
        self.bin.mkdir()  # The build folder may be in /tmp, or closed to other users.
        for name in ("vp", "vpd", "vsh", *([NFS_LIKE.name] if self.nfs else [])):
            shutil.copy(Path(VP).with_name(name), self.bin)

    def _build(self, machine):
        mounts = "; ".join(f"mount -t tmpfs tmpfs {place}" for place in (*OWN_PLACES, self.disk))
        space = self.spaces[machine] = Space(f"{mounts}; chmod 755 /run; hostname render{machine}; ip link set lo up",
                                             1000 * (machine * 7 % 11 + 1) if self.own_clocks else 0)
        self.switch.sh(f"""ip link delete port{machine} 2>/dev/null || true
            ip link add port{machine} type veth peer name eth0 address 02:00:00:00:00:{machine:02x} netns {space.holder.pid}
            ip link set port{machine} master switch up""")
        space.sh(f"ip address add {address(machine)}/24 dev eth0; ip link set eth0 up")
        if self.nfs:
            mount = subprocess.Popen([*space.enter(), self.bin / NFS_LIKE.name, "-o", NFS_OPTIONS, self.files], stdout=subprocess.PIPE)
            with mount.stdout:
                assert mount.stdout.readline() == b"mounted\n", "cannot mount the shared folder"
            self.mounts[machine] = mount

    def down(self):
        for machine in list(self.spaces):
            self._destroy(machine)
        self.switch.destroy()
        shutil.rmtree(self.root)

    def _destroy(self, machine):
        self.spaces.pop(machine).destroy()
        if machine in self.mounts:
            self.mounts.pop(machine).wait()

    # Running commands

    def on(self, machine):
        view = object.__new__(type(self))
        view.__dict__ = {**self.__dict__, "seat": machine}
        return view

    def machine_of(self, node):
        return (node - 1) // self.nodes_each + 1

    @property
    def tmp(self):
        """What jobs see as /tmp."""
        return self.plain / "scratch/tmp"

    def folder_of(self, machine):
        return self.root / "farm" / address(machine)

    def _machine_for(self, node):
        return self.machine_of(node) if node and self.seat in self.machines else self.seat

    def environment(self, node=None, **more):
        machine = self._machine_for(node)
        inherited = {name: value for name, value in os.environ.items() if not name.startswith("VP_") and name != "TMPDIR"}
        return {**inherited, "PATH": f"{self.bin}:/usr/sbin:/usr/bin:/sbin:/bin", "VP_HISTORY": str(self.root / "history"),
                "VP_CLUSTER": str(self.folder_of(machine)), **({"VP_NODE": str(node)} if node else {}),
                **({} if machine in self.machines else {"VP_TICKET": str(self.root / f"ticket-{machine}")}), **more}

    def _command(self, words, node=None, user=None, directory=None):
        return [*self.spaces[self._machine_for(node)].enter(directory or self.files, user), *map(str, words)]

    def _options(self, words, node, user, env):
        """A job starts in `files`, or in the `PWD` of `env`. Other commands keep clear of it, as it may stall."""
        directory = (env or {}).get("PWD", self.files if words[0] in ("run", "shell") else self.plain)
        return {"args": self._command([self.bin / "vp", *words], node, user, directory),
                "env": self.environment(node, **{**(env or {}), "PWD": str(directory)})}

    def terminal(self, *command, node=None, **env):
        words = [self.bin / "vp" if word == VP else word for word in command]
        return Terminal(self._command(words, node), self.environment(node, TERM="xterm", **env), "/")

    def sh(self, text, user=None, **more):
        """Runs shell text under plain Linux, in `files` on this machine."""
        options = {"capture_output": True, "text": True, "timeout": 3 * PATIENCE, **more}
        return subprocess.run(self._command(["sh", "-c", text], user=user), env=self.environment(), **options)

    def spawn(self, *command, **env):
        """Starts a command under plain Linux, in `plain` on this machine."""
        return subprocess.Popen(self._command(command, directory=self.plain), env=self.environment(**env))

    def admin(self, verb, *words):
        """`vp cluster`, on the machine of the one node that it names, if it does."""
        node = next((word for word in words if isinstance(word, int)), None)
        return (self.on(self.machine_of(node)) if node else self).must("cluster", verb, *words)

    def plain_worker(self):
        """A node whose machine has no member of etcd, nor a coordinator if that can be had."""
        rows = self.ask("nodes")
        busy = {self.machine_of(row["node"]) for row in rows if row["role"] == "coordinator"}
        nodes = [row["node"] for row in rows if self.machine_of(row["node"]) > 3]
        return max(nodes, key=lambda node: (self.machine_of(node) not in busy, node))

    # Faults

    def drop(self, match):
        """The switch loses the packets that match, in nft's words. Machine M is on the interface portM."""
        self.drops.append(match)
        self._load_rules()

    def pass_again(self, match):
        self.drops.remove(match)
        self._load_rules()

    def unplug(self, machine):
        self.drop(f"iifname port{machine}")
        self.drop(f"oifname port{machine}")

    def plug_in(self, machine):
        self.pass_again(f"iifname port{machine}")
        self.pass_again(f"oifname port{machine}")

    def heal(self):
        self.drops.clear()
        self._load_rules()

    def _load_rules(self):
        rules = ["flush ruleset", "add table bridge faults",
                 "add chain bridge faults forward { type filter hook forward priority 0; }",
                 *(f"add rule bridge faults forward {match} drop" for match in self.drops)]
        subprocess.run([*self.switch.enter(), "nft", "-f", "-"], input="\n".join(rules) + "\n", text=True, check=True)

    def power_off(self, machine):
        """In silence. The machine's own places are lost, and so is what it had not flushed to the shared folder."""
        self.switch.sh(f"ip link set port{machine} nomaster")
        self._destroy(machine)

    def power_on(self, *machines):
        for machine in machines:
            self._build(machine)
        starts = [subprocess.Popen(**self.on(machine)._options(["cluster", "up"], None, None, None),
                                   stdout=subprocess.DEVNULL) for machine in machines]
        assert [start.wait(3 * PATIENCE) for start in starts] == [0] * len(starts), "a machine did not come up"

    def stall(self, *machines):
        """The file server stops answering these machines, or all of them. It needs `nfs`."""
        self._signal_mounts(machines, signal.SIGSTOP)

    def unstall(self, *machines):
        self._signal_mounts(machines, signal.SIGCONT)

    def _signal_mounts(self, machines, number):
        for machine, mount in list(self.mounts.items()):
            if machine in machines or not machines:
                mount.send_signal(number)
                if number == signal.SIGSTOP:
                    eventually(lambda: mount.poll() is not None or not may_answer(mount.pid), "the mount to stall")


class RigTest(ClusterTest):
    """One rig for all the tests of a class. In `plan_options`, {files}, {plain} and {disk} stand for those folders."""
    machines, plan_options, rig_options = 4, (), {}

    @classmethod
    def setUpClass(cls):
        cls.cluster = cls.rig = Rig(cls.machines, *cls.plan_options, **cls.rig_options)
        cls.addClassCleanup(cls.rig.down)

    def setUp(self):
        self.rig.await_all_up()
        self.addCleanup(self.rig.heal)
        self.addCleanup(self.rig.unstall)

    def power_off(self, machine):
        self.rig.power_off(machine)
        self.addCleanup(self.rig.power_on, machine)

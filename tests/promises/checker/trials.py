"""Faults that last until work which has no share in them has been served, or has waited so long that only the repair could serve it."""
import contextlib
import itertools
import os
import random
import re
import shutil
import signal
import socket
import threading
import time

from .clients import WAYS_TO_LOSE, ask_for_tag, canaries, finish_pictures, new_shot, output_of, submit
from .farm import ARTIST, CUT_PORT, ETCD, ETCD_PORT, KEPT_PORT, LICENCE_SERVER, OWNER, STRANGER
from .nemesis import Nemesis
from .record import Call, now
from .studio import Shot
from .tap import Tap
from .world import Job

SETTLING_SECONDS = 12  # By then the cluster has given its verdicts.
PATIENCE_SECONDS = 30
FIVE_VERDICTS_SECONDS = 21


class Trials(Nemesis):
    def plot_lone_pause(self, draw):
        return [(0, self.add_canaries, {})] * 4 + [(2, self.pause, {"aim": "any"})]

    def plot_new_secret(self, draw):
        return [(0, self.change_the_secret, {})] * (self.farm.rig == "machines")

    def plot_lasting_drain(self, draw):
        return [(0, self.keep_drained, {})]

    def plot_etcd_stalls_as_jobs_end(self, draw):
        return [(0, self.stall_etcd, {})]

    def plot_stalled_files(self, draw):
        return [(0, self.stall_files, {})]

    def plot_coordinator_without_etcd(self, draw):
        return [(0, self.part_coordinator_from_etcd, {})] * (self.farm.rig == "machines")

    def plot_one_coordinator_in_reach(self, draw):
        return [(0, self.hide_two_coordinators, {})] * (self.farm.rig == "machines")

    def plot_deaf_coordinator(self, draw):
        return [(0, self.deafen_coordinator, {})] * (self.farm.rig == "machines")

    def plot_clock_jumps(self, draw):
        return [(0, self.jump_clocks, {})]

    def plot_no_work(self, draw):
        return [(0, self.make_a_workstation, {})]

    def plot_replays(self, draw):
        return [(0, self.replay_heartbeats, {})] * (self.farm.rig == "machines")

    def plot_lopsided_cut(self, draw):
        return [(0, self.cut_off_the_few, {})] * (self.farm.rig == "machines")

    def plot_lasting_lack_of_tcp(self, draw):
        return [(0, self.keep_tcp_blocked, {})] * (self.farm.rig == "machines")

    def plot_all_who_know(self, draw):
        return [(0, self.kill_all_who_know, {})]

    def plot_former_coordinators(self, draw):
        return [(0, self.reseat_coordinators, {})]

    def plot_endless_failures(self, draw):
        return [(0, self.keep_failing, {})]

    def plot_deadline(self, draw):
        return [(0, self.close_by_a_deadline, {})]

    def plot_transient(self, draw):
        return [(0, self.reclaim_a_node, {})]

    def plot_licences(self, draw):
        return [(0, self.drain_licensees, {})] * (self.farm.rig == "machines")

    def plot_stopped_script(self, draw):
        return [(0, self.lose_a_stopped_script, {})]

    def plot_lost_frames(self, draw):
        return [(0, self.lose_frames, {})]

    def plot_cut_painter(self, draw):
        return [(0, self.cut_off_a_painter, {})] * (self.farm.rig == "machines")

    def plot_forgotten(self, draw):
        return [(0, self.forget_a_node, {})]

    def plot_rented(self, draw):
        return [(0, self.rent_machines, {})] * (self.farm.rig == "machines")

    def add_canaries(self, draw):
        """A signal can be timed only if the node of its job's client is known."""
        self.world.lingering.append(self.world.thread(canaries, self.world, draw, "stay", self.world.place(draw, 0, 1)))

    def plain_node(self, draw):
        seats = self.seats(draw)
        return draw.choice([node for node in self.farm.nodes if node not in seats])

    def finish_later(self, *jobs):
        self.world.lingering += [self.world.thread(job.finish, 10) for job in jobs]

    def seats(self, draw):
        """The coordinators, as they are now."""
        rows = self.world.insist(draw, "nodes", "--json").rows
        return [row["node"] for row in rows if row["role"] == "coordinator"]

    def bystander(self, draw, nodes):
        """A job whose client and processes are all on these nodes, once they are in place."""
        via, *others = draw.sample(nodes, min(len(nodes), 12))
        job = Job(self.world, draw, "bystander", *others, options=["--place", "here"], movable=None, place=(self.farm.machine_of[via], via))
        return job, lambda: len(job.said["ready"]) == len(others)

    def serve(self, draw, number, job, seconds=PATIENCE_SECONDS):
        """While the fault lasts, the whole farm can be listed, and Ctrl-C ends the bystander."""
        job.press(signal.SIGINT)
        end = now() + seconds
        while True:
            listing = self.world.ask(draw, "ps", "--json", place=(job.machine, None), seconds=max(1, end - now()), trial=number)
            if listing.status == 0 or now() > end:
                break
            time.sleep(0.3)
        listing.note("served", trial=number, wish="a listing", in_time=listing.status == 0)
        job.note("served", trial=number, wish="Ctrl-C", in_time=job.wait(max(0, end - now())))
        if listing.status != 0:
            self.world.ask(draw, "ps", "--json", "--partial", place=(job.machine, None), seconds=seconds, trial=number)

    def lasting_fault(self, draw, kind, machine, strike, spent=()):
        """`strike` is a generator that makes the fault, yields when it has lasted a while, and mends it."""
        struck = self.farm.nodes_on(machine)
        job, is_ready = self.bystander(draw, [node for node in self.farm.nodes if node not in (*struck, *spent)])
        if job.until(is_ready, PATIENCE_SECONDS):
            with self.fault(kind, out=struck, doomed=struck, hindered=[machine]) as number:
                for _ in strike(number):
                    self.serve(draw, number, job)
        else:
            job.press(signal.SIGINT)
        self.finish_later(job)

    def hide_two_coordinators(self, draw):
        seats = [self.farm.machine_of[node] for node in self.seats(draw)]
        plain = [machine for machine in self.farm.machines if machine not in seats and set(ETCD).isdisjoint(self.farm.members_on(machine))]
        if not plain:
            return
        machine, hidden = draw.choice(plain), draw.sample(seats, 2)

        def strike(number):
            ways = [(machine, other) for other in hidden] + [(other, machine) for other in hidden]
            last_port = ETCD_PORT + 1 + len(self.farm.nodes_on(machine))
            with self.dropping(f"{number}_early", *(f"iifname port{machine} oifname port{other} udp sport {last_port}" for other in hidden)):
                time.sleep(2)  # So that the machine's nodes do not all fail in one instant.
                with self.dropping(number, *(f"iifname port{one} oifname port{other}" for one, other in ways)):
                    time.sleep(SETTLING_SECONDS)
                    yield

        self.lasting_fault(draw, "one coordinator in reach", machine, strike)

    def deafen_coordinator(self, draw):
        """It hears no heartbeats, and another coordinator hiccups twice."""
        deaf, other = self.seats(draw)[:2]
        machine = self.farm.machine_of[deaf]

        def strike(number):
            with self.dropping(number, f"oifname port{machine} ip protocol udp"):
                time.sleep(3)
                for _ in range(2):
                    self.hold("brief pause", [other], 1, [])
                    time.sleep(0.3)
                time.sleep(SETTLING_SECONDS - 3)
                yield

        self.lasting_fault(draw, "deaf coordinator", machine, strike)

    def part_coordinator_from_etcd(self, draw):
        """Then a plain node is restarted, so that the view must change."""
        seats = self.seats(draw)
        machine = self.farm.machine_of[draw.choice(seats)]
        plain = draw.choice([node for node in self.farm.nodes if node not in seats and self.farm.machine_of[node] != machine])

        def strike(number):
            self.farm.shell_on(machine, "nft 'add table inet firewall; add chain inet firewall out { type filter hook output priority 0; };"
                                        f"add rule inet firewall out tcp dport {ETCD_PORT} drop'").check_returncode()
            time.sleep(2)
            with self.fault("restart", out=[plain], doomed=[plain], crashed=[plain]):
                self.farm.restart(plain, "--no-wait")
            time.sleep(SETTLING_SECONDS - 2)
            yield
            self.farm.shell_on(machine, "nft delete table inet firewall")

        self.lasting_fault(draw, "coordinator without etcd", machine, strike, spent=[plain])

    def keep_tcp_blocked(self, draw):
        """A machine with neither a coordinator nor etcd loses its TCP, with work on all its nodes."""
        seats = [self.farm.machine_of[node] for node in self.seats(draw)]
        plain = [machine for machine in self.farm.machines if machine not in seats and set(ETCD).isdisjoint(self.farm.members_on(machine))]
        if not plain:
            return
        machine = draw.choice(plain)

        def strike(number):
            with self.dropping(number, *(f"{way} port{machine} ip protocol tcp" for way in ("iifname", "oifname"))):
                time.sleep(SETTLING_SECONDS)
                yield

        self.lasting_fault(draw, "lasting lack of TCP", machine, strike)

    def cut_off_the_few(self, draw):
        """The machines of two members of etcd and of two coordinators are cut from the rest."""
        farm, seats = self.farm, [self.farm.machine_of[node] for node in self.seats(draw)]
        few = min(({farm.machine_of[member] for member in members} | set(machines)
                   for members in itertools.combinations(ETCD, 2) for machines in itertools.combinations(seats, 2)), key=len)
        many = [machine for machine in farm.machines if machine not in few]
        winners = [node for machine in few for node in farm.nodes_on(machine)]
        ways = [way for one in few for other in many for way in ((one, other), (other, one))]
        with self.fault("lopsided cut", out=list(farm.machine_of), doomed=farm.nodes, hindered=farm.machines + farm.workstations,
                        winners=winners) as number:
            with self.dropping(number, *(f"iifname port{one} oifname port{other}" for one, other in ways)):
                time.sleep(20)

    def kill_all_who_know(self, draw):
        """While etcd stalls, every coordinator is killed in one instant, with the nodes of a client and of a home."""
        nodes = sorted({*self.seats(draw), self.aim(draw, "client"), self.aim(draw, "home")})
        pids = [self.farm.pid_of(node) for node in nodes]
        stall = self.world.thread(self.hold, "stall", list(ETCD), 3, [])
        time.sleep(2)
        with self.fault("sigkill of all coordinators", out=nodes, doomed=nodes, crashed=nodes):
            self.farm.send(pids, signal.SIGKILL)
            stall.join()
            for node in nodes:
                self.farm.restart(node, "--no-wait")

    def reseat_coordinators(self, draw):
        """The coordinators give up their seats in a drain, and get them back as their successors die. Jobs count needs throughout."""
        jobs = [Job(self.world, draw, "tally", "more", files={"more": ""}) for _ in range(4)]
        end = now() + PATIENCE_SECONDS
        for job in jobs:
            job.until(lambda: job.reaped, max(0, end - now()))
        for node in self.seats(draw):
            with self.fault("drain", drained=[node]):
                self.world.ask(draw, "drain", "--timeout", 2, node)
                self.world.insist(draw, "undrain", node)
        time.sleep(3)
        successors = sorted(self.seats(draw), reverse=True)  # The lowest dies last, when its heir is likeliest to write the records.
        with contextlib.ExitStack() as faults:
            for node, pid in [(node, self.farm.pid_of(node)) for node in successors]:
                faults.enter_context(self.fault("sigkill", out=[node], doomed=[node], crashed=[node]))
                self.farm.send([pid], signal.SIGKILL)
                time.sleep(1.5)
            for node in successors:
                self.farm.restart(node, "--no-wait")
        for job in jobs:
            (job.folder / "more").unlink()
        self.finish_later(*jobs)

    def keep_failing(self, draw):
        """Four plain nodes fall silent in turn, each before the last one's verdict, until the others have been served."""
        seats, served = self.seats(draw), threading.Event()
        victims = draw.sample([node for node in self.farm.nodes if node not in seats], 4)
        job, is_ready = self.bystander(draw, [node for node in self.farm.nodes if node not in victims])

        def fail_again_and_again(node, delay):
            while not served.wait(delay):
                self.hold("pause", [node], 6, [node])
                delay = 3

        if job.until(is_ready, PATIENCE_SECONDS):
            with self.fault("endless failures") as number:
                threads = [self.world.thread(fail_again_and_again, node, 2.25 * k) for k, node in enumerate(victims)]
                time.sleep(SETTLING_SECONDS)
                frame = self.world.ask(draw, "run", "--place", "here", "-c", "need --retry 9 true", kind="frame", user=STRANGER,
                                       place=(self.farm.machine_of[seats[0]], seats[0]), seconds=FIVE_VERDICTS_SECONDS)
                frame.note("served", trial=number, wish="a frame", in_time=frame.status == 0)
                self.serve(draw, number, job, FIVE_VERDICTS_SECONDS)
                served.set()
                for thread in threads:
                    thread.join()
        else:
            job.press(signal.SIGINT)
        self.finish_later(job)

    def keep_drained(self, draw):
        """Nodes are tried until one can be emptied. It is left so for a few seconds of other people's launches and moves."""
        for node, seconds in zip(draw.sample(self.farm.nodes, 3), (4, 10, 30)):
            with self.fault("drain", drained=[node]):
                is_empty = self.world.ask(draw, "drain", "--timeout", seconds, node).status == 0
                for _ in range(6 * is_empty):
                    self.world.ask(draw, "ps", "--json", emptied=node)
                    time.sleep(0.5)
                self.world.insist(draw, "undrain", node)
            if is_empty:
                return

    def close_by_a_deadline(self, draw):
        """The nodes of three frames that cannot move are emptied in turn. Each stays closed through a restart with an empty disk."""
        for frame in ("evicted", "requeued", "spent"):
            job = Job(self.world, draw, "tries", 8, *[frame] * (frame == "spent"), movable=None)
            if job.until(lambda: any(line.startswith(f"= {frame} home") for line in job.lines), PATIENCE_SECONDS):
                node = int(next(line for line in job.lines if line.startswith(f"= {frame} home")).split()[-1])
                with self.fault("deadline", drained=[node], doomed=[node], out=[node]):
                    if self.world.ask(draw, "drain", "--deadline", 3, "--reason", "bad fan", node, kind="deadline").status == 0:
                        self.farm.restart(node, "--wipe")
                        self.world.ask(draw, "nodes", "--json", closed=node)
                    self.world.insist(draw, "undrain", node)
            self.finish_later(job)

    def drain_licensees(self, draw):
        """The machines of two frames that hold licences are drained, just as another node crashes. Only one connection may be cut."""
        farm = self.farm
        with socket.create_server((LICENCE_SERVER, CUT_PORT)), socket.create_server((LICENCE_SERVER, KEPT_PORT)):
            job = Job(self.world, draw, "licensed", LICENCE_SERVER, CUT_PORT, KEPT_PORT, files={"stay": ""}, options=["--place", "here"],
                      movable=None, place=(place := self.world.place(draw, 0, 1)))

            def hosts():
                return [int(line.rpartition("render")[2]) for line in job.lines if " connected " in line]

            if job.until(lambda: len(hosts()) >= 2, PATIENCE_SECONDS):
                nodes = [node for machine in set(hosts()) for node in farm.nodes_on(machine)]
                victim = draw.choice([node for node in farm.nodes if node not in (*nodes, place[1])])
                with self.fault("drain", drained=nodes), self.fault("crash", out=[victim], doomed=[victim], crashed=[victim]):
                    farm.crash(victim)
                    job.note("draining")
                    for call in [self.world.begin(draw, "drain", "--timeout", 20, node) for node in nodes]:
                        self.world.see_through(call)
                    job.until(lambda: len(hosts()) > 2, PATIENCE_SECONDS)
                    farm.restart(victim, "--no-wait")
                with self.fault("drain", drained=nodes):
                    for node in nodes:
                        self.world.insist(draw, "undrain", node)
            (job.folder / "stay").unlink()
            job.wait(PATIENCE_SECONDS)
        self.finish_later(job)

    def lose_a_stopped_script(self, draw):
        job = Job(self.world, draw, "dormant", options=["--retry", 2, "--place", "here", "--detach", "--output", "OUTPUT"], movable=None)
        if job.wait(PATIENCE_SECONDS) and job.status == 0:
            job.begun(int(job.lines[0]))
            end = now() + PATIENCE_SECONDS
            while not output_of(job) and now() < end:
                time.sleep(0.2)
            node = int(output_of(job).split()[3])
            if job.kill("STOP").status == 0:
                with self.fault("crash", out=[node], doomed=[node], crashed=[node]):
                    self.farm.crash(node)
                    time.sleep(SETTLING_SECONDS)
                    self.farm.restart(node, "--no-wait")
                job.note("still stopped", attempts=output_of(job).count("begins"))
                job.kill("CONT")
                self.world.ask(draw, "wait", "--json", job.job, about=job.number, seconds=PATIENCE_SECONDS)
        job.finish(5, "output")

    def lose_frames(self, draw):
        """A script of each kind loses a running frame, and keeps its own node."""
        for shell, options in zip(draw.choices(("vsh", "bash"), k=len(WAYS_TO_LOSE)), WAYS_TO_LOSE):
            place = self.world.place(draw, 0, 1)
            job = Job(self.world, draw, "losses", shell, options=[*options, "--place", "here"], movable=None, place=place)
            if job.until(lambda: any(" runs " in line for line in job.lines), PATIENCE_SECONDS):
                rows = self.world.ask(draw, "ps", "--json", "--job", job.lines[0].split()[-1]).rows
                for node in [row["node"] for row in rows or () if row["node"] != place[1]][-1:]:
                    with self.fault("sigkill", out=[node], doomed=[node], crashed=[node]):
                        self.farm.send([self.farm.pid_of(node)], signal.SIGKILL)
                        self.farm.restart(node)
            self.world.lingering.append(self.world.thread(job.finish, 30, "finished"))

    def cut_off_a_painter(self, draw):
        """A machine is cut from the farm and the file server with half a picture in its cache, and returns after the retry has finished it."""
        job = submit(self.world, draw, "pictures", new_shot())
        end = now() + PATIENCE_SECONDS
        while not (homes := re.findall(r"home (\d+)\n", output_of(job))) and now() < end:
            time.sleep(0.1)
        for machine in [self.farm.machine_of[int(node)] for node in homes[:1]]:
            time.sleep(0.8)
            with self.fault("cut", out=self.farm.members_on(machine), doomed=self.farm.nodes_on(machine), hindered=[machine]) as number:
                with self.dropping(number, f"iifname port{machine}", f"oifname port{machine}"):
                    time.sleep(SETTLING_SECONDS + 3)
        self.world.lingering.append(self.world.thread(finish_pictures, job))

    def forget_a_node(self, draw):
        """A node dies and is forgotten, while processes that were born there live on. Then it joins as a new one."""
        world, node = self.world, self.aim(draw, "home")
        world.insist(draw, "tag", node, "+former")
        world.ask(draw, "forget", node, step="forget the living", node=node)
        with self.fault("forgotten", out=[node], doomed=[node], crashed=[node]):
            self.farm.crash(node)
            end = now() + PATIENCE_SECONDS
            while not (is_gone := world.ask(draw, "forget", node).status == 0) and now() < end:
                time.sleep(0.5)
            if is_gone:
                world.ask(draw, "nodes", "--json", step="forgotten", node=node)
            self.farm.restart(node)
        if is_gone:
            ask_for_tag(world, draw, "former", node, "untagged")
        world.insist(draw, "tag", node, "-former")

    def rent_machines(self, draw):
        """A shot waits for machines that have yet to join. The first is cut off with half a picture, a second takes over, and both are given back."""
        world, farm, pids = self.world, self.farm, {}
        (first, machine), (second, _) = farm.joiners.items()
        shot = Shot(world, random.Random(draw.random()), f"cloud{next(Call.numbers)}")
        bursts = [picture for picture in shot.pictures if picture.startswith("burst")]

        def wait_for(condition):
            end = now() + PATIENCE_SECONDS
            while not condition() and now() < end:
                time.sleep(0.2)

        def states():
            return {row["node"]: row["state"] for row in world.ask(draw, "nodes", "--json").rows or ()}

        def join(node):
            pids[node] = farm.rent(farm.joiners[node], shot.tag)
            wait_for(lambda: node in states())
            call = world.insist(draw, "nodes", "--json", step="joined")
            call.note("numbers", found={row["machine"]: row["node"] for row in call.rows or () if row["node"] not in farm.nodes},
                      due={f"render{farm.joiners[node]}": node for node in pids})

        world.insist(draw, "tag", "--expect", shot.tag)
        world.lingering.append(world.thread(shot.run))
        wait_for(lambda: shot.log_of("beauty1"))
        join(first)
        wait_for(lambda: any(map(shot.log_of, bursts)))
        time.sleep(1)
        with self.fault("cut", out=[first], doomed=[first], hindered=[machine]) as number:
            with self.dropping(number, f"iifname port{machine}", f"oifname port{machine}"):
                time.sleep(SETTLING_SECONDS - 4)
                join(second)
                wait_for(lambda: all(map(shot.is_drawn, bursts)))
        wait_for(lambda: states().get(first) == "up")
        with self.fault("drain", drained=[second]):
            owners = {"user": OWNER, "place": (farm.joiners[second], None)}
            world.ask(draw, "drain", "--timeout", 1, "--reason", "bad fan", second)
            world.ask(draw, "undrain", second, step="undo an operator's drain", **owners)
            world.insist(draw, "undrain", second)
            world.ask(draw, "drain", "--timeout", 1, farm.nodes[-1], step="drain another's node", **owners)
            world.ask(draw, "drain", "--timeout", 1, second, **owners)
            world.ask(draw, "undrain", second, step="undo an own drain", **owners)
        with contextlib.ExitStack() as faults:
            for node, pid in pids.items():
                faults.enter_context(self.fault("sigterm", out=[node], doomed=[node], drained=[node], pid=pid))
                farm.send([pid], signal.SIGTERM)
            wait_for(lambda: not any(os.path.exists(f"/proc/{pid}") for pid in pids.values()))
            left = [node for node, pid in pids.items() if not os.path.exists(f"/proc/{pid}")]
            farm.send([pid for node, pid in pids.items() if node not in left], signal.SIGKILL)
            wait_for(lambda: states().keys().isdisjoint(left))
            for node in left:
                world.ask(draw, "nodes", "--json", step="left", node=node)
            for node in pids:
                wait_for(lambda: node not in states() or world.ask(draw, "forget", node).status == 0)
        shot.is_renting = False

    def reclaim_a_node(self, draw):
        """A coordinator's node comes back as a transient one, starts shots, and loses power under them."""
        farm, node = self.farm, draw.choice(self.seats(draw))
        before = farm.configure(node, "transient = true\n")
        with self.fault("transient", out=[node], doomed=[node]):
            farm.restart(node)
            end = now() + SETTLING_SECONDS
            while node in self.seats(draw) and now() < end:  # Its old seat takes about 2 s to pass on.
                time.sleep(0.3)
            place = farm.machine_of[node], node
            script = "whereami; for k in $(seq 60); do whereami & done; wait"
            self.world.ask(draw, "run", "--place", "random", "-c", script, place=place, transient=node)
            jobs = [Job(self.world, draw, "chains", movable=None, place=place, transient=node) for _ in range(4)]
            for job in jobs:
                job.until(lambda: job.job, PATIENCE_SECONDS)
            self.world.ask(draw, "nodes", "--json", transient=node)
            self.world.ask(draw, "ps", "--json", transient=node)
            farm.crash(node)
            for job in jobs:
                job.finish(30)
            farm.file_of(node).write_text(before)
            farm.restart(node, "--no-wait")

    def change_the_secret(self, draw):
        """The three steps of SECURITY.md. The workstations get a new ticket after the second."""
        farm = self.farm
        first, *others = farm.machines
        source = f"{farm.folder(first)}/private"

        def must(machine, *words):
            end = now() + PATIENCE_SECONDS
            while (call := farm.admin(machine, *words)).status != 0:
                if now() > end:
                    raise RuntimeError(f"vp {' '.join(call.words)} gave {call.status}: {call.errors}")
                time.sleep(0.3)

        with self.fault("new secret"):
            for step in (1, 2, 3):
                must(first, "rekey", source)
                for machine in others:
                    for name in ("credentials", "etcd.crt", "etcd.key"):
                        shutil.copy(f"{source}/{name}", f"{farm.folder(machine)}/private")
                for machine in farm.machines:
                    must(machine, "reload")
                for member in ETCD:
                    with self.fault("restart etcd", out=[member]):
                        farm.restart(member)
                if step == 2:
                    must(first, "ticket", "/run/new-ticket")
                    os.replace("/run/new-ticket", "/run/ticket")

    def stall_files(self, draw):
        """Two jobs work on a file server that stalls, and a newcomer that does not must still run on every node."""
        sharers = [Job(self.world, draw, "sharer", mount="slow")]
        sharers[0].until(lambda: len(sharers[0].said["ready"]) == 5, PATIENCE_SECONDS)
        with self.fault("stalled files") as number:
            self.farm.send(self.farm.file_servers["slow"], signal.SIGSTOP)
            sharers.append(Job(self.world, draw, "sharer", mount="slow"))
            time.sleep(6)
            job, is_ready = self.bystander(draw, self.farm.nodes)
            job.note("served", trial=number, wish="a start", in_time=job.until(is_ready, PATIENCE_SECONDS))
            self.serve(draw, number, job)
            self.farm.send(self.farm.file_servers["slow"], signal.SIGCONT)
        self.finish_later(job, *sharers)

    def stall_etcd(self, draw):
        """Many jobs of one user exit while every member of etcd is stopped."""
        jobs = [Job(self.world, draw, "sleeper", user=ARTIST, movable=None) for _ in range(40)]
        end = now() + PATIENCE_SECONDS
        ready = [job for job in jobs if job.until(lambda: job.job, max(0, end - now()))]
        stall = self.world.thread(self.hold, "stall", list(ETCD), draw.uniform(2.5, 4), [])
        time.sleep(0.3)
        for thread in [self.world.thread(job.kill, "USR2") for job in ready] + [stall]:
            thread.join()
        end = now() + PATIENCE_SECONDS
        for job in ready:
            job.note("released", in_time=job.wait(max(0, end - now())))
        for job in set(jobs) - set(ready):
            job.press(signal.SIGINT)
        self.finish_later(*jobs)

    def jump_clocks(self, draw):
        """The daemons' wall clocks are set wrong, and then right. This is recorded as no fault, so that it excuses nothing."""
        for leads in ((30, -30, 7200, -7200), (0,)):
            for machine in self.farm.machines:
                self.farm.set_clock(machine, draw.choice(leads))
            time.sleep(6)

    def make_a_workstation(self, draw):
        """A node comes back as one that takes no work, starts detached jobs, and is switched off under them."""
        farm, node = self.farm, self.plain_node(draw)
        before = farm.configure(node, "takes_work = false\nroot_squash = false\n")
        with self.fault("no work", out=[node], doomed=[node], drained=[node]):
            farm.restart(node)
            place = farm.machine_of[node], node
            script = f"whereami; for k in $(seq 60); do whereami & done; wait; migrate {node} 2>/dev/null; whereami"
            self.world.ask(draw, "run", "--place", "random", "-c", script, place=place, workless=node)
            jobs = [Job(self.world, draw, "detached", 0, options=["--detach", "--output", "OUTPUT"], place=place, workless=node) for _ in range(4)]
            for job in jobs:
                if job.wait(PATIENCE_SECONDS) and job.status == 0 and job.lines:
                    job.begun(int(job.lines[0]))
            for _ in range(3):
                self.world.ask(draw, "ps", "--json", workless=node)
            farm.crash(node)
            for job in jobs:
                if job.job:
                    self.world.insist(draw, "wait", "--json", job.job, about=job.number)
                job.finish(5, "output")
            farm.file_of(node).write_text(before)
            farm.restart(node, "--no-wait")

    def replay_heartbeats(self, draw):
        """The switch is tapped. Then a node crashes, and all the datagrams that were seen are sent again, whole and damaged."""
        node = self.plain_node(draw)
        tap = Tap([f"port{machine}" for machine in self.farm.machines], 2)
        self.history.write("tapped", segments=tap.segments, datagrams=len(tap.datagrams), legible=tap.legible[:3])
        with self.fault("crash", out=[node], doomed=[node], crashed=[node], replayed=True):
            self.farm.crash(node)
            tap.replay(draw, SETTLING_SECONDS + 1)
            self.farm.restart(node, "--no-wait")

"""Ctrl-C at the moment that a node, or a whole machine, fails."""
import collections
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from shot import now, require, spread

SERIALS = 1 << 20
DEADLINE = 0.5  # By when every reachable worker should have stopped.
PROMISED = 10  # By when the lost must have been reported.


def in_birth_order(rows):
    """One parent's children, whose serial numbers rise but may have wrapped round."""
    rows = sorted(rows, key=lambda row: row["pid"])
    wrap = [i for i in range(1, len(rows)) if rows[i]["pid"] - rows[i - 1]["pid"] > SERIALS // 2]
    return rows[wrap[0]:] + rows[:wrap[0]] if wrap else rows


def losses(shot, victims):
    """The workers and the groups' leaders that live on those nodes, and the groups that have none there."""
    children = collections.defaultdict(list)
    for row in shot.rows:
        if row["state"] != "zombie":
            children[row["ppid"]].append(row)
    # The last child of the shot, and of each leader, is the sleep in which it waits for Ctrl-C.
    leaders = in_birth_order(children[shot.pid])[:-1]
    require(len(leaders) == len(shot.sizes), f"ps lists {len(leaders)} leaders")
    workers, groups, untouched = set(), set(), set()
    for group, leader in enumerate(leaders):
        numbers = [k for k in shot.workers_of(group) if shot.kind(k) % 20 != 2]
        rows = in_birth_order(children[leader["pid"]])[:-1]
        require(len(rows) == len(numbers), f"ps lists {len(rows)} of group {group}'s {len(numbers)} workers")
        lost = {k for k, row in zip(numbers, rows) if row["node"] in victims}
        workers |= lost
        if leader["node"] in victims:
            groups.add(group)
        elif not lost:
            untouched.add(group)
    return workers, groups, untouched


def await_reports(shot, groups, pressed):
    wanted = set(map(str, groups))
    shot.until(lambda: wanted <= {line.split()[1] for line in shot.reports}, "the untouched groups' reports")
    return now() - pressed


def count_stragglers(cluster, shot, victims, pressed):
    """Workers on reachable nodes that still run at the deadline. Parents rightly wait for the verdict."""
    time.sleep(max(0, pressed + DEADLINE - now()))
    rows = cluster.ask("ps", "--job", shot.job, "--partial", node=shot.entry)
    return sum(row["pid"] != row["pgid"] and row["state"] != "zombie" and row["node"] not in victims for row in rows)


def await_return(cluster, victims):
    deadline = now() + 60
    while sum(row["state"] == "up" for row in cluster.ask("nodes")) < len(cluster.nodes):
        require(now() < deadline, f"nodes {sorted(victims)} did not come back")
        time.sleep(0.2)
    time.sleep(1)


class NodeFault:
    """Strikes one of the shot's nodes on this machine. All faults but "daemon" are silent."""

    def __init__(self, farm, how):
        self.farm, self.name, self.victims = farm, how, set()

    def aim(self, shot, others):
        spared = {job.entry for job in [shot, *others]}
        daemons = {row["node"]: row["pid"] for row in self.farm.system.ask("cluster", "status")}
        victim = self.farm.rng.choice(sorted({row["node"] for row in shot.rows} & daemons.keys() - spared))
        self.victims, self.pid = {victim}, daemons[victim]

    def strike(self):
        if self.name == "daemon":
            os.kill(self.pid, signal.SIGKILL)
        else:
            self.farm.system.do("cluster", self.name, *self.victims)

    def repair(self):
        words = {"kill": ("restart", *self.victims), "pause": ("resume", *self.victims), "partition": ("heal",)}
        words["daemon"] = words["kill"]
        self.farm.system.do("cluster", *words[self.name])


class MachineFault:
    """Strikes every node of one machine, by the caller's commands. No job enters the farm there."""
    name = "machine"

    def __init__(self, farm, machine, fail, repair):
        self.commands = fail, repair
        self.victims = {row["node"] for row in farm.system.ask("nodes") if row["machine"] == machine}
        require(self.victims, f"no node is on the machine '{machine}'")
        farm.entries = [node for node in farm.entries if node not in self.victims]

    def aim(self, shot, _):
        require(any(row["node"] in self.victims for row in shot.rows), "the shot has nothing on that machine")

    def strike(self):
        subprocess.run(self.commands[0], shell=True, check=True)

    def repair(self):
        subprocess.run(self.commands[1], shell=True, check=True)


def fault(farm, options):
    """Fail one of the shot's nodes (--fault) or a machine (--fail-machine), and press Ctrl-C at once.

    Exactly the processes that were there must be reported lost. Nothing moves, so that they are known.
    """
    cluster, prompts, reachable, stragglers, lost = farm.system, [], [], 0, 0
    blow = MachineFault(farm, *options.fail_machine) if options.fail_machine else NodeFault(farm, options.fault)
    with farm.balancer_off():
        others = farm.other_shots()  # They lose processes too, so only their endings are checked.
        for _ in range(options.trials):
            shot, _ = farm.running_shot(options.workers, options.groups)
            time.sleep(0.5)
            shot.look()
            blow.aim(shot, others)
            victims = blow.victims
            workers, groups, untouched = losses(shot, victims)
            blow.strike()
            pressed = shot.press()
            with ThreadPoolExecutor() as watchers:
                late = watchers.submit(count_stragglers, cluster, shot, victims, pressed)
                reachable.append(await_reports(shot, untouched, pressed))
                prompts.append(shot.finish(pressed))
            require(prompts[-1] <= PROMISED, f"the prompt came {prompts[-1]:.1f} s after the failure")
            stragglers, lost = stragglers + late.result(), lost + len(workers) + len(groups)
            shot.verify_gone()
            shot.verify(workers, groups)
            blow.repair()
            await_return(cluster, victims)
        for shot in others:
            shot.stop()
    return {"others": options.others, "fault": blow.name, "reported_lost": lost,
            "running_after_500_ms": stragglers, "untouched_groups_ms": spread(reachable), "stop_ms": spread(prompts)}

"""What befalls the farm. Each mishap is over, and its machine back, before the next begins."""
import collections
import random
import time
from typing import Any, Callable

from nights.judge import Cut

OUTAGE = 6.0  # Seconds: longer than a verdict takes.
NOTICE = 1  # Far less than a frame takes.


class Mishaps:
    def __init__(self, rig: Any, rng: random.Random) -> None:
        self.rig, self.rng = rig, rng
        self.cuts: list[Cut] = []
        self.faults: list[str] = []
        self.seen_parked = 0  # Frames that had not yet gone on when their machine was empty.
        self.kinds: dict[str, Callable[[], None]] = {
            "script": self.lose_script, "coordinator": self.lose_coordinator, "worker": self.lose_worker,
            "reclaim": self.reclaim, "sick": self.sicken, "stall-drain": self.drain_in_stall, "stall-kill": self.kill_in_stall,
            "blackout": lambda: self.cut_power(*rig.machines)}

    def cut_power(self, *machines: int) -> None:
        for machine in machines:
            began = time.time()
            self.rig.power_off(machine)
            self.cuts.append(Cut(f"render{machine}", began, time.time()))
        time.sleep(OUTAGE)
        self.rig.power_on(*machines)
        self.rig.await_all_up()

    def scripts_machines(self) -> list[int]:
        """That of the largest running shot comes first."""
        rows = self.rig.ask("ps")
        sizes = collections.Counter(row["job"] for row in rows)
        return [node for _, node in sorted((-sizes[row["job"]], row["node"]) for row in rows if row["pid"] == row["job"])]

    def lose_script(self) -> None:
        if machines := self.scripts_machines():
            self.cut_power(machines[0])
        else:
            self.faults.append("no script was running when one was to be lost")

    def lose_coordinator(self) -> None:
        self.cut_power(self.rng.choice([row["node"] for row in self.rig.ask("nodes") if row["role"] == "coordinator"]))

    def any_worker(self) -> int:
        return self.rng.randint(4, len(self.rig.machines))

    def lose_worker(self) -> None:
        self.cut_power(self.any_worker())

    def reclaim(self) -> None:
        machine = self.any_worker()
        drain = self.rig.vp("drain", "--deadline", NOTICE, machine)
        if drain.returncode != 0:
            self.faults.append(f"the drain of {machine} gave {drain.returncode}: {drain.stderr.strip()}")
        self.seen_parked += sum("parked" in (row["why"] or "") for row in self.rig.ask("ps"))
        self.rig.power_off(machine)
        time.sleep(OUTAGE / 2)
        self.rig.power_on(machine)
        self.rig.must("undrain", machine)
        self.rig.await_all_up()

    def drain_in_stall(self) -> None:
        machine = self.any_worker()
        self.rig.stall(machine)
        self.rig.vp("drain", "--deadline", NOTICE, "--timeout", OUTAGE, machine)  # It cannot finish.
        self.rig.unstall(machine)
        self.rig.must("undrain", machine)

    def kill_in_stall(self) -> None:
        machine = self.any_worker()
        self.rig.stall(machine)
        for row in self.rig.ask("ps"):
            if row["node"] == machine and row["command"].startswith("../frame render"):
                self.rig.vp("kill", "-s", "KILL", row["pid"])
        time.sleep(OUTAGE)
        self.rig.unstall(machine)

    def sicken(self) -> None:
        machine = self.rig.on(self.rng.choice(self.rig.machines))
        machine.sh(f"touch {self.rig.disk}/sick", check=True)
        time.sleep(OUTAGE)
        machine.sh(f"rm {self.rig.disk}/sick", check=True)

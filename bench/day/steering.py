#!/usr/bin/env python3
"""Measures priorities and accounts on a local cluster of 8 nodes with 8 cores each. It must run as root, to act as four users.

The frames are real programs that sleep. The figures come from the times that the frames write down themselves.
"""
import argparse
import contextlib
import os
import random
import shutil
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Iterator

NODES, CORES, GRACE = 8, 8, 2
USERS = (61001, 61002, 61003, 61004)


class Farm:
    def __init__(self, folder: Path, program: Path) -> None:
        self.folder, self.program = folder, program
        self.public_copy = shutil.copy(program, folder)  # The build folder may be closed to other users.

    def vp(self, *words: object, user: int = 0) -> str:
        command = [self.public_copy if user else self.program, *map(str, words)]
        environment = {**os.environ, "VP_CLUSTER": str(self.folder / "cluster")}
        return subprocess.check_output(command, cwd=self.folder, env=environment, user=user, group=user, text=True)

    def seconds_of(self, script: str, priority: int) -> float:
        began = time.monotonic()
        self.vp("run", "--priority", priority, "-c", script)
        return time.monotonic() - began

    @contextlib.contextmanager
    def busy_with(self, shots: list[tuple[int, str, str]]) -> Iterator[None]:
        """Each shot is a user, an account and a script."""
        jobs = [int(self.vp("run", "-d", "--account", account, "-c", script, user=user)) for user, account, script in shots]
        time.sleep(5)
        yield
        for job in jobs:
            self.vp("kill", "-s", "KILL", "--job", job)
        time.sleep(1)


def shot(lengths: list[float], need: str) -> str:
    return f"for t in {' '.join(f'{length:.2f}' for length in lengths)}; do need {need} $t & done; wait"


def uneven(count: int) -> list[float]:
    return [random.uniform(1, 3) for _ in range(count)]


def rush(farm: Farm) -> None:
    for cores in (1, 8):
        script = shot([2] * (3 * NODES * CORES // cores), f"-c {cores} /bin/sleep")
        alone = farm.seconds_of(script, 50)
        with farm.busy_with([(user, "default", shot(uneven(2000), "/bin/sleep")) for user in USERS]):
            ratios = []
            for priority in (50, 50, 50, 0):
                ratios.append(f"{farm.seconds_of(script, priority) / alone:.2f}")
                time.sleep(3)
        print(f"{cores}-core frames: {alone:.2f} s alone; times that at priority 50: {', '.join(ratios[:3])}; at 0: {ratios[3]}")


def eviction(farm: Farm) -> None:
    with farm.busy_with([(USERS[0], "default", shot([9999] * 200, f"--evict WINCH:{GRACE} /bin/sleep"))]):
        waits = []
        for _ in range(5):
            began = time.time()
            waits.append(f"{float(farm.vp('run', '--priority', 50, '-c', 'need -c 4 date +%s.%N')) - began:.2f}")
            time.sleep(1)
    print(f"first frame, beside frames that take all their grace of {GRACE} s: after {', '.join(waits)} s")


def accounts(farm: Farm) -> None:
    farm.vp("share", "three", 1)
    farm.vp("share", "one", 1)
    frame = "/bin/bash -c 'echo $EPOCHREALTIME $0 >>$UID.log; exec sleep $0'"
    with farm.busy_with([(user, "one" if user == USERS[-1] else "three", shot(uneven(2000), frame)) for user in USERS]):
        start = time.time()
        time.sleep(30)
        end = time.time()
    used = []
    for user in USERS:
        frames = [map(float, line.split()) for line in (farm.folder / f"{user}.log").read_text().splitlines()]
        used.append(sum(max(0.0, min(began + length, end) - max(began, start)) for began, length in frames))
    print("three users of one account, and one of another:", ", ".join(f"{seconds / sum(used):.1%}" for seconds in used))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--vp", type=Path, default=Path(__file__).resolve().parents[2] / "build/bin/vp")
    program = parser.parse_args().vp.resolve()
    with tempfile.TemporaryDirectory() as folder:
        os.chmod(folder, 0o1777)
        farm = Farm(Path(folder), program)
        farm.vp("cluster", "up", "--nodes", NODES, "--cores", CORES, "--memory", "8G")
        try:
            for measure in (rush, eviction, accounts):
                measure(farm)
        finally:
            farm.vp("cluster", "down")


if __name__ == "__main__":
    main()

"""Ctrl-C to prompt on a healthy farm."""
import time
from concurrent.futures import ThreadPoolExecutor

from shot import Mover, spread


def trial(farm, options, mover):
    """How long one shot took to launch, and to stop."""
    shot, launch = farm.running_shot(options.workers, options.groups)
    mover.shake(shot, 0.5) if mover else time.sleep(0.5)
    stop = farm.stop(shot)
    shot.verify()
    shot.rows = []
    return launch, stop


def main(farm, options):
    """Launch a shot beside 39 others, aim moves at it, press Ctrl-C; then the same in mid-launch."""
    system, launches, stops, early_stops = farm.system, [], [], []
    with farm.busy():
        mover = Mover(system, farm.rng, options.moves) if system.nodes and options.moves else None
        for _ in range(options.trials):
            launch, stop = trial(farm, options, mover)
            launches.append(launch)
            stops.append(stop)
        for _ in range(options.trials // 3 if system.nodes else 0):
            shot, mark = farm.shot(options.workers, options.groups), farm.rng.randrange(options.workers // 2)
            shot.until(lambda: shot.pid and shot.counts[b"up"] > mark, "launch")
            shot.job = shot.pid  # A job is named by its first process.
            early_stops.append(farm.stop(shot))
    moves = mover and mover.finish(at_least=0.4 * options.trials * options.moves / 60 * 0.9)
    return {"others": options.others, "moves": moves, "launch_ms": spread(launches),
            "stop_mid_launch_ms": spread(early_stops), "stop_ms": spread(stops)}


def together(farm, options):
    """All 40 artists launch at once, and then press Ctrl-C at once."""
    launches, each, slowest = [], [], []
    for _ in range(options.trials):
        began = time.monotonic()
        shots = [farm.shot(options.workers, options.groups), *farm.other_shots()]
        shots[0].launched()
        launches.append(time.monotonic() - began)
        shots[0].job = shots[0].pid
        time.sleep(0.5)
        with ThreadPoolExecutor(len(shots)) as waiters:
            pressed = min([shot.press() for shot in shots])
            took = list(waiters.map(lambda shot: shot.finish(pressed), shots))
        for shot in shots:
            shot.verify_gone()
            shot.verify()
        each += took
        slowest.append(max(took))
    return {"others": options.others, "launch_all_ms": spread(launches), "stop_each_ms": spread(each),
            "stop_all_ms": spread(slowest)}

"""The cost of kill: to a large group, to a small one, and under a flood of look-ups."""
import statistics
import time

from shot import now, require, spread


def big_group(farm, options):
    """One parent forks all the workers into one group, which is stopped by Ctrl-C and by kill in turn."""
    launches, by_keyboard, by_kill = [], [], []
    with farm.busy():
        for trial in range(2 * options.trials):
            shot, took = farm.running_shot(options.workers, 1)
            launches.append(took)
            time.sleep(0.5)
            if trial % 2:
                (group,) = {row["pgid"] for row in shot.rows} - {shot.pid}
                began = now()
                farm.system.do("kill", "-s", "INT", "--", -group)
                shot.until(lambda: shot.reports, "the group's report")
                by_kill.append(now() - began)
                shot.stop()
            else:
                by_keyboard.append(shot.stop())
            shot.verify()
            shot.rows = []
    return {"others": options.others, "launch_ms": spread(launches), "stop_ms": spread(by_keyboard),
            "kill_group_ms": spread(by_kill)}


def small_signals(farm, options):
    """A script signals one process, and a group of four, 1,000 times each; every trap must run."""
    count, costs = 1000, {"process": [], "group": []}
    with farm.busy():
        for _ in range(options.trials):
            script = farm.script("signals.sh", count)
            for _ in range(5):
                script.expect("up")
            for target, seconds in costs.items():
                began = now()
                script.say(target)
                script.expect("sent")
                seconds.append((now() - began) / count)
            script.say("done")
            for _ in range(5):
                require(script.expect("trapped") == [str(count)], "a signal was lost or repeated")
            script.ends_with(0)
    return {"others": options.others,
            **{f"kill_{target}_us": round(statistics.median(seconds) * 1e6, 1) for target, seconds in costs.items()}}


def flood(farm, options):
    """Kill and wait for one parent's children, in quiet and while 100 jobs probe their siblings."""
    require(options.workers > 2 * options.trials, "there must be more workers than are killed")

    def kill_and_wait(victims):
        seconds = []
        for pid in victims:
            began = now()
            farm.system.do("kill", pid)
            require(parent.expect("reaped") == [str(pid), "143"], f"the parent did not collect {pid}")
            seconds.append(now() - began)
        return spread(seconds)

    with farm.busy():
        parent = farm.script("reaper.sh", options.workers)
        job = int(parent.expect("ready")[0])
        pids = [row["pid"] for row in farm.system.processes(job) if row["ppid"] == job]
        require(len(pids) == options.workers, f"ps lists {len(pids)} children")
        farm.rng.shuffle(pids)
        victims, survivors = pids[:2 * options.trials], pids[2 * options.trials:]
        quiet = kill_and_wait(victims[::2])

        probers = [farm.script("prober.sh", *farm.rng.choices(survivors, k=5000)) for _ in range(100)]
        for prober in probers:
            prober.expect("ready")
        began = now()
        for prober in probers:
            prober.say("go")
        time.sleep(0.5)
        flooded = kill_and_wait(victims[1::2])
        for prober in probers:
            prober.interrupt()
        seconds = now() - began
        probes = sum(int(prober.expect("probed")[0]) for prober in probers)
        for prober in probers:
            prober.ends_with(0)
        parent.interrupt()
        parent.ends_with(130)
    return {"others": options.others, "look_ups_per_s": round(probes / seconds), "quiet_ms": quiet, "flooded_ms": flooded}

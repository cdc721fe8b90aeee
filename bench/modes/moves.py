"""Moves that are asked for, and those that the balancer makes."""
import collections
import subprocess
import threading
import time

from shot import Mover, now, require, spread


def steady_workers(shot):
    return [row["pid"] for row in shot.rows if row["pid"] != row["pgid"] and row["command"].endswith("86400")]


def move_all(cluster, destinations):
    """Asks for every move at once, and returns how many were made a second."""
    began = now()
    answers = subprocess.run([cluster.vp, "migrate", "-"], capture_output=True, text=True, timeout=600,
                             input="".join(f"{pid} {node}\n" for pid, node in destinations.items()))
    took = now() - began
    require(sorted(answers.stdout.splitlines()) == sorted(f"{pid} {node} ok" for pid, node in destinations.items()),
            f"not every move was made: {collections.Counter(answers.stdout.split()[2::3])}")
    return round(len(destinations) / took)


def homes(cluster, shot):
    return {row["pid"]: row["node"] for row in cluster.processes(shot.job)}


def moves(farm, options):
    """Time single moves amid --moves a minute, which bounds a worker's freeze; then move all at once."""
    cluster, seconds, stop = farm.system, [], threading.Event()
    with farm.busy(), farm.balancer_off():
        shot, _ = farm.running_shot(options.workers, options.groups)
        workers, mover = steady_workers(shot), Mover(cluster, farm.rng, options.moves)

        def keep_moving():
            while not stop.wait(0.01):
                mover.ask_for(round(mover.per_second * (now() - began)) - mover.asked, *targets)

        targets, began = mover.targets(shot), now()
        background = threading.Thread(target=keep_moving, daemon=True)
        background.start()
        with subprocess.Popen([cluster.vp, "migrate", "-"], stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                              text=True, bufsize=1) as single:
            for _ in range(options.trials):
                time.sleep(0.01)
                request = f"{farm.rng.choice(workers)} {farm.any_node()}"
                asked = now()
                print(request, file=single.stdin)
                require(single.stdout.readline() == f"{request} ok\n", f"the move {request} was not made")
                seconds.append(now() - asked)
        stop.set()
        background.join()
        outcomes = mover.finish(at_least=0.9 * mover.asked)

        destinations = {pid: farm.any_node() for pid in workers}
        rate = move_all(cluster, destinations)
        require(destinations.items() <= homes(cluster, shot).items(), "a worker is not where it was moved")
        shot.stop()
        shot.verify()
    return {"others": options.others, "moves": outcomes, "burst_moves_per_s": rate, "move_ms": spread(seconds)}


def lopsided(farm, options):
    """Pile a shot on a tenth of the nodes, and watch the balancer even it out and go quiet."""
    cluster = farm.system
    shot, _ = farm.running_shot(options.workers, options.groups)
    workers, heap = steady_workers(shot), cluster.nodes[:max(1, len(cluster.nodes) // 10)]

    def fullest(places):
        return max(collections.Counter(places.values()).values())

    with farm.balancer_off():
        move_all(cluster, {pid: farm.rng.choice(heap) for pid in workers})
        before = places = homes(cluster, shot)
    began = last_move = now()
    made = 0
    while now() - last_move < 15:
        require(now() - began < 900, "the balancer never went quiet")
        time.sleep(1)
        previous, places = places, homes(cluster, shot)
        if moved := sum(previous[pid] != places[pid] for pid in workers):
            made, last_move = made + moved, now()
    require(made, "the balancer made no move")
    shot.stop()
    shot.verify()
    return {"mean": round(len(places) / len(cluster.nodes), 1), "fullest_before": fullest(before),
            "fullest_after": fullest(places), "moved_twice": made - sum(before[pid] != places[pid] for pid in workers),
            "seconds": round(last_move - began), "moves_per_minute": round(made * 60 / (last_move - began))}

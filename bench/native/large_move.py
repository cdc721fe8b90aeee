#!/usr/bin/env python3
"""Moves a large program back and forth between two nodes of a running cluster, which VP_CLUSTER names.

It reports the freeze as the program itself sees it, the whole move, and a plain TCP copy of as much memory between the
same two machines. The nodes need share no files: what this needs is put in /tmp on both.

It moves a C program that holds random memory, or the COMMAND that follows "--". That must be at the same path on
both machines, with the same times of change, and must be the program itself, not a script that starts it.
"""
import argparse
import json
import os
import queue
import shlex
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

HERE = Path(__file__).resolve().parent
VP = os.environ.get("VP", str(HERE.parents[1] / "build/bin/vp"))
FOLDER = f"/tmp/large-move-{os.getpid()}"


def vp(*words, **how):
    return subprocess.run([VP, *map(str, words)], check=True, stdout=subprocess.PIPE, cwd="/", **how).stdout


def start_on(node, script, **how):
    command = [VP, "run", "--place", "here", "-c", f'[ "$(whereami)" = {node} ] || migrate {node} || exit; {script}']
    return subprocess.Popen(command, env={**os.environ, "VP_NODE": str(node)}, cwd="/", stdout=subprocess.PIPE, **how)


def run_on(node, script, given=b""):
    client = start_on(node, script, stdin=subprocess.PIPE)
    output = client.communicate(given)[0]
    if client.returncode != 0:
        raise SystemExit(f"on node {node}, this failed: {script}")
    return output


def install(nodes):
    with tempfile.TemporaryDirectory() as built:
        subprocess.run(["cc", "-O2", "-o", f"{built}/ballast", HERE / "ballast.c"], check=True)
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", f"{built}/stopwatch.so", HERE / "stopwatch.c"], check=True)
        archive = subprocess.check_output(["tar", "-c", "-C", built, "ballast", "stopwatch.so"])
    for node in nodes:
        run_on(node, f"mkdir -p {FOLDER} && tar -x -C {FOLDER}", archive)


def plain_copy(source, destination, host, mib):
    receiver = start_on(destination, f"{FOLDER}/ballast receive {mib}", stdin=subprocess.DEVNULL)
    port = int(receiver.stdout.readline())
    seconds = float(run_on(source, f"{FOLDER}/ballast send {mib} {host} {port}"))
    receiver.wait()
    return seconds


def follow(output, sightings):
    for line in output:
        if b"stopwatch: " in line:
            sightings.put([float(word) for word in line.partition(b"stopwatch: ")[2].split()])


def measure(options):
    """Gives the seconds of each move, and what the program saw of it."""
    command = options.command or [f"{FOLDER}/ballast", "hold", str(options.mib), str(options.rate)]
    script = f"echo $$; LD_PRELOAD={FOLDER}/stopwatch.so exec {shlex.join(command)} 2>&1"
    client = start_on(options.source, script, stdin=subprocess.DEVNULL)
    pid, sightings, moves = int(client.stdout.readline()), queue.Queue(), []
    try:
        ready = options.ready if options.command else "ready"
        while ready and ready.encode() not in (line := client.stdout.readline()):
            if not line:
                raise SystemExit("the program ended before it was ready")
        threading.Thread(target=follow, args=(client.stdout, sightings), daemon=True).start()
        for i in range(options.moves):
            time.sleep(options.pause)
            began = time.monotonic()
            if subprocess.run([VP, "migrate", "--force", str(pid), str((options.destination, options.source)[i % 2])]).returncode:
                break
            moves.append((time.monotonic() - began, *sightings.get(timeout=60)))
            print("move {}: {:.2f} s, frozen {:.1f} ms, longest earlier pause {:.1f} ms, {:.0f} MiB".format(i + 1, *moves[-1]), flush=True)
        if options.to_end:
            print(f"the program ended with status {client.wait()}")
    finally:
        if client.poll() is None:
            vp("kill", "-s", "KILL", "--job", pid)
        client.wait()
    return moves


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("source", type=int)
    parser.add_argument("destination", type=int)
    parser.add_argument("--mib", type=int, default=2048, help="that the C program holds")
    parser.add_argument("--rate", type=float, default=20, help="MiB that it rewrites each second")
    parser.add_argument("--moves", type=int, default=10)
    parser.add_argument("--copies", type=int, default=3, help="plain TCP copies")
    parser.add_argument("--pause", type=float, default=1, help="seconds before each move")
    parser.add_argument("--ready", help="text that the command prints once it should be moved")
    parser.add_argument("--to-end", action="store_true", help="let the command finish, so that its results can be compared")
    parser.add_argument("--host", help="of the destination, for the plain copy. Default: its machine's name")
    split = sys.argv.index("--") if "--" in sys.argv else len(sys.argv)
    options = parser.parse_args(sys.argv[1:split])
    options.command = sys.argv[split + 1:]
    machines = {row["node"]: row for row in json.loads(vp("nodes", "--json"))}
    source, destination = machines[options.source], machines[options.destination]
    host = options.host or ("127.0.0.1" if source["machine"] == destination["machine"] else destination["machine"])
    nodes = (options.source, options.destination)
    install(nodes)
    try:
        moves = measure(options)
        if not moves:
            raise SystemExit("it could not be moved")
        seconds, frozen, earlier, sizes = map(sorted, zip(*moves))
        mib = max(1, round(statistics.median(sizes)))
        copies = [plain_copy(*nodes, host, mib) for _ in range(options.copies)]
    finally:
        for node in nodes:
            run_on(node, f"rm -rf {FOLDER}")
    whole = statistics.median(seconds)
    print(f"{len(moves)} {source['moves']} moves of {mib} MiB: frozen {statistics.median(frozen):.1f} ms at the median, "
          f"{frozen[min(len(frozen) - 1, len(frozen) * 99 // 100)]:.1f} at p99; longest earlier pause {earlier[-1]:.1f} ms; "
          f"whole move {whole:.2f} s")
    if copies:
        plain = statistics.median(copies)
        print(f"plain TCP copy {plain:.2f} s ({mib / plain:.0f} MiB/s); the move takes {whole / plain:.2f} times that")


if __name__ == "__main__":
    main()

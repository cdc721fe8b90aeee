"""What one run has started, so that none of it outlives the run."""
import contextlib
import os
import random
import signal
import subprocess
import threading
from pathlib import Path

from shot import Linux, Shot, require, zipf


class Script:
    """A job from scripts/, talked to a line at a time."""

    def __init__(self, cluster, node, name, *arguments):
        self.name = name
        self.process = subprocess.Popen(
            [*cluster.launcher, Path(__file__).with_name("scripts") / name, *map(str, arguments)],
            env=dict(os.environ, VP_NODE=str(node)), stdin=subprocess.PIPE, stdout=subprocess.PIPE,
            text=True, bufsize=1, start_new_session=True)
        self.watchdog = threading.Timer(900, self.process.kill)
        self.watchdog.daemon = True
        self.watchdog.start()

    def say(self, line):
        print(line, file=self.process.stdin)

    def expect(self, first_word):
        """The other words of the next line."""
        words = self.process.stdout.readline().split()
        require(words[:1] == [first_word], f"{self.name} said {words[:8]}, not '{first_word}'")
        return words[1:]

    def interrupt(self):
        self.process.send_signal(signal.SIGINT)

    def ends_with(self, wanted):
        rest, status = self.process.communicate()[0], self.process.wait()
        self.watchdog.cancel()
        require((status, rest) == (wanted, ""), f"{self.name} ended with {status} and {rest[:80]!r}")


class Farm:
    def __init__(self, system, options):
        self.system, self.options, self.rng, self.jobs = system, options, random.Random(options.seed), []
        self.entries = system.nodes
        if options.enter_here:
            self.entries = [row["node"] for row in system.ask("cluster", "status") if row["node"]]

    def any_node(self):
        return self.rng.choice(self.entries or [None])

    def shot(self, workers, groups, is_managed=False):
        worker = None if is_managed else self.options.worker
        entry = self.rng.choice(self.system.nodes) if is_managed and self.options.enter_here else self.any_node()
        self.jobs.append(Shot(self.system, self.rng, workers, groups, entry, worker))
        return self.jobs[-1]

    def running_shot(self, workers, groups):
        """A shot that has been launched, listed and found well spread, and how long its launch took."""
        shot = self.shot(workers, groups)
        took = shot.launched()
        shot.look()
        if self.system.nodes:
            shot.verify_spread()
        return shot, took

    def stop(self, shot):
        """How long its Ctrl-C took. The flight recorders are read before the checks can overwrite them."""
        took = shot.finish(shot.press())
        if self.options.trace_over and took * 1000 > self.options.trace_over:
            self.system.do("trace", shot.job, "--last", took + 1, "--output", f"stop-{took * 1000:.0f}-ms-{shot.job}.json")
        shot.verify_gone()
        return took

    def script(self, name, *arguments):
        self.jobs.append(Script(self.system, self.any_node(), name, *arguments))
        return self.jobs[-1]

    def other_shots(self):
        sizes = zipf(self.rng, self.options.others, self.options.artists - 1, 0.5) if self.options.others else []
        others = [self.shot(workers, max(1, workers // 67), is_managed=True) for workers in sizes]
        for shot in others:
            shot.launched()
            shot.job = self.system.job_of(shot.pid)
        return others

    @contextlib.contextmanager
    def busy(self):
        """The other artists' shots, which must come through untouched."""
        others = self.other_shots()
        yield others
        for shot in others:
            require(shot.process.poll() is None and not shot.reports, "Ctrl-C reached another artist's shot")
            shot.look()
            shot.stop()
            shot.verify()

    @contextlib.contextmanager
    def balancer_off(self):
        self.system.do("balance", "off")
        try:
            yield
        finally:
            self.system.do("balance", "on")

    def close(self):
        for job in self.jobs:
            if isinstance(self.system, Linux):
                job.rows = self.system.processes(job.process.pid)
                self.system.interrupt(job, signal.SIGKILL)
            elif job.process.poll() is None:
                job.process.send_signal(signal.SIGINT)

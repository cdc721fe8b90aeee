"""What the tests of ties have in common."""
import tempfile
import textwrap
from pathlib import Path

from rig import RigTest

PYTHON = "/usr/bin/python3"
FRAMES = "".join(f"{frame}\n" for frame in range(1, 9))
MANAGER = """
    #!/usr/bin/python3
    import multiprocessing, time

    def render(done, frame):
        time.sleep(0.3)
        done.append(frame)

    if __name__ == "__main__":
        context = multiprocessing.get_context("spawn")
        with context.Manager() as manager:
            done = manager.list()
            workers = [context.Process(target=render, args=(done, frame)) for frame in range(8)]
            for worker in workers:
                worker.start()
            for worker in workers:
                worker.join()
            print(len(done))
    """


class TiesTest(RigTest):
    plan_options = ("--local", "{disk}")

    def setUp(self):
        super().setUp()
        for machine in self.rig.machines:
            self.rig.on(machine).sh(f"rm -rf {self.rig.tmp}/* {self.rig.disk}/*")

    def script(self, text, *arguments, **how):
        """Runs a file, which begins with `#!`, as a job."""
        path = self.write(self.id().split(".")[-1], textwrap.dedent(text).lstrip(), 0o755)
        return self.rig.vp("run", path, *arguments, **how)

    def meeting(self):
        """A command that ends once eight frames have begun it, so that none can take the place of another."""
        path = Path(tempfile.mkdtemp(dir=self.rig.plain), "meet")
        path.write_text('#!/bin/sh\n: >$0.$$\nuntil set -- $0.*; [ $# = 8 ]; do sleep 0.1; done\n')
        path.chmod(0o755)
        return path

    def held(self, *command, **how):
        """Starts a job that prints its PID, and then goes on at each line of input."""
        client = self.start("run", *command, **how)
        client.pid = int(client.line())
        self.addCleanup(self.rig.vp, "kill", "-s", "KILL", "--job", client.pid)
        return client

    def assertTied(self, pid, why, to=3):
        self.assertRegex(self.rig.process(pid)["why"] or "", why)
        self.assertRan(self.rig.vp("migrate", pid, to), 1, "", why)

    def assertFree(self, pid, to=3):
        self.assertRan(self.rig.vp("migrate", pid, to), 0, "", "^$")
        self.assertIsNone(self.rig.process(pid)["why"])

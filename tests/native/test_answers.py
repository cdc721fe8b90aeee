"""The less common system calls give the answers that Linux gives."""
import subprocess

from program_test import ProgramTest


class Answers(ProgramTest):
    def assertAsOnLinux(self, name):
        """The program checks itself. It runs on Linux, with its reads trapped, and with them left alone."""
        program = self.program(name)
        self.assertRan(subprocess.run([program], capture_output=True, text=True, cwd=self.cluster.files), 0, "ok\n")
        for script in (program, f"{program} </dev/null >said 2>&1; cat said"):
            self.assertRan(self.cluster.vp("run", "--place", "here", "-c", script), 0, "ok\n")

    def test_mutexes_that_name_their_owner(self):
        self.assertAsOnLinux("mutexes")

    def test_such_mutexes_are_held_and_fought_over_during_moves(self):
        for kind in ("1", "2", "3"):  # Inheriting priority, robust, and both.
            client = self.launch(self.program("mutexes"), kind)
            self.move(client.pid, 10)
            self.assertEndsWell(client)

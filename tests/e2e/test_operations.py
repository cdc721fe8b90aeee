"""The steps of docs/operations.md, under a running job."""
import json
import shutil

from harness import eventually
from installed import InstalledFarm

JOB = """i=0; while [ $i -lt 40 ]; do sleep 1000 & pids="$pids $!" i=$((i + 1)); done
echo ready; cat
kill $pids; for pid in $pids; do wait $pid; echo $?; done"""


class Operations(InstalledFarm):
    def setUp(self):
        super().setUp()
        self.job = self.first.start("run", "-c", JOB)
        self.addCleanup(self.job.close)
        self.job.expect("ready\n")

    def assert_job_unharmed(self):
        self.job.send("still here\n")
        self.job.process.stdin.close()
        self.assertEqual(self.job.finish(), (0, "still here\n" + "143\n" * 40))

    def test_a_node_is_added_and_all_are_restarted_in_turn(self):
        shutil.copytree(self.first.etc, self.spare.etc, ignore=shutil.ignore_patterns("etcd.json"))
        for key, value in {"node": 4, "address": f"{self.spare.host}:7402", "machine": "spare", "folder": str(self.spare.folder)}.items():
            self.spare.edit("vpd.toml", f"^{key} = .*", f"{key} = {json.dumps(value)}")
        self.spare.edit("vpd.toml", "^", 'log_format = "json"\n')
        self.spare.start_service("vpd")
        self.spare.await_up(4)
        for node, machine in enumerate([*self.first_three, self.spare], 1):
            machine.must("drain", node)
            machine.stop_service("vpd")
            machine.start_service("vpd")
            machine.await_up(4)
        self.assert_job_unharmed()
        lines = [json.loads(line) for line in (self.spare.root / "vpd.log").read_text().splitlines()]
        self.assertIn((4, "info", "stopped"), [(line["node"], line["level"], line["message"]) for line in lines])

    def test_a_machine_with_an_etcd_member_is_replaced(self):
        old, witness = self.first_three[2], self.first_three[1]
        old.stop_service("vpd")
        old.stop_service("etcd")
        shutil.rmtree(old.root / "var/lib/vproc/etcd")
        old.start_service("etcd")
        old.start_service("vpd")
        eventually(lambda: old.etcdctl("endpoint", "health", through=old).returncode == 0, "the new member's vote")
        old.await_up(3)
        witness.stop_service("etcd")  # So that the next change needs the new member's vote.
        old.must("drain", 2)
        self.assert_job_unharmed()

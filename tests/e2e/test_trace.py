"""The flight recorder, on machines whose clocks differ by hours."""
import json

from rig import RigTest


class FlightRecorder(RigTest):
    rig_options = {"own_clocks": True}

    def trace(self, *words):
        path = self.rig.plain / "trace.json"
        self.rig.must("trace", *words, "--last", 600, "--output", path)
        return json.loads(path.read_text())["traceEvents"]

    def test_a_trace_follows_a_ctrl_c_from_machine_to_machine(self):
        client = self.job("for node in 2 3 4; do { migrate $node; echo up; sleep 1000; } & done; wait", node=1)
        client.expect("up\nup\nup\n")
        client.signal(2)
        self.assertEqual(client.status(), 130)
        events = self.trace(client.job)
        self.assertEqual({event["tid"] for event in events if event.get("args", {}).get("job") == client.job}, {1, 2, 3, 4})
        pressed = next(event["ts"] for event in events if event["name"] == "client: interrupt")
        self.assertTrue(any(event["name"] == "commit to the store" and event["ts"] > pressed - 1e6 for event in events))
        starts, ends = ({event["id"]: event for event in events if event["ph"] == phase} for phase in "sf")
        self.assertTrue(starts)
        for arrow, start in starts.items():
            self.assertNotEqual(start["tid"], ends[arrow]["tid"])
            self.assertLess(abs(ends[arrow]["ts"] - start["ts"]), 600e6, "the clocks are not aligned")

    def test_a_silent_node_is_named_and_left_out(self):
        self.rig.unplug(4)
        done = self.rig.vp("trace", "--output", self.rig.plain / "gap.json")
        self.assertRan(done, 0, stderr="node 4 did not answer")

"""What the tests of failing nodes share."""
from harness import RETRYABLE, ClusterTest

PROMISED = 10  # Seconds from a crash to its report.
HOME, VICTIM = 4, 5  # Either may be a coordinator.


def go_to(node):
    """Just after a node has returned, a move to it may fail retryably. Any other failure ends the process."""
    return f"until migrate {node}; do [ $? = {RETRYABLE} ] || exit 1; sleep 0.1; done"


def child_on(node, body):
    """Shell text that starts `body` on `node`, as $child, and prints "up" from there."""
    return f"exec 3<&0; {{ {go_to(node)}; echo up; {body}; }} <&3 & child=$!\n"


REPORT = 'wait $child; echo "$? $WAIT_REASON"\n'
KILLED = "137 killed by node failure"


class FaultTest(ClusterTest):
    nodes = 5

    def setUp(self):
        self.cluster.await_all_up()
        self.cluster.must("balance", "off")

    def crash(self, node):
        self.addCleanup(self.cluster.admin, "restart", node)
        self.cluster.admin("kill", node)

    def pause(self, node):
        self.addCleanup(self.cluster.admin, "resume", node)
        self.cluster.admin("pause", node)

    def cut_off(self, node):
        self.addCleanup(self.cluster.admin, "heal")
        self.cluster.admin("partition", node)

    def launch(self, script, *options, node=HOME):
        client = self.job(script, "--place", "here", *options, node=node)
        client.expect("up\n")
        return client

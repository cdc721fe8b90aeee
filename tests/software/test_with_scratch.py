"""Real software on a farm that has a shared scratch folder."""
from software import EveryShot, SoftwareTest, long_form


class OnNfs(EveryShot, SoftwareTest):
    rig_options = {"nfs": True, "own_clocks": True}

    def test_a_build_spreads(self):
        self.assertSpreads("make")

    def test_a_bash_shot_spreads(self):
        self.assertSpreads("bash")


@long_form
class OnOnePageCache(OnNfs):
    rig_options = {}

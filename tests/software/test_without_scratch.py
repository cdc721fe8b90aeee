"""Real software on a farm where temporary files go to each machine's own /tmp."""
from software import EveryShot, SoftwareTest, long_form


class OnOnePageCache(EveryShot, SoftwareTest):
    pass


@long_form
class OnNfs(EveryShot, SoftwareTest):
    rig_options = {"nfs": True, "own_clocks": True}

# overload-9114: on a badly overloaded farm, the grace can end before a shot's last lines have arrived

**Found by** its author, on 40 hosts.

**How it showed.** Of 960 shots that got Ctrl-C 320 at a time, two gave 137 in place of 130, and said that their last output might be missing.

**Cause.** By reading: the rolls of what was left of the job were quick, while its last process waited for a slow client to acknowledge its output.

**Open.** The grace already stops while any node is late. Before that, on other hosts, it was 9 shots of 320. The roll would have to say that a process only waits for its output.

**Test.** None yet: it was seen only on 40 hosts.

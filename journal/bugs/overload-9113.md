# overload-9113: a machine whose link is far too slow for its nodes still loses them

**Found by** its author, on 40 hosts.

**How it showed.** With one host of 25 nodes held to 30 Mbit/s, 160 shots on 1,000 nodes kept its link full for the whole minute that we watched. Its nodes were declared dead one after another, 20 times. With two such hosts, the round had not ended after 135 s.

**Cause.** Not traced. Its log had no complaint of a missing data path, and its joiners heard no answers. So the link probably dropped most datagrams, and a node that hears nothing for 8 s, or is not heard for 7, is taken for cut off.

**Open.** Heartbeats have a higher priority only in their own machine's queue. Next to try: count what fills that link, and let a node's neighbours on its machine vouch for it.

**Test.** None yet: it was seen only on 40 hosts.

# known-4: two subreapers both collected one lost process

The simulator said that a living process's child had been given to a subreaper. The checker was right: the child's end was reported twice.

**Found by** seed 1126064522082 of the scenario `lost-between-new-subreapers`.

A parent exited, and its child was adopted, but was lost with its node before it could tell that parent so. The parent could not find the child, presumed it lost, and offered it to the subreapers that it knew of.
Meanwhile the adopter had exited too, and was handing the child to a newer subreaper, of which the parent had never heard.

An ending parent used to ask only for the child's host. Now it also hears of other nodes' claims as a parent, and asks there. If another parent has the zombie, or is handing it on, that one sees to it.
Of two that are both looking for the child, the one below gives way. To tell ending parents of new subreapers instead would have left the race, since their offer may be on its way already.

The scenario `lost-after-its-adoption` failed under most seeds, and passes now.

**Cost.** Such a parent may wait for the adopter's node. The message `Locate` names the asker's node.

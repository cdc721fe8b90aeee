# membership-30: a wide need could wait 69 s behind its own user's frames, where a test allows 60

**How it showed.** `Turns.AWideNeedIsNotStarvedByAnotherUserOrByItsOwn` began to fail when a change to membership shifted the simulator's timing. It fails on 5 of 30 seeds.

**Found by** a failing test.

**Cause.** On the other seeds the second wide need inherits the node that was emptied for the first. Otherwise a node is kept for it only once the user's later work has had eight times its cores for each need in the way, which takes 69 s there.

**Fix.** Six times. The test is unchanged, and passes on all 30 seeds.

**Cost.** A node is kept, and so partly idle, somewhat sooner for a user's own wide need.

# room-3: `need --retry` ran a frame twice at once, or not again, when a node failed in the middle of a move

A need moves one process at a time. If the destination died when only the script had arrived, the second attempt ran beside the first one's renderer. If the source died, the script exited with 137 and nothing was retried.

**Found by** an independent review of version 0.2.0 (f0d7619).

The retrier looked only at the status of the attempt's first process.

An attempt now fails as a whole. Parents move before their children. So the destination learns of a loss when a tenant there loses a child, and the source when a node to which it has sent tenants dies. Either then ends the tenants that it has, as killed by node failure. The next attempt needs a grant, and so a settled view, by when both have done that. A need without `--retry` is left alone: its script sees the status and decides.

The cases are `retried-frame-does-not-run-beside-its-first-attempt` and `frame-is-retried-when-its-node-fails-in-mid-move`.

`Mixtures.AnAttemptThatIsLostInAMoveIsRetriedAndNeverRunsBesideTheNext` crashes either node at random moments of such moves.

The messages of room have two more fields.

# Tests that changed when queued work began to wait

[The decision](../queued-work.md).

| Test | Change | Reason |
|---|---|---|
| `Files.AUsersAgentsAreLimitedButAnIdleOneMakesWay` | Now `Files.AJobWaitsForAnAgentWhileItsUserHasTooMany` | A call beyond the limit waits, where it failed. It still checks that no agent starts, that another user is served, and that an idle agent makes way |
| `Files.AgentsCannotUseUpTheDaemonsDescriptors` | Expects an agent that waits, and not `ENFILE` | The same. It still checks that the daemon has descriptors left, and now also that the agent starts later |

Two cases of open bugs now accept a refusal that says why, which is how those bugs ended. Each still fails on a wrong answer.

| Case | It also accepts |
|---|---|
| `writable-file-in-proc-outlasts-its-processs-move` | That the move is refused ([programs-15](../bugs/programs-15.md)). The file must be read either way |
| `written-page-of-a-removed-library-is-read-again-after-a-move` | That the job fails ([programs-72](../bugs/programs-72.md)) |

`real-shell-finds-its-child-in-proc-without-root` is stricter: a complaint beside status 0 no longer passes.

`frames-see-what-their-script-has-mounted` ran a `./view` that the rig no longer built, so its job failed, which the case allowed. Its control showed that.
It now mounts with `nfs-like`, and allows no failure. That found a bug: a mount by a process that had changed its rights was not noted.

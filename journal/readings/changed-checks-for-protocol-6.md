# A reading of the checks that were changed after ccae3505

Somebody who changed none of them read each change up to commit 876d1283, and asked whether the check is as strict as it was. Nothing was built, and no test was run.

**No check that existed at ccae3505 was loosened.** But the test of layouts was bypassed once, and two new cases got longer limits before their first commit.

## Checks that existed at ccae3505

| File | Finding |
|---|---|
| `Makefile`, `make/fuzz.mk` | As strict. The fuzzers now run beside the main build, with the same seed and number of runs. The recipe waits for both, and its shell line gave a failure when either or both were replaced by `false` |
| `tests/promises/list.md` | No promise was dropped or reworded. P4 and P6 each have one more judge |
| `tests/promises/checker` | Stricter. It has one more client, plot and judge, and two more planted errors. No old judge changed, and none gained an excuse. `tally.sh` makes the same six rounds unless it is asked for more. With the additions, an old seed names another run |
| Five cases in `tests/cases/holes`, and `vandal.py` | As strict. Only the protocol's number changed, from 5 to 6 |
| `tests/layout/layouts.txt` | Both versions were raised, as that test demands. **But 731a9548 then changed `ToClient` and recorded the layouts again under version 6,** which the test's own tool refuses. So the builds from 54166b87 to 543a12dc have the same number as later ones, and other messages. [ops-607](../bugs/ops-607.md) says so |
| `sim/plants/plants.txt` | One plant follows a changed line, and plants the same error |
| `tests/room/unsettled_test.cc` | Stricter. A test that was expected to fail must now pass, on the same seeds |
| `tests/net/security_test.cc` | It follows a changed signature, and has a new test |
| `tests/client`, `tests/membership`, `tests/streams`, `tests/e2e/test_python_client.py` | These only gained tests |
| `tests/shell/fuzzing.h`, `tests/shell/limits_test.cc` | The limits are the same. They are `const` where they were `constexpr` |

Nothing else in `sim` changed, nor anything in `cmake` or `.ci`, and no test was removed or renamed.

## The list of open bugs

No test that had to pass at ccae3505 is now expected to fail. Every test that `tests/cases/open.txt` has gained is new.

Eleven bugs left the list: clients-409, core-301, core-460, files-225, files-459, files-461, membership-407, room-203, room-431, security-155 and security-302. Their cases are still in the tree, unchanged, and must pass.
Sixteen others were mended in part and stay on the list, and those of their old tests that left it must pass too.

[files-222](../bugs/files-222.md) had left the list although its fix covers only the jobs of one user. After this reading it was put back, with a case for two users.

## New tests that were changed later

| Test | Finding |
|---|---|
| `jobs-status-outlasts-an-upgrade`, `StoredRecord` | As strict. The record gained a last field, so they remove that too when they imitate the previous release. The stored bytes of real farms and the assertions stand |
| `stopped-detached-job-goes-on-when-its-viewer-dies-with-its-node` | As strict. It waits for the same stop, for the same 30 s, in another process |
| `caller-gains-nothing-by-a-reused-pid` | Stricter. It greets in version 6, and first shows that its greeting gets an honest caller a ticket |
| Four other new cases in `holes` | They follow the protocol's number |
| `far-file-is-reached-by-any-name` | Stricter. It also runs in a folder with a long path |
| The plot `former_coordinators` | Harsher. The successors are now down together, which shows a bug that the first form missed |
| `retried-job-appends-its-output-once` | It is unchanged, but is now expected to fail, since the fix of [clients-548](../bugs/clients-548.md) could lose data and was undone |
| `hung-up-job-keeps-the-part-that-it-cannot-hand-over`, `hung-up-job-finds-no-end-in-the-middle-of-its-input` | They too are unchanged and now expected to fail, since the fix of [clients-546](../bugs/clients-546.md) kept handlers from saving their work and was undone |
| `jobs-create-one-wal-database-at-once` | It is unchanged. It was listed as an expected failure just after the commit that added it |

Some drafts from before a case's first commit could be read too. They do not show why they were changed.

- **`many-censuses-kill-no-node` and `jobs-with-many-needs-kill-no-node` got longer limits.** Each may take 290 s in all, for 90, and the first waits 100 and 140 s for its set-up, for 30 each. The attacks and the bystander's limits stand, and no promise sets those times.
- `user-who-takes-the-watchers-name-kills-no-node` waited in its draft for eight descriptors to be sent. As committed it watched the node for 12 s, and demanded none. After this reading it demands one.
- `signal-does-not-interrupt-a-call-on-the-clients-file` was rewritten, with one process and two long stalls for five processes and four short ones. It still fails on any call that is interrupted.
- `squashed-machine-gives-no-job-roots-group` now sets `root_squash` outright, and judges as before.
- A case for an alarm that ends a wait for another machine's lock was not kept. [files-502](../bugs/files-502.md) says that this half of its fix has no test.

## The bugs' files

Each file in `journal/bugs` that was added or changed has a "Found by" line, and every test that it names exists. No bug is called fixed by a document alone.
[ops-607](../bugs/ops-607.md) and the older [checks-3](../bugs/checks-3.md) have no test that fails without their fixes, and say so. Parts of the fixes of clients-603, core-301, files-502, ops-602, security-567 and security-620 have none either, as their files say.

The files and commit messages since ccae3505 give no name of anybody who did the work, no number from an issue tracker, and no path of the machine on which it was done.

## A second reading, up to 5414367e

Somebody else, who also changed none of it, read what changed in `tests` after 876d1283, and ran the cases named here on a heavily loaded machine. Nothing in `sim` changed.

**No check is looser than at ccae3505.** Three cases in `holes` and `layouts.txt` only follow the nodes' protocol to 7.
[core-460](../bugs/core-460.md) is back on the list of open bugs, so its two old cases are again expected to fail, which is less strict than at 876d1283. Its new case failed as described, after 13.1 s.

- **`user-who-takes-the-watchers-name-kills-no-node` does not always fail without its fix.** Of four runs on ccae3505, two passed, one failed, and one had not ended when it was stopped after 60 s. One run of its previous form was stopped likewise. The attack has to win a race.
  Its set-up now accepts "sent too late" as well, so it demands only that the daemon called the name. That removes a way to fail by chance. It passed its one run with the fix.
- **`tests/e2e/test_open_schedules.py` fails today for the right reason.** Two traces of its schedule were identical, and ended with the violation that it looks for.
  But it could go wrong in two ways. A missing `vpsim` raises an error, which counts as the expected failure. And it ignores the exit status, so a crash or a reworded message would look like a fix, although that at least fails the suite.

The cases for the two mends in 01c3a493 each failed on the build before it, and passed on the build with it, in one run each. An attack on the mends found the following, for which no case was kept.

- **The limit of 2 s on `fstat` trades a wait for a wrong answer.** With the frame's mount of the log stalled for 4 s, `fstat` of its output showed mode 600 for a file of mode 644. The build before waited, and showed 644.
  [streams-590](../bugs/streams-590.md) admits this, but at 5414367e neither the README's known issues nor `open.txt` has it.
- Each program pays the 2 s anew while the mount is stalled. Five in a row and then a hundred at once took 13 s. No line was lost, and the job ended well once the mount was back.
- **Ctrl-C still discards the rest of a paste under `stty noflsh`,** where bash runs it. It does so at ccae3505 too, so the mend did not cause it, and it is not listed. Ctrl-Z and Ctrl-\\ keep the paste.

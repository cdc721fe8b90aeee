# A second reading of the changed tests

Every change to an existing test was read by somebody who had written none of them. Three were looser at first, and have been mended. One limit remains longer, for a good reason.

## Looser at first

- `tests/upgrade`: the whole run's limit went from 240 s to 600 s for its new recipes, and each step's from 60 s to 90 s. Mended: the upgrade itself has 240 s again, and each step 60 s. Its assertions are stricter.
- `test_status.Keeping.test_a_record_and_its_receipts_last_for_keep_jobs`: it rightly follows the new rule that a record is kept while a job waits for it. But its check accepted "no such job" too, and no test reached the refusal of a job whose prerequisite's record has expired. Mended: it rejects that answer, and `prerequisites_test` reaches the refusal.
- `timed-out-frame-does-not-spoil-its-retrys-picture`: it had lost its `-o`, so no case had a timeout, a stalled mount and `-o` together. Mended: it has `-o` again, with an empty picture that is never set aside.

## A longer limit

- `ReceiptsGoWithTheLastRecordAndNotBefore`: the receipts may take 120 s to go, where they had 60 s. The earlier limit demanded a bug, since the record was still listed then. The test is stricter in what matters: the receipts never go before the record, and go within a second of it. This is a fair replacement.

## As strict

- `lib/served_by_network.sh`: the picture exists and is empty, so only the fence keeps it whole. No case that uses it waits for the file to appear. A picture that did not exist before is no longer tried there, and `lost-frame-does-not-spoil-its-retrys-picture` still passes that way.
- `stalled-flush-of-a-timed-out-frame-holds-up-no-other-job`: one more wait in its set-up. Limits and judgement are the same.
- `killed-frame-does-not-spoil-the-picture-of-its-shot-submitted-again`, and `test_a_frames_log_is_found_by_its_name`: only a message's wording.
- `sick-machine-costs-no-checkpoint`: later attempts write their output. Its judgement is the same.
- `finished-frames-are-skipped-though-the-shot-came-from-a-login`: every case now has the variable, so the control removes it.
- `renderer-that-skips-files-ends-with-whole-pictures`, `frames-have-a-runtime-folder-on-every-machine`, `ctrl-c-of-all-shots-on-slow-links-does-not-jam-the-farm`, `farm-whose-coordinators-are-overloaded-for-a-minute-loses-no-node` and `python-submits-from-a-folder-that-is-a-link-here`: spelling only.
- `deep-folder-in-dev-shm-fails-no-other-users-job`: the tree is built beside the job and moved in. Its depth, the number of jobs and the judgement are the same.
- `metrics-show-a-machine-that-has-lost-its-mount`: its folder holds a file, in the set-up.
- `add-on-does-not-join-frames-that-are-parted-by-blanks`, `blender-add-on-leaves-no-pictures-in-the-farms-tmp` and `blender-add-on-takes-an-output-path-with-no-slashes-in-front`: only where they find the add-on.
- The ten cases of `holes/` that speak the client protocol, and `vandal.py`: they follow its version and new fields. Loads and limits are the same, and their checks that the attack has begun remain.
- `upgrade-can-be-done-in-the-order-of-the-manual` was deleted. The upgrade test now takes every step from the manual in its order, and fails unless the drain has closed every node.
- `tests/e2e/rig.py`: the wait for a mount to stall is bounded, and accepts a thread that the kernel holds, which stops before it runs again.
- `bad_answers_test`, `large_farm_test`, `lossy_links_test`, `folder_proof_test` and `tests/client/services.h`: they follow changed signatures, with defaults that keep the earlier behaviour.
- `layouts.txt` is recorded anew, with both versions raised. `JobRecord.KeepsItsScriptAndInputOnlyUntilItHasSucceeded` follows a changed type.
- `bench/night.py`: waste goes unjudged only in the new mode without checkpoints. The default mishaps and limits are the same.
- `open.txt` gains only cases that are new. Those that have left it remain, and must now pass. `open_bugs.py` reads the same list from the README. `rates.txt` gains only a new case.
- `run`, `tiers.py`, `lib/sandbox`, `tests/debian/inside/on` and the programs of `tests/faults`: new groups, and the environment of a login.

## Stricter

- `frame-that-gives-0-without-its-picture-has-failed`: a failed attempt's picture no longer counts.
- `kept-frame-gives-no-wrong-answer-about-files`: the frame now looks at the file that its machine lacks, must still fail aloud, and must print nothing. A frame that never looks at it is no longer asked to fail, which is right, since its picture is the same.
- `failures-of-a-machine-are-listed-by-its-short-name`: the short name must work, and a misspelt one be refused.
- `frames-of-a-stopped-shot-can-be-skipped-and-requeued`: both orders must give 0, and the shot must then finish.
- These accepted a refusal or a loud failure, and now want success with the right result:
  - `blender-add-on-renders-a-scene-with-a-scripted-driver` and `blender-add-on-renders-a-simulation-that-is-baked-to-disk`
  - `overlapping-make-does-not-give-0-with-half-a-picture` and `retry-that-writes-nothing-does-not-pass-off-half-a-picture`
  - `redo-reaches-frames-that-a-killed-attempt-never-came-to`, `redo-reaches-frames-that-ended-just-before-a-power-cut` and `redo-renders-frames-that-the-last-attempt-did-not-come-to`
  - `requeue-starts-a-parked-frame-afresh` and `requeued-frame-of-a-lost-script-has-an-empty-checkpoint`
  - `resume-does-not-render-into-the-backup-of-its-folder` and `resumed-job-waits-for-the-job-that-it-comes-after`
  - `kept-frame-does-not-import-a-stale-python-module`, `kept-frame-does-not-take-a-local-place-for-empty`, `kept-frame-runs-the-version-that-its-models-link-names` and `kept-frame-sees-a-cache-that-was-written-under-its-lock`
- `notices_test`, `ledger_test`, `links_test`, `changing_farm_test`, `folder_proof_test`, `overload_test` and `inheritance_test` only gain tests or inputs. The night's judge gains a fault.

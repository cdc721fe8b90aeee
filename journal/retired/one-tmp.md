# Tests that one /tmp retired or changed

[The design](../one-tmp.md) has the reasons. This list is model-labelled. Somebody who did not make the change has checked it, and had four more cases ported.

## Retired cases

Needs machines to differ in what they have under one name in `/tmp`, which they no longer can.
- `answers/frames-use-what-a-third-user-has-on-every-machine`
- `holes/another-users-file-is-never-run-by-a-frame-that-cannot-move`
- `holes/another-users-file-is-never-run-by-a-placed-dash-script`
- `holes/another-users-file-is-never-run-by-a-placed-script`
- `holes/another-users-file-is-never-run-by-a-tied-script`
- `holes/another-users-file-is-never-run-however-a-program-is-started`
- `holes/another-users-file-is-never-run-though-it-comes-and-goes`
- `holes/another-users-library-is-never-preloaded-by-a-placement`
- `holes/another-users-loader-is-never-run-by-a-frame-that-cannot-move`
- `holes/frame-never-writes-into-another-users-file-that-comes-and-goes`
- `holes/leftover-in-a-private-folder-stays-private`
- `holes/planted-folder-gives-no-rights-to-a-frames-new-one`
- `holes/planted-folder-lets-nobody-write-in-a-frames-new-one`
- `holes/private-leftovers-never-go-into-anothers-folder`
- `holes/program-that-was-at-home-reads-no-planted-file-after-a-move`
- `lost/frame-removes-the-file-that-its-command-text-names-through-a-link`
- `lost/frame-that-cannot-go-home-takes-no-empty-folder-for-the-artists`
- `wrong/frame-reads-its-ninth-argument-through-a-link`
- `wrong/frame-reads-the-file-that-its-command-text-names-through-a-link`
- `wrong/frame-that-cannot-go-home-sees-that-an-older-file-exists`
- `wrong/frames-work-in-the-folder-that-their-command-text-names-through-a-link`

Guards the removal of leftovers, which goes.
- `lost/frame-on-a-shared-mount-below-tmp-survives`

The farm's file is now the one that is meant. That is a change of promise.
- `lost/workstations-job-builds-no-path-into-another-machines-tmp`, which has been brought back, and passes
- `lost/workstations-job-spares-a-file-that-only-the-farm-has-in-tmp`
- `lost/workstations-text-uses-no-other-machines-tmp`

Two jobs with --output `/tmp/log` now name one file.
- `wrong/logs-prints-no-other-machines-file`

A file that comes to the client's `/tmp` after the start is not seen.
- `wrong/workstations-job-sees-a-file-that-comes-to-its-tmp-later`

Guards the copying of leftovers, which goes.
- `holes/another-users-file-is-never-brought-as-a-leftover`

Guards the emulation of locks on a FUSE program that takes locks and tells no server. That cannot be detected, so an operator must not declare such a mount. This is a loss of cover.
- `lost/later-record-is-held-on-a-fuse-mount-whose-program-keeps-locks-for-its-own-machine`
- `lost/record-lock-holds-on-a-fuse-mount-whose-program-keeps-locks-for-its-own-machine`

Such a mount now refuses the lock. With locks at the server, NFS finds no deadlock between machines either.
- `stuck/crossed-record-locks-end-on-a-mount-with-local-locks`

Guards the reading of arguments, which goes.
- `programs/frames-spread-though-an-option-holds-the-name-of-their-caches-link`

## Ported cases

- **They make and check their files in the farm's `/tmp`,** by `use_farms_tmp`, and expect what they did: `another-users-lock-file-is-not-removed`, `background-command-finds-an-older-file-after-mktemp`, `background-command-runs-the-first-program-on-its-path`, `colleagues-closed-folder-stays-closed-where-a-frame-writes`, `command-of-a-frame-reads-the-older-file-that-it-is-given`, `confined-rm-removes-no-file-outside-its-mounts`, `copy-of-a-colleagues-folder-is-open-to-the-team`, `detached-job-leaves-the-artists-files-on-her-machine`, `drain-leaves-a-program-with-its-numbered-pictures`, `file-moved-under-a-frames-working-name-is-not-removed`, `file-that-an-acl-closes-is-not-readable-where-a-frame-writes-it`, `folder-that-a-frame-cleared-has-no-old-pictures`, `folder-that-stands-in-for-a-projects-keeps-its-group`, `frame-adds-to-an-older-manifest`, `frame-changes-an-older-file-without-opening-it`, `frame-may-touch-a-colleagues-folder`, `frame-reads-an-older-file-that-its-environment-names`, `frame-reads-an-older-file-through-a-link`, `frame-reads-the-file-that-an-option-names-through-a-link`, `frame-that-cannot-go-home-keeps-an-older-manifest`, `frame-that-cannot-go-home-mixes-no-old-pictures-in`, `frame-that-dropped-root-cannot-write-roots-files`, `frame-that-gave-up-root-takes-none-of-roots-files`, `frame-that-renames-its-draft-leaves-no-older-one`, `frame-that-writes-and-removes-a-file-leaves-no-older-one`, `frames-new-file-keeps-its-mode-when-its-link-replaces-a-private-one`, `frames-that-read-each-machines-own-database-spread`, `frames-under-need-are-not-told-that-older-things-are-missing`, `job-keeps-its-machines-files-when-a-drained-node-stops`, `later-write-is-not-undone-by-a-delayed-copy`, `later-write-is-not-undone-by-an-earlier-frame`, `leftover-keeps-its-group`, `leftovers-of-a-child-that-gave-up-root-are-not-roots`, `orphans-file-in-a-temporary-folder-comes-home`, `pattern-finds-older-files-through-a-link`, `private-file-is-not-put-in-a-strangers-folder`, `private-file-is-not-readable-where-a-frame-that-gave-up-root-writes-it`, `private-file-is-not-readable-where-a-frame-writes-it`, `private-file-is-not-readable-where-a-frame-writes-it-by-openat2`, `private-file-stays-private-when-a-frame-writes-it`, `private-folder-and-colleagues-file-stay-closed-where-a-frame-writes`, `protected-file-is-not-replaced-by-a-frame`, `python-frame-that-cannot-go-home-mixes-no-old-pictures-in`, `results-come-home-although-an-uploader-outlives-the-script`, `retried-job-leaves-its-files-where-it-began`, `script-under-need-is-not-told-that-a-file-is-missing`, `shot-that-leaves-hard-links-can-be-run-again`, `shot-that-replaces-its-files-in-tmp-can-be-run-again`, `shot-that-writes-and-links-the-same-names-can-be-run-again`, `stamp-that-a-frame-touches-is-new`, `strangers-link-does-not-become-the-users-own`, `strangers-link-on-the-way-does-not-become-the-users-own`, `two-users-take-turns-at-a-lock-in-tmp`, `what-a-frame-writes-to-a-linked-file-outlasts-a-rename-onto-it`.
- **They used `/tmp` only for a tie,** and now use `/dev/shm` or `/run`: `drain-of-a-machine-is-not-done-while-a-restarted-node-has-its-work`, `drain-that-waits-lets-a-tied-shot-finish-frames-that-need-its-machines-tag`, `drain-that-waits-lets-a-tied-shot-finish-its-queue`, `frame-that-cannot-move-changes-its-logs-mode`, `frame-that-outwaits-a-wal-database-succeeds`, `frames-after-many-removed-files-kill-no-node`, `job-with-a-scene-in-tmp-is-run-again`, `job-with-its-output-in-tmp-is-run-again-on-its-machine`, `many-leftovers-with-long-paths-kill-no-node`, `program-that-makes-many-deep-files-is-not-killed`, `programs-tied-to-two-machines-meet-at-a-fifo`, `queued-frame-leaves-its-machine-once-its-tie-has-ended`, `refused-move-prints-no-control-characters`, `tied-job-is-run-again-when-its-machines-only-daemon-is-back`.
- **They ran on mounts with local locks,** and expect the same with locks at the server. That is now the default of `file_server` and of the rigs, and "on-a-mount-with-local-locks" in a name became "on-a-file-server": `committed-rows-stay-in-a-plain-database-on-a-file-server`, `committed-rows-stay-in-a-wal-database`, `frames-hold-a-byte-each-after-a-lock-of-the-whole-file`, `frames-lock-a-record-each-by-lockf-on-a-file-server`, `frames-lock-a-record-each-counted-from-the-end-on-a-file-server`, `free-byte-is-taken-though-somebody-waits-for-the-whole-file`, `job-gets-its-turn-at-a-lock-on-a-log-that-another-jobs-workers-share`, `lock-holds-while-its-holder-is-on-another-machine`, `lock-on-a-file-server-holds-among-machines`, `lock-through-a-descriptor-that-a-drain-has-brought-keeps-others-out`, `lock-through-an-inherited-descriptor-holds-for-a-program-that-cannot-move`, `lock-through-an-inherited-descriptor-holds-on-a-file-server`, `locks-on-later-bytes-hold-on-a-file-server`, `record-locks-clash-only-where-they-overlap-on-a-file-server`, `scripts-of-two-jobs-take-turns-at-a-lock`, `two-jobs-take-turns-at-locks-on-a-file-server`, `wide-and-narrow-locks-lose-no-update-on-a-file-server`.

| Case | Change |
|---|---|
| `frames-that-share-a-folder-bring-all-and-leave-nothing`, `frames-that-share-a-folder-may-end-one-after-another` | They no longer look for copies left on other machines |
| `detached-bash-script-finds-the-artists-file` | It demands the refusal that it used to allow |
| `job-from-a-drained-machine-spares-another-machines-file`, `workstations-job-reads-no-other-machines-file` | The farm has such a file too, so that only a refusal passes |
| `workstations-local-path-is-refused-however-it-is-given` | A name that is yet to be made means the farm's, and is not refused |
| `workstations-job-reads-no-hidden-file-of-the-farms-tmp` | It expects the farm's file and the warning. That is a change of promise |
| `frames-that-cannot-move-fill-one-mapped-picture` | The job may fail aloud instead |
| `two-jobs-take-turns-at-locks-on-a-file-server` | Its `flock` and its record lock are on two files, since on NFS they meet |
| `frame-writes-a-database-that-its-script-holds-by-flock` | Its database is on the plain shared mount. On NFS the two kinds of lock meet, even on one machine |
| `job-finds-its-output-in-the-clients-file-on-a-slow-server` | The imitation is given the farm's `/tmp`, where the job stages a flush |
| `new-file-is-not-taken-for-a-moved-nameless-one` | Its nameless files are in `/dev/shm`, since one in the farm's `/tmp` ties |
| `job-with-a-scene-in-tmp-is-run-again` | It says `--place here` |
| `drain-does-not-redirect-output-into-another-machines-file`, `another-users-library-is-never-mapped-by-a-move`, `another-users-file-is-never-run-in-place-of-a-program` | The machines differ in a folder of `local_places` |
| `lock-in-tmp-holds-when-its-holder-changes-nodes` | It uses the farm's `/tmp`, so the rival has no file of its own to remove |

## Other tests

| Test | Change |
|---|---|
| `ties`: `FreeCommandsGoHomeForAnOlderFile`, `AMissingCommandIsNotSoughtAtHome...`, `AreFoundInArguments`, `MillionsOfArguments...` | Retired with going home and the reading of arguments |
| `ties`: the five of `Bringing` | Replaced by the four of `Legacy`, in which the parent goes to the file or the job fails |
| `e2e_left_behind`: nine tests of copies (trees, links, drafts, overwriting, a killed child, the first process) | Replaced by two in which the parent goes to a local disk, or the job says that it could not |
| `e2e_left_behind`: `Scratch` | The scratch folder is on the plain mount, since the imitation is not exact. Its FIFO and its flushed files are still on the imitation |
| `e2e_ties` | Ties are by `/run`, `/dev/shm` and a local disk. An argument and a closed socket no longer tie |
| `e2e_detached`, `e2e_distant_files`, `e2e_room_machines`, `e2e_spreading` | They tie by `/run` or `/dev/shm` |
| `e2e_proc` | `fuser` now fails its job. The test that gave `/bin/true` the name `inotifywait` is retired with the list of names; `watcher-hears-of-a-picture-that-its-job-writes-on-another-machine` expects the same warning for a real watch |
| `software_without_scratch` | Retired: such a farm has a read-only `/tmp`. The same shots run in `software_with_scratch` |

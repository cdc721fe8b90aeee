# clients-9607: only the submitting workstation can read a job's output, if the folder is a link there

Found by an independent test of the clients. **Mended.**

**The promise.** A job keeps the links by which its user came to its directory, and `vp logs J` prints a detached job's output.

**How it showed.** `/site/shows` is the shared folder everywhere, but on one workstation it is a link to `/site/nas`. A job from there runs, and writes its `vp-J.out`. On every other machine `vp logs` gives 1: "/site/nas/vp-J.out has been removed, or is not on this machine". `vp jobs` has that path too.

**Cause.** The record gets the workstation's physical path, by `physical_directory` in `src/daemon/job_service.cc`, and for `--output` by `fs::current_path()` in `src/cli/run.cc`.

**Elsewhere.** By reading, `vp attach`, `vp web` and Python's `logs`. A frame's `--log` is recorded by the worker's physical path, so it has the same fault the other way round.

**Fix.** The record has the output by its user's links too (`output_as_named`, stored field 260). `vp logs`, `vp attach`, Python and `vp web` read that on a machine which lacks the physical folder. Only then, since a link such as `current` may have been pointed elsewhere. A frame's `--log` is clients-9819.

**Test.** `wrangler-reads-the-log-of-a-job-from-a-folder-that-is-a-link-there`.

# clients-9607: only the submitting workstation can read a job's output, if the folder is a link there

Found by an independent test of the clients. **Open.**

**The promise.** A job keeps the links by which its user came to its directory, and `vp logs J` prints a detached job's output.

**How it shows.** `/site/shows` is the shared folder everywhere, but on one workstation it is a link to `/site/nas`. A job from there runs, and writes its `vp-J.out`. On every other machine `vp logs` gives 1: "/site/nas/vp-J.out has been removed, or is not on this machine". `vp jobs` has that path too.

**Cause.** The record gets the workstation's physical path, by `physical_directory` in `src/daemon/job_service.cc`, and for `--output` by `fs::current_path()` in `src/cli/run.cc`.

**Elsewhere.** By reading, `vp attach`, `vp web` and Python's `logs`. A frame's `--log` is recorded by the worker's physical path, so it has the same fault the other way round.

**Suggested fix.** Keep the path as the user named it too, and let a reader fall back on that.

**Test.** `wrangler-reads-the-log-of-a-job-from-a-folder-that-is-a-link-there`.

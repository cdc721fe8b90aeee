# clients-9608: a detached job's script is not copied if it was found on the `PATH`

Found by an independent test of the clients. **Open.**

**The promise.** `vp run --detach` takes a copy of the script, so you may rewrite the file once it has returned.

**How it shows.** `vp run --detach --after sim shot` names a script in a folder on the `PATH`, such as `~/bin`. It is edited while the job is queued. The job runs the new text, and gives 0. Submitted as `tools/shot`, it runs the old one. The manual's exceptions do not name this, though it calls what is on the `PATH` a program.

**Cause.** `invocation_of` (`src/cli/run.cc`) returns at once for a name with no slash that is no file here, and leaves the search to the job's shell.

**Elsewhere.** By reading, every later attempt reads the file too, and a running bash meets the rewritten text. So it is for Python's `start(["shot"])`.

**Suggested fix.** For a detached job, search the `PATH` in the client, and send the file if it is a script.

**Test.** `detached-script-that-is-found-on-the-path-runs-as-it-was-submitted`.

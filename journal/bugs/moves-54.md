# moves-54: a placed script ran another user's file in place of its own user's

A user sees: a script on another machine that cannot go home, as a tied one or dash cannot, and there runs or loads a file in `/tmp` by a name of its own choosing, gets whichever user's file has that name.

This is a sibling of [security-1](security-1.md). A bash script that was placed on another machine, and ran `/tmp/tool`, ran what an attacker had put there, with status 0.

Before a real program executes a local file that is neither its user's nor root's, it now asks whether its user has that name at home, and goes there if so. The child of a `vfork` cannot move, so its exec fails with `EACCES` if it is told to. Test: `another-users-file-is-never-run-by-a-placed-script`. It costs one `lstat` for each exec of a local path.

**Still open.** A process that cannot go home still runs the file, though the job then fails and names it. So does dash, which uses `vfork`; why it is not refused was not found. A file that is only opened, as a library or by an interpreter, is not checked. The answer to the agent's question does not yet tell "home has no such file" from "it cannot go". Tests: `another-users-file-is-never-run-by-a-tied-script` and `another-users-file-is-never-run-by-a-placed-dash-script`.

`another-users-file-is-never-run-by-a-placed-script` races, and is among the expected failures too. In one run of `make test`, one of its six untied bash frames could not go home,
for a reason that we did not find, and ran the other user's file.

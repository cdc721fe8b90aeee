# shell-10: a job below a folder that it could not search found its own folder empty

The shell kept its directory as a path. [shell-1](shell-1.md) has the fix and its cost.

Test: `script-sees-its-folder-below-a-private-one`.

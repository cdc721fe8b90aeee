# A second reading of the fixes to the shell, the commands and the terminal

## Tests that were changed

- `tests/streams/calls_test.cc` names a type so that it compiles, and `sim/shells` follows the new interfaces of files and devices. They are as strict.
- `long-scripts-sent-by-a-client-kill-no-node` and `flood-of-local-connections-holds-up-no-other-client` speak version 5. Each waits for the node's
  first good answer before it judges, and both pass. The four `descriptors-sent-to-*` cases send no greeting, so no version concerns them. They pass.

## What broke

- The marks of signals, in three ways (security-50), and the memory of past waves (security-18).
- A million unwaited children (core-17), a listing over a slow link (limits-12) and a folder that is moved far (shell-1).
- `kill -TSTP` to one frame (terminal-50), and `kill %1` to a job that had stopped for the terminal (terminal-3).

## What held

- At a terminal: a command under a wrapper that stops its group; Ctrl-Z, Ctrl-C and `fg` during `read -s -n1`, also from the background; a loop of
  shots with `set -m`; `dash -i`, `vsh -i`, and a bash that executes dash; `vp run | cat`; `read -t` with a line and with Ctrl-D; VTIME with a key.
- Sixty lines cancelled by Ctrl-C 2 to 40 ms after Enter, in a nested bash: none was run in part.
- By reading: the bounds on a job's directory, on subreapers, on a job's looks at local names, and on the notes of a terminal.

## Seen, and not explained

- Once, on a crowded machine, a bash that had just been started in `vp shell` ran a line without its first character. Ctrl-C followed that line
  by 0.4 s. Three repeats and the sixty lines above did not show it again.
- With its TCP held to 800 kbit/s behind a long queue, a node that was sending a large listing was removed. With a queue of 70 kB it was not.

## Prompts, `/dev/fd`, `/proc/self` and the job's own output

No existing test or case was changed with these fixes. Of their eleven new cases, nine fail on the code before them. The other two guard against what the fixes could break.

What broke, and was mended:

- A prompt with a command substitution, beside a trap on `CHLD` or a function named `command`, never ended. Its `$LINENO` was wrong (shell-72), as in any other prompt (shell-150).
- `/proc/self/cwd` did not follow a renamed folder (shell-73).
- `>/dev/fd/3` emptied a detached job's log after `exec 3>&1` (streams-23).
- `wait` gave 147 if the script had been stopped alone before its job was stopped and continued (shell-70).
- A spawned worker found its pipe blocking when its parent had moved (streams-21).

What held:

- With such a `PS4`: `$?`, `$!`, `wait`, `jobs`, other traps, `exec`, a closed stderr, arithmetic that assigns, a restore at every step, and moves between commands.
- `>>/dev/stderr` from three machines to one log on a caching file server, and `>/dev/stderr` from a second machine with the first one's lines before and after it. A file that was renamed, or whose name a FIFO has taken.
- `cat`, and `tar` with and without a compressor, write whole files when they are shown the client's file, also after a move and with a path of 3,700 bytes. `VP_OUTPUT_IDENTITY` does not reach the job.

Seen, and left: if such a prompt cannot be expanded, as with `${unset?}`, the complaint takes the place of the traced line.

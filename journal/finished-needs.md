# When a need is finished

**The problem.** A receipt was made when the command gave 0, unless something was known to have disturbed it. Independent tests got receipts for half a picture in three ways:
a launcher that returned early, a feeder that died, and a stdin that was taken away. Each was a harm that nothing had reported. So a receipt now wants proof, which `Undertaking::is_finished` judges.

## That every process has ended

| Option | Verdict |
|---|---|
| The command's exit waits for its descendants | A need that leaves a server would never end |
| No receipt if a descendant lives | It refuses `tee` in a process substitution, and Python's resource tracker |
| The hold issues it, when its last tenant leaves | A hold is on two nodes in a move, inner needs have none, and helpers leave it |
| Count forks and exits | A grandchild's exit can stand in for its lost parent's |
| **Each fork puts one number in parent and child, by exclusive or. An ending process hands its sum to another of the need** | Built. The sum is 0 only when all have been heard of. Whatever is lost on the way costs a receipt, and can make no wrong one |

The outputs are still stamped at the command's exit. After that the script goes on, and a write could be anybody's. So a launcher whose renderer writes later is run again in each attempt, as before.

## Stdin

| Option | Verdict |
|---|---|
| A `/dev/null` that cannot be read | The old rule. Python and Perl pass over the error |
| Status 2 for any file or pipe | `make -j` and `while read` give one to every frame |
| Pass it on, and give no receipt if it is read | A frame would eat its loop's list, and could not be retried |
| **A stream whose reader is ended** | Built |

ffmpeg polls its stdin for a key, and reads it if it is ready. To spare it, the stream was at first ready only for a poll that waits. But then `if read -t 0; then cat; fi` made an empty picture in silence.
So it is always ready, and [a look for a key](bugs/clients-2208.md) is interrupted instead. A terminal is still replaced by `/dev/null`.

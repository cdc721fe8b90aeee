# night-2102: Python's look for a key is ended under `need -o` in a loop over a list

**Found by** reading, as what the mend of [clients-2208](clients-2208.md) leaves.

**Cause.** Python repeats an interrupted read by itself.

**Open.** It is shown by `python-frame-that-looks-for-a-key-runs-in-a-loop-over-a-list`.

**No rule about calls can mend it.** A look for a key is a select that does not wait, and a read of one byte. `read -t 0 && read -n 1` makes the same two calls, and wants the byte. The first must succeed without it, and the second must not.

| Answer | What goes wrong |
|---|---|
| Never ready, or an end of file | The filter makes an empty picture, with status 0 |
| The reader is ended | Every ffmpeg in a loop is |
| A private copy of the real bytes | ffmpeg quits at the `q` of `seq010`, with status 0 |
| Never ready if the script has read from it | It is unknown for a real pipe, and false of the pipe that `make -j` gives |

**An independent reading of the argument.** It holds. The contract says that a command which reads a stdin that `-o` has withheld fails aloud, whatever it does with the error, so ending this program is what is promised. To give it the real stdin and no receipt would match Linux, but the contract rules that out.

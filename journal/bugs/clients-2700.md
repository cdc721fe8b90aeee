# clients-2700: a filter that selects and reads a byte takes its withheld stdin for empty

Found by an independent test of the mend of [clients-2208](clients-2208.md), which has caused it. **Open.**

It leaves an empty picture, with status 0, as in release 0.3.0.

**Cause.** That is how ffmpeg looks for a key, so the read gets EINTR, and this filter stops at any error. That mend stays, since without it every ffmpeg in a loop is ended.

**Test.** `frame-that-selects-and-reads-a-byte-makes-no-empty-picture`.

**Mended for a poll that waits.** Only a read after a poll with no time to wait is interrupted now. A program that would wait for its stdin wants input, and is ended.

**Loud for an empty picture.** A need in which a read was interrupted so has failed if a file of its `-o` is empty: `frame-that-glances-and-reads-a-byte-makes-no-empty-picture`.

**That left** a filter that also writes something of its own, such as a header. Its calls and their outcome are those of a short ffmpeg, and [night-2102](night-2102.md) says why no answer serves both. These were weighed too:

| Way | What is wrong with it |
|---|---|
| Give a NUL, which is no key | A filter takes it for data |
| Fail a program that never looks again | ffmpeg looks only once if it is quick |
| Interrupt only if the stdin is the parent's too | `make -j` and Python give each child a pipe of its own |

**Loud for a stdin that is no loop's list.** The withheld stream says whether it could be one (`Streams::may_be_list`), and if not, any reader is ended:

- a regular file at offset 0. A loop has always read a line of its list first. The shell asks the file's home, so this holds for any caller, and for the job's own stdin;
- a real pipe that holds data, and of which the need has the only reading end, as in bash's `decode | need -o picture filter`. The agent looks as `need` is executed. `vsh` refuses that form at once.

The tests are `frame-that-glances-and-reads-a-byte-makes-no-half-picture` and `frame-that-glances-at-any-stdin-of-its-own-makes-no-half-picture`.

**What no fix reaches** while ffmpeg is spared is a stdin that the script shares, and may have read from: `frame-that-glances-at-the-rest-of-a-scripts-stdin-makes-no-half-picture`.
`while read -r title; do need -o picture filter-of-one-record; done <scenes` and `while read -r clip; do need -o movie ffmpeg ...; done <list` give the need the same descriptor at the same offset, and both programs make the same two calls, pass over the error and write a file.
One needs the bytes and the other must not have them, so any rule that sees only descriptors and calls is wrong for one. The same holds of a pipe that another process can read too, as in `decode | wrapper`.
The case's own form, with one filter and no loop, could be told apart afterwards, since nobody reads the rest. So could a loop that breaks early, which is why that is no rule.
A pipe whose writer is late is empty when the filter looks, so on Linux too the filter finds nothing.
The only whole fix is to end every reader, as the contract says, and have every ffmpeg in a loop take `-nostdin`. That is to delete `only_looks_for_key` and `Outcomes::check_sizes`. It fails an ordinary shot, aloud, to catch a filter that passes over an error, so it was not chosen.

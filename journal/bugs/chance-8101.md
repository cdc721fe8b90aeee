# chance-8101: the move of a shell that was just forking was refused

**Found by** chance failures of the control of `need-with-local-tmp-has-its-own-folder`, and probably of `make-does-not-give-0-when-its-shell-function-is-lost`.

`vp migrate` gave 1, with "it shares its offset in ... with another process". A moment later it would have succeeded.

**Cause.** From `fork` until it closes them or executes a program, a child has all its parent's descriptions, such as that of a shell's script.

**Fix.** These refusals may now pass, as that for a file in `/proc` does: a shared offset, event descriptor, licence connection or new opening of a pipe. The program runs on and is asked again, for some 300 ms in all.

**Test.** `program-that-keeps-forking-can-be-moved`. Before, 12, 14 and 15 of its 30 moves were refused.

**Cost.** Where the sharing lasts, the refusal comes 300 ms later, and the program is stopped 25 times and not once. A placement does not wait.

**Not built.** To wait only while some child has yet to execute a program. A description also counts as shared when another process changes its own too fast to be compared, and that passes too.

**What remains.** A socket pair or shared memory that a child has is still refused at once. The first is refused without stopping the program, on purpose.

# clients-3006: a retried need can find its input empty

Found by an independent test of the clients.

A `need --retry` that has read from a socket, which is what Node.js gives it as stdin, or from a named FIFO on another descriptor, is tried again without that input, and can give 0.

**Cause.** `is_watched` leaves out sockets, terminals, and named FIFOs other than stdin.

**An earlier mend.** An end of a socket pair that is only stdin, and a named FIFO that is open only for reading, are watched as a pipe is. If the attempt has read from one there is no retry, and the job fails.

**Wrong guess.** That watching them was enough. Their home answered a mark with the error of `lseek`, so a need that had read nothing was not retried either. It now gives their count of use.

**Cost.** An attempt's programs read these through the daemon. As with a pipe, a failed attempt is not tried again if another need has read from the FIFO meanwhile.

**That left it open** for any other socket: `retried-need-gets-no-empty-input-from-a-side-socket`. A proxy cannot stand for a socket that goes both ways, and to refuse a retry to every need that holds one would fail jobs that succeed today.

**Fix.** A need that holds a socket whose use cannot be seen is not tried again. It says so as it starts, and the job fails if it would have been.

**Test.** `retried-need-gets-no-empty-input-from-a-side-socket`.

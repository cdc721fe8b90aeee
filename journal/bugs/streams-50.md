# streams-50: bytes that were kept for a killed reader are not given to another

A read from a kernel pipe that has been made, but may not yet be seen because the client is silent, is kept for its caller. If the caller is killed, nobody gets
those bytes.

**Found by** the authors of version 0.2.0, who recorded it as a limit. An independent review of that version (f0d7619) listed it.

This is no bug, by reasoning; it was not staged. The read was made while its caller lived, since a call on a pipe that is in flight holds up a death. On Linux
too, a process can be killed after its read has taken bytes and before it has used them. To give them to another reader would be wrong, since a real program at
the home may already have read the bytes that follow.

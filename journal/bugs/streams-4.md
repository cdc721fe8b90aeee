# streams-4: a finished writer's bytes were lost, and the reader saw an end of file

A process's end exposed the job's kernel pipes only if it was a real program at that moment. One that had executed `vsh` or `need` exposed nothing.

**Found by** an independent review of version 0.2.0 (f0d7619).

A real program that becomes a shell is now recorded as a writer of those pipes.

Test: the case `finished-writers-lines-are-not-lost-in-silence`. It cost nothing.

# programs-7201: `need` cannot pass on a session keyring

**Found by** reading. `need` and `vsh` end the real process, and the frame began without its keys, in silence.

**Made loud.** A program that has joined a session keyring or added a key to one is refused both, and the job says why (`need-does-not-drop-a-session-keyring`).
To refuse every user of keyrings would fail launchers that only use Kerberos, whose keys are the user's or the process's own.

**Open.** No process can join another's anonymous keyring, and some keys cannot be read, so they cannot be copied either. The real process would have to stay, and fork the frames. The case is `need-passes-on-a-session-keyring`.

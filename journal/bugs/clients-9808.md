# clients-9808: vp logs printed another file, or missed a log that was there

Found by an independent test of the clients. **Mended.**

**How it showed.** It printed the reader's own `/tmp/frame.log` with status 0. After a resume it looked in the folder of an attempt that never ran the frame. On NFS, `-f` never saw a log that was made after its first look.

**Cause.** `vp logs` opened the path as it stood, where `vp web` asked a node. It read only the latest attempt. Nothing refreshed the folder of a name that NFS had cached as missing.

**Fix.** Both use `cli/jobs_files.h`, and read the shot in detail. `OutputFile` refreshes the folder before each open, and `-f` follows a change of path.

**Cost.** One more call to the file server for each poll. The web's grid reads an ended job's earlier attempts too.

**Test.** `logs-prints-the-frames-own-log`, `logs-finds-the-log-of-a-frame-that-a-resume-has-skipped`, `logs-follows-a-queued-frame-on-nfs`.

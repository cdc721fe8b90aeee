# clients-4112: a retry sends a real script back in a list that both read

Found by an independent test of the clients.

If a `need --retry` and its bash script both read one open file, a retry gives out again the lines that the script has taken since, and the job gives 0.

**Cause.** Reads by a real program at the home of the file are not counted, so `is_shared` is false. The offset is compared with what the attempt used only if that attempt has moved.

**An earlier mend.** A file's home also adds up the seeks with `SEEK_CUR`, and what was read from its loans. If the offset of a read-only file is further on than the counted calls explain, somebody else has read it. There is then no retry, and the job fails and says why, as it does when a script of `vsh` has read on.

**Not built.** To compare the offset with the bytes read alone, as for an attempt that has moved. bash reads a block and steps back, and `tail` jumps ahead, so that would refuse retries that are sound.

**Cost.** Two numbers more in `Use`, which goes between nodes and to clients, and is not stored.

**That left it open** if the attempt has used another kind of seek, or the file has outlived its home, since the distance is then unknown. The home would have to ask for the offset before each such seek. A file that is open for writing too is not compared.

**Fix.** A file on stdin is opened anew for the need, so the script's offset is never moved back. If both have read, the job fails and says why. The cases' controls, in which both read at once, now take turns.

**Test.** `need-that-seeks-does-not-send-its-script-back-in-a-shared-list`.

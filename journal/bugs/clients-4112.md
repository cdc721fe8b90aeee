# clients-4112: a retry sends a real script back in a list that both read

Found by an independent test of the clients. **Open.**

If a `need --retry` and its bash script both read one open file, a retry gives out again the lines that the script has taken since, and the job gives 0.

**Cause.** Reads by a real program at the home of the file are not counted, so `is_shared` is false. The offset is compared with what the attempt used only if that attempt has moved.

**Test.** `retried-need-does-not-send-its-script-back-in-a-shared-list`.

# clients-9818: vp nodes left empty columns blank in a pipe

Found by an independent test of the clients. **Mended.**

**How it showed.** `awk` and `read` took the next column for `tags` or `devices`.

**Cause.** They were empty texts, and not empty cells.

**Fix.** They are `-`, as in other tables. JSON is as it was.

**Cost.** None.

**Test.** `nodes-has-no-blank-column-in-a-pipe`.

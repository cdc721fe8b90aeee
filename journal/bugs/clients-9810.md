# clients-9810: vp web showed an earlier render's picture

Found by an independent test of the clients. **Mended.**

**How it showed.** After one slow read, the next question about that path got the old bytes, however much later.

**Cause.** A late reading was kept by its path alone, for ever.

**Fix.** Its key has the attempt too, and one that nobody has asked for in 5 s is dropped.

**Cost.** None.

**Test.** `web-shows-no-picture-of-an-earlier-render`.

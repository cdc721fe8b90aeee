# clients-548: `vp run --retry shot >>all` left the lost attempt's lines in the file

They were there twice, with status 0, although a file that has had nothing else is to be cut back.

**Found by** an independent test of the clients.

**Cause.** The client left alone any file that it appends to.

**Fix.** It notes such a file's size at the start, and cuts back to that if the file has grown by just what it wrote. It asks the file's server for the size.

**Test.** `retried-job-appends-its-output-once`.

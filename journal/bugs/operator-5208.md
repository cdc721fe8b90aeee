# operator-5208: a drain fails a script that it has held for an earlier frame

Found by an independent test of the mend of [operator-4902](operator-4902.md). **Open.**

`vp drain --wait` keeps a script on the node for a frame with a local cache. The next frame therefore begins there, and the drain moves the script away from that one's local picture, so the job fails.

**Cause.** `Drain::anchors_among` (`balance/drain.cc:112`) lets no process that was born during the drain hold its job, though it was born there only because the drain held its parent.

**Fix.** The mend of [operator-4902](operator-4902.md) was undone.

**Test.** `drain-does-not-fail-a-script-that-it-has-held-for-an-earlier-frame`.

# operator-3000: `vp resume` runs a script from a folder that another user has made

If a job's folder was removed from a shared one, another user can make his own at that path, and `vp resume` runs his script as the job's user.

**Found by** an independent test of the operator's tools.

**Cause.** `take_namesake` (`shell/run/start.cc:67`, the mend of clients-2211) takes any folder at that path, whoever owns it. `was_resumed` stays set, so a later automatic attempt does so too (seen once). `vp jobs` shows everybody the names.

**Fix.** The new folder, and each link on the way to it, must be the job's user's or root's.

**Test.** `resume-runs-no-script-from-a-strangers-folder`.

**Cost.** A folder that a colleague has restored is refused by name, since nothing tells him from a stranger.

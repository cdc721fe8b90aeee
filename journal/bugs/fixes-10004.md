# fixes-10004: `df` ends a kept frame on a farm with a local place

Found by an independent test of the fixes. **Mended.**

**Promise.** A kept frame cannot use `local_places` away from its job's home. This one reads and writes nothing there.

**How it shows.** A wrapper logs `df -h` before it renders. On any machine but the job's home, the kept frame is ended with 126: "it used /mnt/ssd, which is in a local place". Its `--retry 2` does not save it. So does `ls -l` of the folder above, or a search of a `PATH` that has a folder there. All three gave 0 before.

**Cause.** The watch now walks the path of every call, also of `statfs` and `lstat`, and `FileWatch::check` (`keeper/file_watch.cc`) ends the frame for any `only_at_home`. Another frame goes home, but a kept one cannot.

**Fix.** A call that only describes the place's own top passes, and sees an empty folder. For the rest, the frame starts afresh on another machine. So one whose `PATH` has a folder there can run only at home, as is so for other frames.

**Test.** `kept-frame-may-log-the-free-space-of-its-machine`.

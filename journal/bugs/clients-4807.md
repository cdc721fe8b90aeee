# clients-4807: `cp /dev/stdin` refuses a far removed file if it is free to move

Found by an independent test of the fixes to the clients. **Open.**

`cp /dev/stdin` and `install` say that bash's long here-string "was replaced" if they start on another node and nothing keeps them there.

**Cause.** `stat` shows the digest on device 0. Then `open_far_file` (`src/native/calls/distant.cc:405`) moves the program to the file's home, where `fstat` shows the real inode. The earlier case has a tag, which forbids that move.

**Test.** `moved-script-can-copy-its-long-here-string`.

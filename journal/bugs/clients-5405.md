# clients-5405: a need cannot link, or copy a range into, its side file

Found by an independent test of the fixes to the clients. **Open.**

In a job that can be tried again, a `need -o` gets EXDEV when it links an inherited O_TMPFILE, and EINVAL from `copy_file_range` into a side file, even on the file's own node.

**Cause.** `find_side_files` (`src/shell/deed.cc:286`) has the program given a proxy, and these calls meet it. So does `dlopen` of a removed library with mode 644.

**Fix.** A nameless file that is open for writing gets no proxy, and its need no receipt. `copy_file_range` into a named side file still gives EINVAL, and has no case.

**Test.** `need-can-link-the-temporary-file-that-it-inherits`.

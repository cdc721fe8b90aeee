# clients-6906: a resumed CRLF script with a long first line is not refused

Found by an independent test of the fixes for clients-6112.

`vp resume` does not refuse a script that now has Windows line ends if its first line has over 255 bytes. It can give 0 with its pictures under other names.

**Cause.** `read_first_line` (`src/shell/run/start.cc:150`) still looks at only 256 bytes.

**Fix.** `read_first_line` (`base/first_line.h`) is the one reader, for `vp run`, a resumed job and `vsh`. It strips a carriage return first, and gives `vsh` a script only if the line is missing or has nothing but options. All else goes to `execve`.

**Test.** `resumed-script-with-a-long-first-line-and-windows-line-ends-is-refused`.

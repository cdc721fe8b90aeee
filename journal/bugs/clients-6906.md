# clients-6906: a resumed CRLF script with a long first line is not refused

Found by an independent test of the fixes for clients-6112. **Open.**

`vp resume` does not refuse a script that now has Windows line ends if its first line has over 255 bytes. It can give 0 with its pictures under other names.

**Cause.** `read_first_line` (`src/shell/run/start.cc:150`) still looks at only 256 bytes.

**Test.** `resumed-script-with-a-long-first-line-and-windows-line-ends-is-refused`.

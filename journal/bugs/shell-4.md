# shell-4: `vp shell` dropped typed characters

`rm café*` ran as `rm caf*` where the locale was C or missing, and tabs vanished. libedit drops what its locale cannot print, we dropped what did not
decode, and the tab had no binding.

**Found by** an independent review of version 0.2.0 (f0d7619).

The editor now falls back to C.UTF-8, and is off if the locale is not UTF-8. A byte that does not decode or print goes through libedit as a character
for private use, and is put back afterwards. The tab inserts itself.

Test: `typed-command-reaches-the-shell-whole`. The cost is that lines are not edited in an eight-bit locale.

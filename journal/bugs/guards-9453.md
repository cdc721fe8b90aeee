# guards-9453: one `need --each --chunk` got a node declared dead

An `-i` of half a megabyte of `{}` held its node for 16 s.

**Found by** an independent test of the guards between users.

**Cause.** Names were measured with frame 0, placeholders cost nothing, and a step paid for the number of names and not for their bytes.

**Fix.** Names are measured with the widest frame, each placeholder counts as 16 bytes, and a step pays by bytes.

**Cost.** A chunk near the limit of 16 MiB may now be refused.

**Test.** `chunks-with-long-names-kill-no-node`.

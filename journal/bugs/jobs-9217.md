# jobs-9217: `--redo render.2~2` also rendered `render.2`

The first pass's picture was made again, and a skip of it undone.

**Found by** two independent tests.

**Cause.** The `~2` was dropped.

**Fix.** The redo names that need's first `-o` too. If that does not tell it from its namesakes, it is refused.

**Cost.** None.

**Test.** `redo-of-one-of-two-namesakes-spares-the-other`.

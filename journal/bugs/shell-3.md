# shell-3: `vp run` lost the options of a script's first line

`#!/bin/sh -e ` with a trailing blank lost its `-e`, and anything below `/dev/`, such as `/dev/shm`, was run as the text of `vsh -c`. `vp run` took
only what followed the last blank, and tested for the prefix `/dev/`.

**Found by** an independent review of version 0.2.0 (f0d7619).

`vp run` and the shell now share one parser, `base/first_line.h`, which passes on every option. Only pipes, `/dev/stdin` and `/dev/fd/N` are sent as
text. Their first line counts too, and one that names another interpreter is refused.

Tests: `first-line-with-a-trailing-blank-keeps-its-option`, `script-in-dev-shm-keeps-its-first-line` and `first-line-keeps-every-option`.

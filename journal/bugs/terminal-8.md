# terminal-8: A read with VMIN at 0 waited for ever

The client read its terminal only once there was something to read.

**Found by** an independent review of version 0.2.0 (f0d7619).

With VMIN at 0 it now answers with nothing, once VTIME has passed.

`look-for-a-key-returns-when-none-is-pressed` shows it.

It has no cost.

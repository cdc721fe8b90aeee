# shell-960: a long `kill` could signal a stranger

`kill` refuses the PID of a child that has ended, since another process may have that number by now. It checked 4,096 operands at a time. But it then signalled the next 4,096, which reached past the checked ones by as many as it had refused.

**Found by** a trace of `bench/shapes/list.sh`, which asked who owned 7,812 numbers of ended children. `LongKill` in `tests/client` counts those questions. No stranger's signal was staged.

**Mended.** The check and the call now use the same fixed blocks of operands.

# core-13: a stop was never reported if a real program executed vsh at that moment

The report waited in the stand-in for the agent to say that the program had halted, and both were destroyed when the shell took over. The stand-in now gives the report as it hands over, since the real program can write no more by then.

**Found by** an independent review of version 0.2.0 (f0d7619).

Test: `stop-of-a-program-that-executes-vsh-is-reported`. It costs nothing.

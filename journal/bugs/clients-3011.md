# clients-3011: quotes after `env -S` are misread

Found by an independent test of the clients. **Open.**

With `#!/usr/bin/env -S sh "-e"`, `vp run` drops the option and gives the script two more arguments.

**Cause.** `interpreter_and_options` keeps the quotes, so vsh takes that word for the script's name.

**Test.** `quoted-option-on-a-first-line-is-an-option`.

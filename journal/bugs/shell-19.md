# shell-19: three scripts held a daemon until it was declared dead

The parser copied all pending here-documents for each substitution, and now moves them. A prompt's expansion ran in one step with its work uncounted,
and now counts all of it, as `${*:+}` counts its search. A job's state was found by visiting every stage, and now comes from two counts. `jobs`,
`wait` and the reaping of a long pipeline count their work too.

**Found by** an independent review of version 0.2.0 (f0d7619).

Tests: `command-with-many-here-documents-kills-no-node`, `trace-prompt-with-many-expansions-kills-no-node` and
`wait-for-a-long-pipeline-kills-no-node`.

`Effort` was given no clock. A loop that counts nothing would never consult it, and a script's answer would depend on its node's load.

# programs-2101: a need that inherits a pseudo-terminal or a memfd cannot leave its node

**Open.** It is what remains of [programs-1003](programs-1003.md) and [programs-1008](programs-1008.md), whose fix keeps such a need on its node. If it asks for another kind of node, the job fails and is told why.

The cases are `need-on-another-node-keeps-its-wrappers-terminal` and `need-on-another-node-can-open-an-inherited-memfd`.

A terminal needs a home that serves its requests and its job control, which only the client's has. A memfd could be opened anew at its home, as a removed file is, but could not be mapped from afar.
So a need would have to stay if its node can meet it, and leave only otherwise. Neither was built.

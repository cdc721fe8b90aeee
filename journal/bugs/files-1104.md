# files-1104: errors on the paths of data were dropped

Found by reading, in an independent test of 0.3.0. None was shown on a running farm.

| Where | What was dropped | Now |
|---|---|---|
| `files/digests.cc` | A failed read gave the digest 0, so files were compared by size and time | It gives the error |
| The same | On a file system with whole seconds, a rewrite within the second kept the old digest | Such a time settles after 2 s |
| `streams/own_appends.cc` | A client that could not describe its file took it for no keeper's, and appended by itself | The append fails |
| `files::refresh` | A log's size could not be fetched, and the append went to the old end | The call fails |
| `files/redirected_file.cc` | The error of the close after an append | The append fails |

**Tests.** `Digests` and `DroppedErrors` in `tests/agent`, and `OwnAppends` in `tests/streams`.

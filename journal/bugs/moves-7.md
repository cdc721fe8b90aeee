# moves-7: mappings were weaker after a move

`mprotect` gave `EACCES` on a shared mapping of a file that had been opened for writing, `mremap` gave `EFAULT` on a mapping that had been in three parts, and a window on a closed memfd gave SIGBUS when it was grown.

**Found by** an independent review of version 0.2.0 (f0d7619).

A shared mapping whose file was opened for writing now refuses the move, as a writable one did. The copy opens each file once for all its mappings. The size of a nameless file that is only mapped cannot be asked for, so the source maps the page beyond each view, and refuses if that exists.

Tests: `mapped-file-can-be-made-writable-after-a-move` and `mappings-can-still-grow-after-a-move`. The second passes by a refusal, so nothing tests the single opening alone. While memory is copied ahead, a mapping that grows is mapped through a new opening, and may then not merge with an older neighbour.

# programs-2: a short-lived thread made shared pipes, files and memory look private

A log that a threaded parent shared with its children lost lines, and children's output was lost. Other processes were looked at through their newest thread. One that is ending shows no descriptors and no mappings, which was taken for sharing nothing.

**Found by** an independent review of version 0.2.0 (f0d7619).

Every such look now goes through `look_into`, which tries one thread after another until one has lasted throughout the look. A look that fails means "shared". A file of `/proc` that is cut short by an error reads as empty, and an empty look at the moving process itself refuses the move.

Tests: `shared-log-is-whole-when-threads-come-and-go`, `output-reaches-a-parent-whose-threads-come-and-go` and `shared-memory-stays-shared-when-threads-come-and-go`. It costs one or two `readlink` calls for each look.

// A keeper: it holds one kept frame, and outlives the daemon that started it. docs/internals/keepers.md has
// the design.
//
// Invariants:
// - The frame runs only under the lease of a daemon that is connected, and has an attempt for it.
// - The keeper opens no shared file, and waits for nothing but `poll`. So it can always freeze the frame, and
//   its death kills the frame at once.
#pragma once

namespace vproc::keeper {

// `title` is argv[0], which each child overwrites with its own name.
[[noreturn]] void run(char* title);

}  // namespace vproc::keeper

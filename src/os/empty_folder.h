// Removes a tree that a user has made, of any depth, with few descriptors and little stack.
#pragma once

#include <string>

namespace vproc::os {

// It follows no link, and enters no mount. What cannot be removed stays. A missing name is no error.
void remove_tree(int folder, const std::string& name);
// The same, for all that the folder holds. An O_PATH descriptor will do.
void empty_folder(int folder);

}  // namespace vproc::os

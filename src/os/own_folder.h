// Opens a folder whose name another user could have taken, or could replace. Work from the descriptor
// afterwards.
#pragma once

#include <fcntl.h>
#include <sys/stat.h>

#include <functional>
#include <initializer_list>
#include <string>

#include "base/errnos.h"
#include "os/fd.h"

namespace vproc::os {

// A file server may give root's files to one of these.
inline constexpr uid_t nobody = 65534, nfs_nobody = -2;

// With O_PATH. Gives EEXIST for a folder that is not ours, and for anything else, a link above all.
OrErrno<Fd> open_folder_if(const std::function<bool(const struct stat&)>& is_ours, const std::string& path,
                           int start = AT_FDCWD);
OrErrno<Fd> open_folder_of(std::initializer_list<uid_t> owners, const std::string& path,
                           int start = AT_FDCWD);
OrErrno<Fd> open_own_folder(const std::string& path);  // Of this process's user.
// The same, but if it is missing it is made, for that user alone.
OrErrno<Fd> enter_own_folder(const std::string& path);

// For calls that take no descriptor.
inline std::string path_through(const Fd& folder) { return "/proc/self/fd/" + std::to_string(folder.get()); }

}  // namespace vproc::os

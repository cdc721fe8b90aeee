// Reads and writes the file by which a shared folder is known. Both may wait for its file server.
#pragma once

#include "base/errnos.h"
#include "mounts/folder_sighting.h"

namespace vproc::os {

// It has the folder mounted, if that is an automounter's task.
OrErrno<mounts::FolderSighting> look_at_folder(const std::string& path);
// The same, once it has been given a marker, unless it has one or takes none.
OrErrno<mounts::FolderSighting> mark_folder(const std::string& path);
// The same, with a new marker in place of the one that it has.
OrErrno<mounts::FolderSighting> mark_folder_anew(const std::string& path);
// One that is there already stays.
OrErrno<void> put_marker(const std::string& folder, const std::string& marker);

}  // namespace vproc::os

// Goes along a path as the kernel is about to, and refreshes whatever the kernel would otherwise take from a
// stale cache. Every call on a path is walked first, be it vsh's or a real program's.
#pragma once

#include <fcntl.h>
#include <sys/stat.h>

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/errnos.h"
#include "files/acting_as.h"

namespace vproc::files {

class SharedPaths;

// A path, as a call was given it.
struct Route {
  // What the call does with the thing at its end.
  enum class Aim : std::uint8_t {
    name,  // Makes, removes or renames it.
    look,  // Reads or changes its attributes.
    open,  // Or enters it.
    load,  // Reads it, with no descriptor that is swept.
    run,   // Its interpreters are walked too.
  };
  std::string path;
  Aim aim = Aim::look;
  bool follows_last = true;
  pid_t thread = 0;       // Whose root, working directory and descriptors count. 0 for this process's.
  int folder = AT_FDCWD;  // Where a relative path starts.
  bool is_folder_root = false;
  std::optional<Maker> maker;  // A file server may let this user in where it keeps root out.
  bool is_own_look =
      false;  // vproc's, which fails no job if a shared folder is bare. It finds nothing there.
  bool may_see_cover = false;  // It may end at the top of a local place away from home, which is empty.

  std::string link_to_folder() const;  // In the thread's folder of /proc.
};

struct Reached {
  std::string path;  // Absolute, and through all links. Past a missing name, or in /proc, it is as given.
  std::uint32_t type = 0;  // The S_IFMT bits, or 0 if the walk did not get there.
  std::uint64_t device = 0, inode = 0;
  std::uint64_t size = 0;  // Only on the machine's own disk.
  bool is_cached = false;  // It is, or would be, among what needs refreshing and flushing.
  // What of it another machine may have otherwise: the path with its links, if it ends on this machine's own
  // disk, or else the last link there on its way.
  std::string own_way;
  bool ends_on_own_disk = false;
  // If so, the names there that decided where: each link, and then the last that was looked up.
  std::vector<std::string> own_steps;
  bool lacks_interpreter = false;
  bool is_prompt = false;       // It ends on a disk that is worth waiting for.
  bool has_more_names = false;  // After the last that was looked up.
  bool has_passed_proc = false;
  std::optional<OrErrno<struct statx>>
      status;  // All of the last step's, if the walk has happened to get that.
};

// The flags with which to open it. NFS fixes an append's offset at once. If the append then waited in the
// cache of a node that is declared dead, it would land on what the log's next keeper has appended.
inline int flags_to_open(const Reached& file, int wanted) {
  const bool appends = (wanted & (O_APPEND | O_PATH)) == O_APPEND && (wanted & O_ACCMODE) != O_RDONLY;
  return appends && file.is_cached && (file.type == 0 || file.type == S_IFREG) ? wanted | O_DSYNC : wanted;
}

// It fails only if the call must fail too: with `refused_mount` or `only_at_home`, for a shortage, or as the
// server did. A path that is merely wrong is left for the call to find so. It may wait for a file server.
OrErrno<Reached> walk(SharedPaths& shared, const Route& route);
// The same, but it gives EAGAIN rather than wait or refuse.
OrErrno<Reached> walk_at_once(SharedPaths& shared, const Route& route);

}  // namespace vproc::files

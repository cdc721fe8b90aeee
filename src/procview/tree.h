// What is at each path of a job's /proc. Most things are links into the machine's own, which is mounted below
// it. The caller follows those with its own rights, and reads and writes at the kernel's speed.
#pragma once

#include <map>
#include <span>

#include "base/errnos.h"
#include "procview/texts.h"

namespace vproc::procview {

using Path = std::vector<std::string>;  // Empty for /proc itself.
using Entries = std::map<std::uint32_t, Entry>;

struct Item {
  std::uint32_t mode = 0;
  Uid owner{};
  std::string text;  // Of a file or a link.
  // In a folder: each name, and its S_IFMT bits or 0.
  std::vector<std::pair<std::string, std::uint32_t>> names;
  bool names_proxy = false;         // The link's text is not for the caller, but for Ask::link.
  bool may_lead_to_stream = false;  // The caller is following this link to a pipe or terminal of another's.
};

enum class Depth : std::uint8_t { attributes, contents };

// What must be asked of the cluster first: nothing, one process by its PID, or with 0 all of them.
std::optional<std::uint32_t> needs_of(const Path& path, Depth depth, const Caller& caller);

// Whether the path is about no process, so that what is there does not change.
bool is_constant(const Path& path);

// Of a look at the descriptors of a process that is not a real program on this machine. The caller gets
// EACCES, which tools such as fuser take for "nothing is open".
inline constexpr int hidden_descriptors = EKEYREJECTED;

// `known` has the answer to `needs_of`. EAGAIN if that is out of date, since the process has moved or ended.
OrErrno<Item> find(const Path& path, Depth depth, const Caller& caller, const Entries& known);

}  // namespace vproc::procview

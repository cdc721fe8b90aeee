// A short cut for comparing machines. A *mark* sums up one facet of what a machine has at a path with no link
// in it. If marks agree with the model's all along a call's way, the machine is alike there. Otherwise
// nothing follows, and sighting.h decides.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "likeness/file_use.h"

namespace vproc::likeness {

// A larger file is never read for a mark. One that is only tested is read if its size is like another
// machine's and its time is not.
inline constexpr std::size_t largest_digested = 1 << 20;

// A model's log stores these, and the keys and marks that come of them.
enum class Facet : std::uint8_t {
  status,   // Its type. A file's size and whether it may be run, or a link's text.
  bytes,    // A small file's digest, as in a Stamp.
  time,     // A file's status and last change.
  names,    // Those in a folder.
  filled,   // Whether a folder has any.
  disk,     // It has a mark only if no file server can be reached by it, or by a name in it.
  listing,  // A folder's digest, as in a Stamp. It is only taken for a model's log.
};

using Mark = std::uint64_t;
inline constexpr Mark no_mark = 0, mark_of_nothing = 1;  // The first agrees with no other.

enum class ItemKey : std::uint64_t {};
struct Item {
  std::string path;
  Facet facet = Facet::status;

  ItemKey key() const;
  bool depends_on(std::string_view mount) const;  // Whether a file server there would leave it no mark.
};
using Marks = std::vector<std::pair<ItemKey, Mark>>;

struct MarksWanted {
  Item item;
  std::uint32_t reach = 0;   // See Inventory.
  bool is_for_tags = false;  // From the machine that decides what the model lacks: see Question::tags.
};

// A path that ends on the machine's own disk, as it has been walked.
struct Way {
  std::span<const std::string> steps;  // Each link, and then the last name that was looked up.
  FileUse::Kind kind = FileUse::Kind::read;
  bool is_opened = false;
  std::uint32_t type = 0;  // Of the last step. 0 if that is missing.
  std::uint64_t size = 0;
  bool has_more_names = false;  // After a missing one.
};

struct Match {
  bool is_alike = false;
  std::optional<Item> wanted;  // Otherwise: the model's mark for this, which is not known, might show that.
};

// `compare` does so for one item. `is_recent` tells whether this machine has changed a path since the job
// began.
Match match(const Way& way, const std::function<Match(Item)>& compare,
            const std::function<bool(const std::string&)>& is_recent);

}  // namespace vproc::likeness

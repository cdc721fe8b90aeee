// What the rules for ties ask of a machine, through FileSystem::tend. All of it is plain data.
#pragma once

#include <cstdint>
#include <string>
#include <variant>
#include <vector>

#include "base/timers.h"
#include "vproc/ties.h"

namespace vproc::local {

// Gives Reply::exist and Reply::now_ns. A thing that cannot be looked at counts as there.
struct Look {
  std::vector<Thing> things;
  bool stops_at_first = false;  // That exists.
  std::vector<std::string>
      flush;  // Shared files, whose bytes are sent to the file server if no thing exists.
};

// The mode of a folder that was to be open, and is kept closed since it stands for another user's closed one
// at home. Its extra bits do nothing on such a folder, and travel with it.
inline constexpr std::uint32_t kept_closed = 05700, mark_of_kept_closed = 05000;
constexpr bool is_kept_closed(std::uint32_t mode) { return (mode & 07777) == kept_closed; }

struct Entry {
  std::string path;
  std::uint32_t mode = 0;  // As st_mode.
  std::uint64_t size = 0;
  std::int64_t modified_ns = 0;
  Duration age{};      // Since it was made.
  std::string target;  // Of a link.
  std::string volume;  // Which tmpfs it is on, if any.
  bool is_in_use = false;
  int error = 0;  // Why it, or a folder's contents, cannot be read.
  std::uint32_t uid = 0, gid = 0;
  std::string acl;          // As its extended attribute has it.
  std::string default_acl;  // Of a folder that a Match has found.
  std::uint64_t inode = 0, device = 0;
  bool has_other_names = false;
  std::int64_t born_ns = 0;  // 0 if the file system does not say.
  Duration unchanged_for{};
  bool is_strangers = false;
  bool is_on_other_mount = false;  // Than Survey::place.
  std::optional<Maker> maker;      // Whatever is done about it is done with these rights, or else the job's.
};

// Gives Reply::entries: the path's own, and with `whole` all below it on its mount, each folder before its
// contents.
struct Survey {
  std::string path;
  bool whole = false;
  std::string place;  // The local place that it is in.
  std::optional<Maker> maker;
};

// Gives Reply::entries: the path's own if it is the user's, or with a shell's `pattern` the first such in
// that folder.
struct Match {
  std::string path, pattern;
  bool of_any_user = false;
};

// Gives Reply::bytes, or ESTALE if the file is no longer as it was surveyed.
struct Read {
  Entry entry;
  std::uint64_t offset = 0, limit = 0;
};

// Makes an entry, following no link, and gives Reply::arrival. A regular file is gathered in a draft
// until its last byte has come. Where the file system allows, the draft has no name, and so ends with the
// job's agent. Otherwise it is called `draft`, beside the file. EEXIST if something different has the name,
// unless `replaces` and that is a file of the same user's, which they may write, and which was last changed
// before `made_after_ns`. A folder that `replaces` is not merged with one from before then that holds
// anything.
struct Put {
  Entry entry;
  bool replaces = false;
  std::int64_t made_after_ns = 0;  // By this machine's clock.
  std::string draft;
  std::uint64_t offset = 0;
  std::string bytes;
  bool was_renamed = false;              // As in Bond. Otherwise a file with other names is not replaced,
  std::vector<std::string> other_names;  // unless they are among these, which the original has too.
  // The original's copy under one of its other names. No bytes come, and ESTALE says that it cannot be
  // linked.
  std::string link_to;

  bool is_last() const { return offset + bytes.size() >= entry.size; }
};
enum class Arrival : std::uint8_t {
  made,    // Nothing had the name.
  merged,  // An older one was there, and is now as good as a copy.
  same,    // The original itself is there, on a file system that the two machines share.
};

// Takes from a folder that Put has made the rights that its owner needed only to fill it.
struct Seal {
  Entry entry;
};

// For a draft whose last piece will not come.
struct Discard {
  std::string path;  // The draft's name, in its folder.
};

// Gives Reply::paths: where each of these leads, through links. Those that are FIFOs then come again.
struct Follow {
  std::vector<std::string> paths;
};

// Gives Reply::entries: the names on the way to a path, or with `runs` to its interpreter too, that another
// user may have planted. Reply::paths has the first name that is missing, if one is.
struct Vet {
  std::string path;
  bool runs = false;
  bool follows_last = true;
};

// Removes those that are still as they were surveyed, and not in use, last first. Folders must be empty by
// then.
struct Take {
  std::vector<Entry> entries;
};

// Gives Reply::exist: whether a process has a lock on the file.
struct TestLock {
  std::string path;
  bool only_for_writing = false;
  bool only_of_records = false;  // And not by flock.
  ByteRange range;
  // A record lock that a file server keeps does not count, since it may be any machine's. The agent overrules
  // this if one of its own programs may have such a lock.
  bool passes_over_servers = false;
  bool asks_only_agent = false;  // Whether its job may have such a lock. No file system is asked.
};

// A new folder that only the user may enter. Gives Reply::inode.
struct MakeFolder {
  std::string path;
  std::string marker;  // A link, which is made first and removed with it.
};

// A folder of the user's, with all that is below it, following no link and crossing no mount. It need not
// exist.
struct Remove {
  std::string path;
  // That MakeFolder gave. Without it, a folder that others may write is kept: they could have moved it there.
  std::optional<std::uint64_t> inode;
  std::string marker;  // Without that or the inode, the folder is another one of the same name, and is kept.
};

using Request = std::variant<Look, Survey, Match, Read, Put, Seal, Discard, Follow, Take, TestLock,
                             MakeFolder, Remove, Vet>;

struct Reply {
  std::vector<std::uint8_t> exist;  // For each thing that was looked at.
  std::vector<Entry> entries;
  std::string bytes;
  std::vector<std::string> paths;
  Arrival arrival = Arrival::made;
  std::int64_t now_ns = 0;  // By this machine's clock.
  std::uint64_t inode = 0;
  bool lacks_only_last = false;  // For a Vet: no other name on the way is missing.
  bool is_free = false;          // And it was not a dangling link that led there.
};

}  // namespace vproc::local

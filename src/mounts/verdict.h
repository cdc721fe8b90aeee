// What a mount needs if all machines are to see one another's changes on it: docs/shared-paths.md.
#pragma once

#include <map>
#include <optional>

#include "mounts/mount.h"

namespace vproc::mounts {

// The operator's settings.
struct Declarations {
  // Each entry is a normal path, for the mounts at or below it, or a type. "fuse" also covers "fuse.sshfs".
  // Either list says that a file has one inode number on all machines.
  std::vector<std::string> exact;        // They cache nothing that another machine could make stale.
  std::vector<std::string> refreshable;  // They cache as NFS 4 does.
  std::vector<std::string> unchanging;   // Normal paths.
  std::vector<std::string> own;  // Normal paths. A mount of an unknown type there is the machine's own.
  // Declared folders, with no links, and the point of the mount that has each. Without it, a folder is
  // *bare*.
  std::map<std::string, std::string> shared;
  std::map<std::string, std::string> markers;  // Of those that every worker has, by the same keys.
  // The NFS 4 mounts whose servers count changes: as in `exact`, or by an export, such as "server:/shows".
  std::vector<std::string> counted;

  bool is_unchanging(std::string_view path) const;
};

std::vector<std::string> bare_folders(const std::map<std::string, std::string>& shared,
                                      const std::vector<Mount>& all);
bool is_listed(const Mount& mount, const std::vector<std::string>& entries);  // As in Declarations::exact.

// What is wrong with an entry, if anything: the end of a sentence that begins with its name.
std::optional<std::string> objection_to_declared_mount(std::string_view entry);
std::optional<std::string> objection_to_unchanging(std::string_view entry);

enum class Coherence : std::uint8_t {
  local,
  exact,
  // A forced statx of a folder drops its stale names, and one of a file its stale attributes and data. So
  // does opening the file. Closing any descriptor sends the file's writes.
  refreshable,
  refused,
};

struct Verdict {
  Coherence coherence = Coherence::local;
  std::string objection;  // If it is refused: a sentence that names the mount and the remedy.
  // On a shared mount: such a lock keeps no other machine out.
  bool keeps_flocks_local = false, keeps_record_locks_local = false;
  // The pages of a file that is mapped, or open for writing, can be stale. On NFS that is so even with noac.
  bool keeps_pages = false;
  bool is_prompt = false;  // To look up a name there waits for no server or daemon.
};

Verdict judge(const Mount& mount, const Declarations& declared);
// As it would be with the operator's word that the server counts changes, which may come at any time.
Verdict judge_as_counted(const Mount& mount, Declarations declared);
bool lacks_word(const Mount& mount, const Declarations& declared);  // It is refused only for want of that.
// Whether even a look there must be seen, so that it can be refreshed or refused.
bool needs_screen(const Mount& mount, const Declarations& declared);

}  // namespace vproc::mounts

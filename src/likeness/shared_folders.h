// The folders that the operator has declared to be shared, and whether a machine may take work by them:
// docs/shared-paths.md.
//
// Invariant: a node is given work only once it has seen every declared folder, or all that its tags call for.
// So no attempt of any job takes a bare mount point for the folder.
#pragma once

#include <set>

#include "base/errnos.h"
#include "link/folder_settings.h"
#include "link/roster.h"
#include "mounts/folder_sighting.h"
#include "mounts/verdict.h"
#include "ties/places.h"

namespace vproc::likeness {

// The value of a setting whose key is a path. Only one that is ignored may have a type of mount as its key.
struct SharedFolder {
  enum class Kind : std::uint8_t {
    ignored,      // Machines may have it or not.
    marker,       // Its marker has `proof` in it.
    inode,        // It takes no marker, so `proof` is its own inode's number.
    automounter,  // Mounts come and go below it.
    undeclared,   // A worker has reported this mount, so no job may use its bare point on another.
  };
  static constexpr std::size_t most = 128, longest_path = 255;  // A setting travels in a heartbeat.

  Kind kind = Kind::ignored;
  std::string proof;
  bool is_served = false;   // Some machine has it from a file server.
  std::string tag;          // If it is not empty, only the nodes that have it need the folder.
  std::string origin;       // It stands in for a marker, which users may be able to remove or replace.
  bool is_counted = false;  // The operator has said that its server counts changes.

  static std::optional<SharedFolder> parse(std::string_view text);
  static SharedFolder as_seen(const mounts::FolderSighting& seen);
  std::string text() const;
  bool is_same(const mounts::FolderSighting& seen) const;
  bool is_declared() const { return kind != Kind::ignored && kind != Kind::undeclared; }
  bool is_needed_with(const Capacity& capacity) const;
};

std::map<std::string, SharedFolder> shared_folders_in(const FolderSettings& settings);

// The one other setting says whose /tmp jobs have: the path of `scratch`, or that of one machine.
inline constexpr const char* tmp_key = "tmp";
std::string tmp_of_machine(std::string_view machine);

// What is wrong with a setting, if anything: the end of a sentence that begins with its key.
std::optional<std::string> objection_to_folder_setting(std::string_view key, std::string_view value);

// Each of these objections ends the sentence "it takes no work, since".
std::optional<std::string> objection_to_folder(const std::string& path, const SharedFolder& folder,
                                               const OrErrno<mounts::FolderSighting>& seen);
// `own` is as the setting, and empty if the node has no `scratch`.
std::optional<std::string> objection_to_tmp(const FolderSettings& settings, const std::string& own);

// The network mounts that jobs may use, but for those that are ignored or hold one of `folders`. Those are
// paths with no links. An automounter's folder stands for all that come and go below it.
std::set<std::string> undeclared_mounts(const std::vector<mounts::Mount>& all,
                                        const mounts::Declarations& declared, const ties::Places& places,
                                        const FolderSettings& settings = {},
                                        const std::set<std::string>& folders = {});

// What `is_counted` of the folder at this path, which has no links, adds to Declarations::counted.
std::optional<std::string> counted_by(const std::string& path, const std::vector<mounts::Mount>& all);

// Whether the path is neither on a shared mount nor left to an automounter.
bool lacks_mount(const std::vector<mounts::Mount>& all, std::string_view path);

// The innermost declared folder that holds the path, with its own path.
std::optional<std::pair<std::string, SharedFolder>> shared_folder_holding(std::string_view path,
                                                                          const FolderSettings& settings);
bool is_on_every_worker(std::string_view path, const Roster& roster);

}  // namespace vproc::likeness

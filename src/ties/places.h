// Which paths are a machine's own. It goes by the text of a path, and follows no link.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace vproc::ties {

// What a farm's jobs have in place of the machine's. The first two are the farm's, and the last is the job's.
inline constexpr std::array<std::string_view, 3> replaced_places{"/tmp", "/var/tmp", "/dev/shm"};
inline constexpr std::string_view shared_memory = replaced_places.back();
struct FarmsPlace {
  const char* path;
  const char* name;  // In the scratch folder.
};
inline constexpr std::array<FarmsPlace, 2> farms_places{{{"/tmp", "tmp"}, {"/var/tmp", "var-tmp"}}};
// Where a farm's job finds its own folder on the machine's disk.
inline constexpr std::string_view jobs_disk = "/run/vproc-tmp";
// The machine keeps each job's own folders in one whose name begins so, in its /dev/shm and its /var/tmp.
inline constexpr std::string_view job_folders_prefix = "vproc-jobs-";

// Without ".", ".." or a final slash. A relative path is left as it is.
std::string normal_path(std::string_view path);

inline std::string_view folder_of(std::string_view path) { return path.substr(0, path.rfind('/')); }
bool may_change_file(int open_flags);
// The patterns are as in the shell. A path matches if any of its names does, or if it begins with a match for
// a pattern that begins with a slash.
bool matches_any(std::string_view path, const std::vector<std::string>& patterns);
bool is_in_any(std::string_view path, const std::vector<std::string>& folders);
bool is_replaced(std::string_view path);  // Whether it is at or below one of replaced_places.

// What is wrong with a setting's normal path, if anything: the end of a sentence that begins with its name.
std::optional<std::string> objection_to_local_place(std::string_view path, std::string_view scratch = {});
std::optional<std::string> objection_to_scratch(std::string_view path);

struct Places {
  static Places usual();  // Of a cluster on a single machine.
  static Places of_farm();

  std::vector<std::string> local;
  // Those of `local` that the operator has listed. To a job they mean the disks of the machine where it was
  // submitted, its *home*, and on every other they are covered.
  std::vector<std::string> at_home;
  std::vector<std::string> untied;      // Patterns. A path that matches ties nobody.
  std::vector<std::string> uncompared;  // Patterns. A path that matches may differ between machines.
  std::string scratch;                  // Shared, even if it is inside a local place.
  bool has_farms_tmp = false;           // Jobs do not see the machine's replaced_places.

  // A folder on the machine's own disk, in which a job may make files.
  std::string disk() const { return std::string(has_farms_tmp ? jobs_disk : "/var/tmp"); }

  // These take normal paths.
  bool is_local(std::string_view path) const;
  bool is_at_home(std::string_view path) const { return is_in_any(path, at_home); }
  bool is_untied(std::string_view path) const { return matches_any(path, untied); }
  bool ties(std::string_view path) const { return is_local(path) && !is_untied(path); }
  // The machine's own name for what a job finds at that path. Empty if it has none.
  std::string outside_jobs(std::string_view path) const;
  // Whether the rules must hear that it is made or changed. What is made in /run is meant for one machine.
  bool ties_maker(std::string_view path) const;
  // The same, for a successful open with those flags of a file of that type.
  bool ties_opener(std::string_view path, int flags, std::uint32_t type) const;
};

}  // namespace vproc::ties

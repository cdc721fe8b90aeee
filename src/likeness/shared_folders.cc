#include "likeness/shared_folders.h"

#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "likeness/sighting.h"
#include "mounts/nfs.h"
#include "room/need.h"

namespace vproc::likeness {
namespace {

using mounts::FolderSighting;
using mounts::Mount;
using Kind = SharedFolder::Kind;

constexpr std::array<std::string_view, 5> kinds{"ignored", "marker", "inode", "automounter", "undeclared"};
constexpr std::string_view served_word = "served", counted_word = "counted",
                           origin_word = "origin=", machine_word = "machine ";

bool has_proof(Kind kind) { return kind == Kind::marker || kind == Kind::inode; }

}  // namespace

// "marker 8c1e0f5ad2b64e07 origin=5be01c77a9e3d402 served counted tag=gpu"
std::optional<SharedFolder> SharedFolder::parse(std::string_view text) {
  const std::vector<std::string> words = absl::StrSplit(std::string(text), ' ');
  auto word = words.begin();
  const auto* kind = std::ranges::find(kinds, *word++);
  if (kind == kinds.end()) return std::nullopt;
  SharedFolder folder{static_cast<Kind>(kind - kinds.begin())};
  if (has_proof(folder.kind) && word != words.end()) folder.proof = *word++;
  if (has_proof(folder.kind) && !FolderSighting::is_well_formed(folder.proof)) return std::nullopt;
  if (folder.kind == Kind::marker && word != words.end() && word->starts_with(origin_word)) {
    folder.origin = word++->substr(origin_word.size());
    if (!FolderSighting::is_well_formed(folder.origin)) return std::nullopt;
  }
  folder.is_served = word != words.end() && *word == served_word;
  if (folder.is_served) ++word;
  folder.is_counted = word != words.end() && *word == counted_word;
  if (folder.is_counted) ++word;
  if (word != words.end() && word->starts_with(tag_word)) {
    folder.tag = word++->substr(tag_word.size());
    if (!room::parse_label(folder.tag)) return std::nullopt;
  }
  return word == words.end() ? std::optional(folder) : std::nullopt;
}

SharedFolder SharedFolder::as_seen(const FolderSighting& seen) {
  if (seen.is_automounter) return {Kind::automounter};
  if (!seen.marker.empty() && seen.is_open_to_all)
    return {Kind::marker, seen.marker, seen.is_served, {}, seen.origin};
  return {Kind::inode, std::to_string(seen.inode), seen.is_served};
}

std::string SharedFolder::text() const {
  std::string words(kinds.at(static_cast<std::size_t>(kind)));
  if (has_proof(kind)) words += ' ' + proof;
  if (!origin.empty()) words += fmt::format(" {}{}", origin_word, origin);
  if (is_served) words += fmt::format(" {}", served_word);
  if (is_counted) words += fmt::format(" {}", counted_word);
  if (!tag.empty()) words += fmt::format(" {}{}", tag_word, tag);
  return words;
}

bool SharedFolder::is_same(const FolderSighting& seen) const {
  switch (kind) {
    case Kind::marker: return seen.marker == proof || (!origin.empty() && seen.origin == origin);
    case Kind::inode: return std::to_string(seen.inode) == proof && (seen.is_served || !is_served);
    case Kind::automounter: return seen.is_automounter;
    case Kind::ignored:
    case Kind::undeclared: break;
  }
  return false;
}

bool SharedFolder::is_needed_with(const Capacity& capacity) const {
  return is_declared() && (tag.empty() || capacity.tags.contains(tag));
}

std::map<std::string, SharedFolder> shared_folders_in(const FolderSettings& settings) {
  std::map<std::string, SharedFolder> folders;
  for (const auto& [key, value] : settings) {
    if (const auto folder = SharedFolder::parse(value); folder && key != tmp_key) folders[key] = *folder;
  }
  return folders;
}

std::string tmp_of_machine(std::string_view machine) { return fmt::format("{}{}", machine_word, machine); }

std::optional<std::string> objection_to_folder_setting(std::string_view key, std::string_view value) {
  if (std::max(key.size(), value.size()) > SharedFolder::longest_path)
    return fmt::format("may have {} bytes at most", SharedFolder::longest_path);
  if (key == tmp_key)
    return value.empty() || value.starts_with(machine_word) ? std::nullopt
                                                            : ties::objection_to_scratch(value);
  const std::optional<SharedFolder> folder = SharedFolder::parse(value);
  if (!folder) return "is not as `vp cluster mark` writes it";
  if (folder->kind == Kind::ignored) return mounts::objection_to_declared_mount(key);
  if (!key.starts_with('/') || key == "/" || key != ties::normal_path(key))
    return "must be an absolute path below /";
  return std::nullopt;
}

std::optional<std::string> objection_to_folder(const std::string& path, const SharedFolder& folder,
                                               const OrErrno<FolderSighting>& seen) {
  const std::string lack = "it lacks the shared folder " + path;
  if (!seen) return fmt::format("{}: {}", lack, describe_errno(seen.error()));
  if (folder.is_same(*seen) && folder.is_served && !seen->is_served)
    return fmt::format("{} is on its own disk, and a file server takes none: set `takes_work = false`", path);
  if (folder.is_same(*seen)) return std::nullopt;
  if (folder.kind == Kind::automounter) return lack + ": start the automounter";
  if (!seen->is_served && folder.is_served) return lack + ": mount it";
  return fmt::format("{0}: mount it, or if the folder there is the right one, run `vp cluster mark {1}`",
                     lack, path);
}

std::optional<std::string> objection_to_tmp(const FolderSettings& settings, const std::string& own) {
  const std::string farms = settings.contains(tmp_key) ? settings.at(tmp_key) : "";
  if (own == farms) return std::nullopt;
  if (farms.starts_with(machine_word)) {
    return fmt::format(
        "the farm is of the one {}: to have more, give all `scratch` in place of `single_machine`, and run "
        "`vp cluster mark`",
        farms);
  }
  if (own.starts_with(machine_word))
    return "it has `single_machine` set, though the farm has several: give it the farm's `scratch` instead";
  if (farms.empty()) return fmt::format("its `scratch`, {}, is not declared: run `vp cluster mark`", own);
  return fmt::format(
      "its `scratch` is not the farm's, which is {}: set that, or run `vp cluster mark` there to change the "
      "farm's",
      farms);
}

std::set<std::string> undeclared_mounts(const std::vector<Mount>& all, const mounts::Declarations& declared,
                                        const ties::Places& places, const FolderSettings& settings,
                                        const std::set<std::string>& folders) {
  std::vector<std::string> ignored;
  for (const auto& [key, folder] : shared_folders_in(settings)) {
    if (folder.kind == Kind::ignored) ignored.push_back(key);
  }
  const auto point_of = [&](const std::string& path) {
    const Mount* automounter = mounts::automounter_of(path, all);
    const Mount* mount = automounter != nullptr ? automounter : mounts::mount_holding(path, all);
    return mount != nullptr ? mount->path : "";
  };
  std::set<std::string> points;
  for (const Mount& mount : all) {
    const mounts::Coherence coherence = mounts::judge_as_counted(mount, declared).coherence;
    const bool is_usable = coherence != mounts::Coherence::refused || declared.is_unchanging(mount.path);
    if (coherence != mounts::Coherence::local && is_usable && is_compared(mount.path, places) &&
        mount.path != "/" && !mounts::is_listed(mount, ignored) &&
        mounts::mount_holding(mount.path, all) == &mount)
      points.insert(point_of(mount.path));
  }
  for (const std::string& folder : folders) points.erase(point_of(folder));
  return points;
}

std::optional<std::string> counted_by(const std::string& path, const std::vector<Mount>& all) {
  if (const Mount* automounter = mounts::automounter_of(path, all)) return automounter->path;
  const Mount* holder = mounts::mount_holding(path, all);
  return holder != nullptr && mounts::nfs_port(*holder) ? std::optional(holder->source) : std::nullopt;
}

bool lacks_mount(const std::vector<Mount>& all, std::string_view path) {
  const Mount* holder = mounts::mount_holding(path, all);
  return holder == nullptr || (!holder->is_served() && holder->type != "autofs");
}

std::optional<std::pair<std::string, SharedFolder>> shared_folder_holding(std::string_view path,
                                                                          const FolderSettings& settings) {
  for (std::string_view above = path; above.starts_with('/'); above = ties::folder_of(above)) {
    const auto setting = settings.find(std::string(above));
    if (setting == settings.end()) continue;
    const std::optional<SharedFolder> folder = SharedFolder::parse(setting->second);
    if (!folder || !folder->is_declared()) break;
    return std::pair(setting->first, *folder);
  }
  return std::nullopt;
}

bool is_on_every_worker(std::string_view path, const Roster& roster) {
  const auto holder = shared_folder_holding(path, folder_settings_in(roster.view().settings));
  return holder && holder->second.tag.empty();
}

}  // namespace vproc::likeness

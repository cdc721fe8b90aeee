#include "cli/cluster/mark.h"

#include <fmt/core.h>

#include "cli/follow.h"
#include "cli/report.h"
#include "cli/table.h"
#include "client/client.h"
#include "client/farm_requests.h"
#include "likeness/shared_folders.h"
#include "os/folder_marker.h"
#include "os/mountinfo.h"

namespace vproc::cli {
namespace {

using client::DeclareFolder;
using likeness::SharedFolder;
using likeness::tmp_key;
using net::failure;

const std::string ignored = SharedFolder{}.text();

// The folder keeps its tag. Its marker, and the word for its server, last while it stays on that server: the
// copy that it has left behind has the marker too.
Outcome<SharedFolder> mark(const std::string& path, const FolderSettings& present) {
  if (const auto objection = likeness::objection_to_folder_setting(path, "inode 0"))
    return failure(fmt::format("{} {}", path, *objection));
  SharedFolder before = present.contains(path)
                            ? SharedFolder::parse(present.at(path)).value_or(SharedFolder{})
                            : SharedFolder{};
  auto seen = os::look_at_folder(path);
  const bool has_marker = seen && before.kind == SharedFolder::Kind::marker && seen->marker == before.proof;
  const bool has_moved =
      has_marker && seen->is_served && !before.origin.empty() && before.origin != seen->origin;
  if (has_marker && seen->is_served && std::exchange(before.origin, seen->origin) != seen->origin)
    before.is_counted = false;
  if (has_moved) {
    seen = os::mark_folder_anew(path);
    if (!seen)
      return failure(
          fmt::format("{} has moved, and cannot be given a new marker: {}. Remove its {} on its server", path,
                      describe_errno(seen.error()), mounts::FolderSighting::marker_name));
    before.proof = seen->marker;
  }
  if (has_marker || (seen && before.kind != SharedFolder::Kind::marker && before.is_same(*seen)))
    return before;
  if (seen && before.is_served && !seen->is_served)
    return failure(fmt::format("{} is a file server's, and is not mounted here", path));
  if (seen) seen = os::mark_folder(path);
  if (!seen) return failure(fmt::format("cannot mark {}: {}", path, describe_errno(seen.error())));
  SharedFolder folder = SharedFolder::as_seen(*seen);
  folder.tag = before.tag;
  return folder;
}

// A folder of a machine's own that only root may write is more likely a bare mount point than a shared one.
bool may_be_bare(const std::string& path) {
  const auto seen = os::look_at_folder(path);
  return !seen || (!seen->is_served && !seen->is_writable_by_all && seen->marker.empty());
}

bool lets_users_replace_names(const std::string& path) {
  const auto seen = os::look_at_folder(path);
  return seen && seen->is_writable_by_all && !seen->is_sticky;
}

Outcome<FolderSettings> mark_each(const std::set<std::string>& paths, const std::string& tmp,
                                  const FolderSettings& present) {
  FolderSettings settings;
  std::set<std::string> all = paths;
  if (tmp.starts_with('/')) all.insert(tmp);
  for (const std::string& path : all) {
    const Outcome<SharedFolder> folder = mark(path, present);
    if (!folder) return failure(folder.error());
    if (path == tmp && folder->kind != SharedFolder::Kind::marker)
      return failure(fmt::format("{} takes no marker: `scratch` must be a folder of mode 1777", path));
    if (path == tmp && lets_users_replace_names(path))
      return failure(
          fmt::format("any user could replace what is in {}: `scratch` must have mode 1777", path));
    settings[path] = folder->text();
  }
  return settings;
}

Outcome<FolderSettings> mark_for_node(const DeclareFolder::Reply& node) {
  if (node.own_tmp.starts_with('/') && may_be_bare(node.own_tmp))
    return failure(fmt::format("{} is not mounted here, or its mode is not 1777", node.own_tmp));
  return mark_each(node.undeclared, node.own_tmp, node.settings).map([&](FolderSettings settings) {
    const auto former = node.settings.find(tmp_key);
    if (former != node.settings.end() && former->second.starts_with('/'))
      settings.try_emplace(former->second, ignored);
    settings[tmp_key] = node.own_tmp;
    return settings;
  });
}

void note_counted(FolderSettings& settings, bool also_ignored = false) {
  for (auto [key, folder] : likeness::shared_folders_in(settings)) {
    folder.is_counted = also_ignored || folder.is_declared();
    settings[key] = folder.text();
  }
}

// So that the operator hears of it before any job does.
void warn_of_uncounted(const FolderSettings& settings, mounts::Declarations declared) {
  const os::Mounts all = os::read_mounts().value_or(os::Mounts{});
  std::set<const mounts::Mount*> holders;
  for (const auto& [path, folder] : likeness::shared_folders_in(settings)) {
    if (!folder.is_declared()) continue;
    holders.insert(mounts::mount_holding(path, all));
    if (folder.is_counted) declared.counted.push_back(likeness::counted_by(path, all).value_or(path));
  }
  for (const mounts::Mount& mount : all) {
    if (holders.contains(&mount) && mounts::lacks_word(mount, declared))
      warn(mounts::judge(mount, declared).objection);
  }
}

int declare(const FolderSettings& settings) {
  for (const auto& [key, value] : settings) {
    const auto reply =
        follow(DeclareFolder{key, value}, 20, [](const auto& so_far) { return so_far.in_force; });
    if (!reply) return report(reply.error());
    if (!reply->in_force) return complain(try_again, "some node or coordinator is not answering");
  }
  return success;
}

int list(const FolderSettings& settings) {
  Table table({"folder", "known_by", "tag"}, /*json=*/false);
  for (auto [path, folder] : likeness::shared_folders_in(settings)) {
    const std::string tag = std::exchange(folder.tag, "");
    table.add({path, folder.text(), tag});
  }
  table.print();
  return success;
}

bool is_new_and_bare(const std::string& path, const FolderSettings& present) {
  const auto declared = likeness::shared_folders_in(present);
  const auto seen = os::look_at_folder(path);
  return seen && seen->is_bare && may_be_bare(path) &&
         !(declared.contains(path) && declared.at(path).is_same(*seen));
}

bool is_served(const std::string& path) {
  const auto seen = os::look_at_folder(path);
  return seen && (seen->is_served || seen->is_automounter);
}

}  // namespace

int cluster_mark(const MarkOptions& options) {
  const auto node = client::ask(DeclareFolder{});
  if (!node) return report(node.error());
  if (options.lists) return list(node->settings);
  if (!node->may_declare) return complain(final_no, "only an operator may declare the farm's folders");
  std::set<std::string> paths;
  for (const std::string& path : options.paths) paths.insert(ties::normal_path(path));
  if (paths.empty() && !node->is_callers_worker)
    return complain(final_no, "this machine is no worker: name the folders, or run this on one that is");

  for (const std::string& path : paths) {
    if (!options.ignores && is_new_and_bare(path, node->settings))
      return complain(final_no,
                      fmt::format("{} is an empty folder on this machine's own disk, as if its mount had "
                                  "failed: mark it on a machine that mounts it",
                                  path));
  }

  Outcome<FolderSettings> settings = FolderSettings{};
  if (options.ignores) {
    for (const std::string& path : paths) (*settings)[path] = ignored;
  } else {
    settings = paths.empty() ? mark_for_node(*node) : mark_each(paths, "", node->settings);
  }
  if (!settings) return complain(final_no, settings.error());
  for (const std::string& path : paths) {
    SharedFolder folder = SharedFolder::parse(settings->at(path)).value_or(SharedFolder{});
    if (!options.tag.empty()) folder.tag = options.tag;
    settings->at(path) = folder.text();
  }
  if (options.counts_changes) note_counted(*settings, options.ignores);
  const int status = declare(*settings);
  return status == success ? list(*settings) : status;
}

Outcome<FolderSettings> mark_visible_folders(const PlaceOptions& places, bool is_one_machine) {
  FolderSettings settings;
  for (const std::string& entry : places.ignored) settings[ties::normal_path(entry)] = ignored;
  const auto normal = [](std::vector<std::string> paths) {
    std::ranges::transform(paths, paths.begin(), ties::normal_path);
    return paths;
  };
  ties::Places own = ties::Places::of_farm();
  std::ranges::copy(normal(places.local), std::back_inserter(own.local));
  own.uncompared = places.uncompared;
  const mounts::Declarations declared{normal(places.exact), normal(places.refreshable),
                                      normal(places.unchanging), own.local};
  std::set<std::string> paths =
      likeness::undeclared_mounts(os::read_mounts().value_or(os::Mounts{}), declared, own, settings);
  const auto if_visible = [&](const std::string& path) {
    return !is_one_machine && !path.empty() && !may_be_bare(path) ? ties::normal_path(path) : "";
  };
  const std::string scratch = if_visible(places.scratch), history = if_visible(places.history);
  if (!history.empty()) paths.insert(history);
  if (!scratch.empty()) settings[tmp_key] = scratch;
  return mark_each(paths, scratch, {}).map([&](FolderSettings marked) {
    if (places.counts_changes) note_counted(marked);
    warn_of_uncounted(marked, declared);
    marked.merge(settings);
    return marked;
  });
}

// On a machine's own disk, `scratch` may be a bare mount point.
bool mark_for_new_farm() {
  const auto node = client::ask(DeclareFolder{});
  if (!node || node->remark.empty()) return false;
  const bool can_mark = node->may_declare && !node->settings.contains(tmp_key) && is_served(node->own_tmp) &&
                        std::ranges::all_of(node->undeclared, is_served);
  const Outcome<FolderSettings> settings =
      can_mark ? mark_for_node(*node) : failure("this machine's node is up, but " + node->remark);
  if (!settings) warn(settings.error());
  return settings && declare(*settings) == success && list(*settings) == success;
}

}  // namespace vproc::cli

#include "daemon/folder_watch.h"

#include <fmt/format.h>

#include <ranges>
#include <thread>

#include "os/folder_marker.h"

namespace vproc {
namespace {

using likeness::SharedFolder;
using likeness::tmp_key;

constexpr Duration patience_at_start = 2s, pause_between_looks = 1s;
constexpr std::ptrdiff_t most_named = 4;
constexpr std::size_t most_with_reports = SharedFolder::most * 3 / 4;  // The rest is kept for the operator.

std::string own_tmp_of(const Config& config) {
  if (config.is_single_machine) return likeness::tmp_of_machine(config.machine);
  return config.places.has_farms_tmp ? config.places.scratch : "";
}

}  // namespace

FolderWatch::FolderWatch(const Config& config) : config_(config), own_tmp_(own_tmp_of(config)) {
  FolderSettings settings = config.shared;
  if (config.is_single_machine) claim_tmp(settings);
  declare(std::move(settings));
  const Instant deadline = net::now() + patience_at_start;
  for (const auto& [path, folder] : folders_) {
    if (folder.look.valid()) folder.look.wait_for(deadline - net::now());
  }
  review();
}

void FolderWatch::follow(const View& view) {
  const auto is_beside_us = [this](const Member& member) {
    return member.machine == config_.machine || !member.is_meant_to_work();
  };
  farms_ = folder_settings_in(view.settings);
  FolderSettings settings = farms_;
  FolderSettings own = config_.shared;
  // A file that was written for other folders must not stop the whole farm.
  if (std::ranges::includes(own | std::views::keys, farms_ | std::views::keys)) settings.merge(own);
  if (config_.is_single_machine && std::ranges::all_of(view.members, is_beside_us)) claim_tmp(settings);
  const auto self = std::ranges::lower_bound(view.members, config_.node, {}, &Member::node);
  const bool has_other_tags = std::exchange(capacity_.tags, self->capacity.tags) != self->capacity.tags;
  if (settings != settings_ || has_other_tags) declare(std::move(settings));
}

bool FolderWatch::is_looking() const {
  return std::ranges::any_of(folders_, [](const auto& folder) { return !folder.second.seen; });
}

void FolderWatch::claim_tmp(FolderSettings& settings) const {
  if (config_.takes_work) settings.try_emplace(tmp_key, own_tmp_);
}

void FolderWatch::declare(FolderSettings settings) {
  settings_ = std::move(settings);
  std::map<std::string, Folder> earlier = std::exchange(folders_, {});
  for (const auto& [path, declared] : likeness::shared_folders_in(settings_)) {
    if (declared.kind == SharedFolder::Kind::ignored) continue;
    Folder& folder = folders_[path] = {.real_path = path, .point = path};
    if (const auto known = earlier.find(path);
        known != earlier.end() && known->second.declared.proof == declared.proof)
      folder = std::move(known->second);
    folder.declared = declared;
  }
  is_stale_ = true;
  review();
}

// An automounter's own mounts expire, and are back at the next use.
FolderWatch::MountKey FolderWatch::mount_of(const std::string& path) const {
  const mounts::Mount* automounter = mounts::automounter_of(path, mounts_);
  const mounts::Mount* mount = automounter != nullptr ? automounter : mounts::mount_holding(path, mounts_);
  return mount != nullptr ? MountKey(mount->id, mount->device, mount->source, mount->root) : MountKey();
}

void FolderWatch::review(const std::string& path, Folder& folder) {
  if (folder.look.valid() && folder.look.wait_for(0s) == std::future_status::ready) {
    const std::optional<Seen> before = std::exchange(folder.seen, folder.look.get());
    folder.next_look = net::now() + pause_between_looks;
    is_stale_ |= !before || *before != *folder.seen;
    // The mount that we noted was that of a link, so the look is made again, and its answer awaited.
    if (*folder.seen && std::exchange(folder.real_path, (*folder.seen)->path) != folder.real_path) {
      folder.seen.reset();
      folder.next_look = {};
    }
  }
  const bool has_changed = is_stale_ && folder.mount != mount_of(folder.real_path);
  if (is_stale_ && !has_changed && folder.is_here()) {
    if (const mounts::Mount* holder = mounts::mount_holding(folder.real_path, mounts_))
      folder.point = holder->path;
  }
  if (has_changed && folder.seen) folder.seen = tl::unexpected(ESTALE);
  if (!has_changed && (folder.look.valid() || folder.is_settled() || net::now() < folder.next_look)) return;
  folder.mount = mount_of(folder.real_path);
  std::packaged_task<Seen()> task([path] { return os::look_at_folder(path); });
  folder.look = task.get_future();
  std::thread(std::move(task)).detach();
}

void FolderWatch::review() {
  const bool must_declare = config_.places.has_farms_tmp;
  if ((must_declare || !folders_.empty()) && mount_changes_.take()) {
    OrErrno<os::Mounts> all = os::read_mounts();
    if (all) mounts_ = std::move(*all);
    if (!all) mount_changes_ = {};  // So that it is tried again.
    is_stale_ = true;
  }
  for (auto& [path, folder] : folders_) review(path, folder);
  if (!std::exchange(is_stale_, false)) return;
  ++revision_;

  std::set<std::string> real_paths;
  const std::string* unanswered = nullptr;
  for (const auto& [path, folder] : folders_) {
    if (folder.declared.is_declared()) real_paths.insert(folder.real_path);
    if (!folder.seen && folder.declared.is_needed_with(capacity_)) unanswered = &path;
  }
  is_looking_ = unanswered != nullptr;
  if (must_declare) {
    undeclared_ = likeness::undeclared_mounts(mounts_, config_.mounts, config_.places, settings_, real_paths);
    const std::string& history = config_.history;
    if (!history.empty() && !mounts::is_at_or_below(history, config_.places.scratch) &&
        std::ranges::none_of(undeclared_,
                             std::bind_front(mounts::is_at_or_below, std::string_view(history))) &&
        !likeness::shared_folder_holding(history, settings_))
      undeclared_.insert(history);
  }

  std::optional<std::string> why = objection();
  has_folders_since_ =
      why || is_looking_ ? std::nullopt : std::optional(has_folders_since_.value_or(net::now()));
  if (!why) why = objection_to_own_tmp();
  // A worker goes on while a folder that has just been declared is slow to answer.
  if (!why && is_looking_ && proof_ == FolderProof::none) why = *unanswered + " has not answered yet";
  if (why) proof_ = FolderProof::none;
  if (!why && !is_looking_) proof_ = proof_of(settings_, capacity_.tags);
  remark_ = why ? "it takes no work, since " + *why : "";
  if (!why && must_declare && own_tmp_.empty())
    remark_ = "it has no `scratch`, so jobs' /tmp is empty and read-only";
  if (!config_.takes_work) remark_.clear();
}

std::optional<std::string> FolderWatch::objection() const {
  for (const auto& [path, folder] : folders_) {
    if (!folder.seen || !folder.declared.is_needed_with(capacity_)) continue;
    if (auto why = likeness::objection_to_folder(path, folder.declared, *folder.seen)) return why;
  }
  const bool is_local_cluster = !config_.places.has_farms_tmp && !config_.is_single_machine;
  if (auto why = likeness::objection_to_tmp(settings_, own_tmp_); why && !is_local_cluster) return why;
  if (!undeclared_.empty() && !is_looking_) {
    const auto end = std::next(undeclared_.begin(), std::min(std::ssize(undeclared_), most_named));
    return fmt::format(
        "the farm has not declared {}{}: run `vp cluster mark` there, or `vp cluster mark --ignore PATH`",
        fmt::join(undeclared_.begin(), end, ", "), end != undeclared_.end() ? " and more" : "");
  }
  return std::nullopt;
}

bool FolderWatch::may_soon_work() const {
  if (!config_.takes_work) return false;
  return is_looking_ ||
         (has_folders_since_ && (config_.farm_tmp || failed_mount_->load() < *has_folders_since_));
}

std::optional<std::string> FolderWatch::objection_to_own_tmp() const {
  if (config_.places.has_farms_tmp && !config_.farm_tmp)
    return "it cannot give jobs the farm's /tmp: " + config_.why_no_farm_tmp;
  if (has_outdated_tmp()) return "its /tmp is that of another `scratch`";
  return std::nullopt;
}

bool FolderWatch::has_outdated_tmp() const {
  const auto scratch = folders_.find(config_.places.scratch);
  if (!config_.farm_tmp || scratch == folders_.end() || !scratch->second.is_here()) return false;
  const mounts::FolderSighting &now = **scratch->second.seen, &then = config_.farm_tmp->scratch;
  return now.marker == scratch->second.declared.proof &&
         std::tie(now.marker, now.origin, now.inode) != std::tie(then.marker, then.origin, then.inode);
}

bool FolderWatch::can_write_history() const {
  const auto holder = likeness::shared_folder_holding(config_.history, settings_);
  return holder ? folders_.at(holder->first).is_here() : !config_.places.has_farms_tmp;
}

mounts::Declarations FolderWatch::declarations(const Member* model, bool is_from_outside) const {
  mounts::Declarations declared = config_.mounts;
  for (const auto& [key, folder] : likeness::shared_folders_in(settings_)) {
    if (folder.is_counted && folder.kind == SharedFolder::Kind::ignored) declared.counted.push_back(key);
  }
  for (const auto& [path, folder] : folders_) {
    if (folder.declared.is_counted && folder.is_here()) {
      if (auto entry = likeness::counted_by(folder.real_path, mounts_)) declared.counted.push_back(*entry);
    }
    // One machine's stray mount must not shut the others' jobs out of a folder of their own.
    if (!folder.declared.is_declared()) {
      const bool is_bare =
          folder.seen && (*folder.seen ? (*folder.seen)->is_bare : folder.seen->error() == ENOENT);
      if (config_.takes_work && (is_bare || is_from_outside))
        declared.shared[folder.real_path] = folder.real_path;
      continue;
    }
    const bool is_left_to_model = !folder.declared.is_needed_with(capacity_) && model != nullptr &&
                                  folder.declared.is_needed_with(model->capacity);
    const bool is_known = folder.seen || (folder.declared.is_served && likeness::lacks_mount(mounts_, path));
    if (config_.takes_work && is_known && !is_left_to_model) declared.shared[folder.real_path] = folder.point;
    if (folder.declared.kind == SharedFolder::Kind::marker && folder.declared.tag.empty() && folder.is_here())
      declared.markers[folder.real_path] = folder.declared.proof;
  }
  return declared;
}

FolderSettings FolderWatch::news() const {
  FolderSettings news = settings_;
  std::erase_if(news, [this](const auto& setting) { return farms_.contains(setting.first); });
  for (const auto& [path, folder] : folders_) {
    if (!folder.is_here() || folder.declared.is_served || !(*folder.seen)->is_served) continue;
    SharedFolder served = folder.declared;
    served.is_served = true;
    if (served.kind == SharedFolder::Kind::marker) served.origin = (*folder.seen)->origin;
    news[path] = served.text();
  }
  // Otherwise the machines that have failed to mount it would be the only ones to work.
  if (!news.empty() || !config_.takes_work || is_looking_ || farms_.size() >= most_with_reports) return news;
  const std::string report = SharedFolder{.kind = SharedFolder::Kind::undeclared, .is_served = true}.text();
  for (const std::string& path : undeclared_) {
    if (path != config_.history && !farms_.contains(path) &&
        !likeness::objection_to_folder_setting(path, report))
      return {{path, report}};
  }
  return news;
}

}  // namespace vproc

#include "likeness/farms_mounts.h"

#include <algorithm>

#include "likeness/sighting.h"

namespace vproc::likeness {
namespace {

using mounts::Mount;

constexpr Duration gathering_time = 50ms;

}  // namespace

std::set<std::string> shared_mount_points(const std::vector<Mount>& all, const mounts::Declarations& declared,
                                          const ties::Places& places) {
  std::set<std::string> points;
  for (const Mount& mount : all) {
    const mounts::Coherence coherence = mounts::judge(mount, declared).coherence;
    const bool is_usable = coherence != mounts::Coherence::refused || declared.is_unchanging(mount.path);
    if (coherence == mounts::Coherence::local || !is_usable || !is_compared(mount.path, places) ||
        mounts::mount_holding(mount.path, all) != &mount)
      continue;
    const auto automounter = std::ranges::find_if(all, [&](const Mount& above) {
      return above.type == "autofs" && mounts::is_at_or_below(mount.path, above.path);
    });
    points.insert(automounter != all.end() ? automounter->path : mount.path);
  }
  return points;
}

bool lacks_mount(const std::vector<Mount>& all, std::string_view path) {
  const Mount* holder = mounts::mount_holding(path, all);
  return holder == nullptr || (!holder->is_served() && holder->type != "autofs");
}

bool is_automounters_folder(const std::vector<Mount>& all, std::string_view path) {
  return std::ranges::any_of(
      all, [&](const Mount& mount) { return mount.type == "autofs" && mount.path == path; });
}

struct FarmsMounts::Report {
  static constexpr std::string_view name = "MachinesMounts";
  std::set<std::string> paths;
};

struct FarmsMounts::List {
  static constexpr std::string_view name = "FarmsMounts";
  std::map<std::string, NodeId> holders;
  std::set<std::string> common;
};

FarmsMounts::FarmsMounts(Roster& roster, Timers& timers, Post& post)
    : roster_(roster), post_(post), announcement_timer_(timers, [this] { announce(); }) {
  post.on<Report>([this](Incarnation from, const Report& report) {
    reports_[from] = report.paths;
    untold_.insert(from);
    announcement_timer_.set_within(gathering_time);
  });
  post.on<List>([this](Incarnation from, const List& list) { on(from, list); });
  roster.on_change([this](const ViewChange& change) {
    report();
    if (!reports_.empty() && change.died.any()) announcement_timer_.set_within(gathering_time);
  });
}

void FarmsMounts::note_own(std::vector<Mount> all, std::set<std::string> shared) {
  own_ = std::move(all);
  find_lacked();
  if (shared_ == shared) return;
  shared_ = std::move(shared);
  told_ = {};
  report();
}

// What a workstation has mounted binds nobody.
void FarmsMounts::report() {
  const std::vector<NodeId>& coordinators = roster_.view().coordinators;
  const auto keeper = std::ranges::find_if(coordinators, std::bind_front(&Roster::is_up, &roster_));
  if (!shared_ || keeper == coordinators.end() || told_ == roster_.incarnation_of(*keeper)) return;
  told_ = roster_.incarnation_of(*keeper);
  if (roster_.find(roster_.here())->takes_work) post_.send(told_, Report{*shared_});
}

// A new keeper may not have heard from all yet, so its first list only adds to the old one.
void FarmsMounts::on(Incarnation from, const List& list) {
  if (from != told_) return;
  common_ = list.common;
  std::map<std::string, NodeId> earlier = std::exchange(farms_, list.holders);
  std::erase_if(earlier, [this](const auto& entry) { return !roster_.is_up(entry.second); });
  if (std::exchange(heard_, from) != from) farms_.merge(earlier);
  find_lacked();
}

std::string_view FarmsMounts::common_mount_of(std::string_view path) const {
  const auto mount = std::ranges::find_if(common_, std::bind_front(mounts::is_at_or_below, path));
  return mount != common_.end() ? std::string_view(*mount) : std::string_view();
}

bool FarmsMounts::may_be_on(NodeId node, const std::string& mount) const {
  if (told_ != roster_.self() || is_automounters_folder(own_, mount)) return true;
  const auto report = reports_.find(roster_.incarnation_of(node));
  return report != reports_.end() &&
         std::ranges::any_of(report->second,
                             std::bind_front(mounts::is_at_or_below, std::string_view(mount)));
}

// A keeper that takes no work is sent no list.
bool FarmsMounts::is_listed(std::string_view mount) const {
  const auto holds_it = [&](const auto& entry) {
    return mounts::is_at_or_below(mount, entry.first) && roster_.is_up(entry.second);
  };
  return std::ranges::any_of(farms_, holds_it) || std::ranges::any_of(announced_, holds_it);
}

void FarmsMounts::find_lacked() {
  lacked_ = farms_;
  std::erase_if(lacked_, [this](const auto& entry) { return !lacks_mount(own_, entry.first); });
}

void FarmsMounts::announce() {
  std::erase_if(reports_, [this](const auto& entry) { return !roster_.is_alive(entry.first); });
  List list;
  for (const auto& [holder, paths] : reports_) {
    for (const std::string& path : paths) list.holders.try_emplace(path, holder.node);
  }
  for (const auto& holding : list.holders) {
    const auto has_it = [&](const auto& report) {
      return std::ranges::any_of(report.second,
                                 std::bind_front(mounts::is_at_or_below, std::string_view(holding.first)));
    };
    if (std::ranges::all_of(reports_, has_it)) list.common.insert(holding.first);
  }
  const bool is_news = announced_ != list.holders || announced_as_common_ != list.common;
  announced_ = list.holders;
  announced_as_common_ = list.common;
  for (const auto& [node, paths] : reports_) {
    if (is_news || untold_.contains(node)) post_.send(node, list);
  }
  untold_.clear();
}

}  // namespace vproc::likeness

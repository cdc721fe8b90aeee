#include "likeness/twins.h"

#include <fmt/core.h>
#include <xxhash.h>

#include <utility>

#include "likeness/sighting.h"

namespace vproc::likeness {

std::uint64_t digest_of_disks(const std::vector<mounts::Mount>& all, std::string_view kernel,
                              const ties::Places& places) {
  std::string text(kernel);
  for (const mounts::Mount& mount : all) {
    if (!is_compared(mount.path, places)) continue;
    if (mount.is_served()) {
      text += fmt::format("{0}{1}{0}served", '\0', mount.path);
    } else if (!is_machines_own(mount.path)) {
      text += fmt::format("{0}{1}{0}{2} {3}", '\0', mount.path, mount.device, mount.root);
    }
  }
  return XXH3_64bits(text.data(), text.size()) | 1;
}

struct Twins::Watch {
  static constexpr std::string_view name = "WatchDisks";
  std::uint64_t disks = 0;
};

struct Twins::Changed {
  static constexpr std::string_view name = "DisksChanged";
  std::uint64_t disks = 0;
};

Twins::Twins(const Roster& roster, Post& post) : roster_(roster), post_(post) {
  post.on<Watch>([this](Incarnation from, const Watch& watch) {
    watchers_[from] = own_disks();
    if (watchers_[from] != watch.disks) post_.send(from, Changed{watchers_[from]});
  });
  post.on<Changed>([this](Incarnation from, const Changed& change) {
    for (auto& [machine, watched] : watched_) {
      if (watched.node == from) watched.disks = change.disks;
    }
    on_doubt();
  });
}

bool Twins::is_twin_of_model(const Job& job) {
  if (job.homes_disks == 0 || job.homes_disks != own_disks()) return false;
  Watched& watched = watched_.try_emplace(job.home, Watched{.disks = job.homes_disks}).first->second;
  if (!roster_.is_alive(watched.node)) {
    if (const NodeId model = roster_.peer_on(job.home, job.id.number); model != no_node) {
      watched.node = roster_.incarnation_of(model);
      post_.send(watched.node, Watch{watched.disks});
    }
  }
  return watched.disks == job.homes_disks;
}

void Twins::note_own_change() {
  const std::uint64_t disks = own_disks();
  std::erase_if(watchers_, [this](const auto& watcher) { return !roster_.is_alive(watcher.first); });
  for (auto& [watcher, believed] : watchers_) {
    if (std::exchange(believed, disks) != disks) post_.send(watcher, Changed{disks});
  }
  on_doubt();
}

}  // namespace vproc::likeness

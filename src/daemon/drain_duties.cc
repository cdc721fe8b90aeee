#include "daemon/drain_duties.h"

#include <fmt/core.h>

namespace vproc {
namespace {

using balance::DrainProgress;

// Streams do not refuse to move, so those that stay this long are taken to be stuck.
constexpr Duration stream_patience = 5s;
// The drain asks every 2 s at least, unless something else has held it up.
constexpr Duration longest_gap = 3s;

struct StreamDuty {
  Node& node;
  Streams& streams;
  std::vector<std::string> homes;
  Instant changed, asked;
  bool had_residents = false;

  DrainProgress step() {
    const Instant now = node.timers().now();
    streams.evacuate([this] { return node.balance().placer().next_peer(); });
    const std::vector<std::string> before = std::exchange(homes, streams.homes_here());
    // Other streams can have the same names, so only time in which they were watched counts against them.
    // A process that is stuck here may make new ones for ever. When the last has gone, all begin afresh.
    const bool has_residents = node.kernel().resident_count() != 0;
    const bool has_changed =
        (std::exchange(had_residents, has_residents) || homes != before) && !has_residents;
    if (now - std::exchange(asked, now) > longest_gap || has_changed) changed = now;
    const bool are_stuck = homes.empty() || now - changed > stream_patience;
    const balance::Deadline& deadline = node.balance().deadline();
    if (are_stuck && !deadline.is_set()) return {.stuck = homes};
    // They serve until the node stops, and are then lost as in its failure.
    if (homes.empty() || (are_stuck && deadline.is_at_hand())) return {};
    return {.waiting_for = fmt::format("{} streams to move", homes.size())};
  }
};

}  // namespace

void keep_disks_through_drains(Node& node, Ledger& ledger, ties::Homeward& homeward) {
  const auto writers = std::make_shared<std::set<JobId>>();
  homeward.on_written = [&ledger, writers](JobId job) {
    if (writers->insert(job).second)
      ledger.await_end(job, [writers, job](const Result<JobRecord>&) { writers->erase(job); });
  };
  node.balance().drain().add_duty([&node, writers] {
    DrainProgress progress;
    if (node.balance().deadline().is_set()) return progress;
    for (const JobId job : *writers)
      progress.stuck.push_back(
          fmt::format("job {}, which has written in this machine's `local_places`", job.number));
    return progress;
  });
}

void add_drain_duties(Node& node, Streams& streams, const Ledger& ledger, const JobService& jobs) {
  balance::Drain& drain = node.balance().drain();
  const auto stream_duty = std::make_shared<StreamDuty>(StreamDuty{node, streams});
  drain.add_duty([stream_duty] { return stream_duty->step(); });
  node.roster().on_change([&node, stream_duty](const ViewChange&) {
    if (!node.roster().is_draining(node.roster().here())) stream_duty->homes.clear();
  });
  drain.add_duty([&]() -> DrainProgress {
    const std::string_view duty = jobs.unfinished_duty(node.balance().deadline().is_at_hand());
    if (duty.empty()) return {};
    if (node.balance().placer().next_peer() == no_node)
      return {.stuck = {"its clients: no other node can take them"}, .needs_another_node = true};
    // A process that is still here has been named as stuck. It may be a client, which has no other node.
    if (node.kernel().resident_count() != 0) return {};
    return {.waiting_for = std::string(duty)};
  });
  drain.add_duty([&] { return DrainProgress{ledger.is_flushed() ? "" : "job records to be stored"}; });
}

}  // namespace vproc

#include "daemon/drain_duties.h"

#include <fmt/core.h>

namespace vproc {
namespace {

using balance::DrainProgress;

// Streams do not refuse to move, so those that stay this long are taken to be stuck.
constexpr Duration stream_patience = 5s;

struct StreamDuty {
  Node& node;
  Streams& streams;
  std::vector<std::string> homes;
  Instant changed;

  DrainProgress operator()() {
    streams.evacuate([this] { return node.balance().placer().next_peer(); });
    const std::vector<std::string> before = std::exchange(homes, streams.homes_here());
    if (homes != before) changed = node.timers().now();
    if (homes.empty() || node.timers().now() - changed > stream_patience) return {.stuck = homes};
    return {.waiting_for = fmt::format("{} streams to move", homes.size())};
  }
};

}  // namespace

void add_drain_duties(Node& node, Streams& streams, const Ledger& ledger, const JobService& jobs) {
  balance::Drain& drain = node.balance().drain();
  drain.add_duty(StreamDuty{node, streams});
  drain.add_duty([&]() -> DrainProgress {
    if (jobs.is_idle()) return {};
    if (node.balance().placer().next_peer() == no_node)
      return {.stuck = {"its clients: no other node can take them"}, .needs_another_node = true};
    return {.waiting_for = "its clients to go to other nodes"};
  });
  drain.add_duty([&] { return DrainProgress{ledger.is_flushed() ? "" : "job records to be stored"}; });
}

}  // namespace vproc

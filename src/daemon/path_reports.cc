#include "daemon/path_reports.h"

#include "membership/path_check.h"

namespace vproc {
namespace {

constexpr Duration report_lasts = 750ms;
constexpr Duration probe_matters = 6s;  // The longest pause between two probes of one node.

}  // namespace

PathReports::PathReports(Timers& timers, DataPathHooks path, std::function<void(PathReport)> deliver)
    : timers_(timers), path_(std::move(path)), deliver_(std::move(deliver)) {}

void PathReports::send_probe(NodeId to, std::string_view probe) {
  path_.send(to, probe);
  probed_[to] = timers_.now();
  timer_.set_within(membership::PathProbes::tick / 2);
}

void PathReports::report() {
  std::erase_if(probed_, [this](const auto& entry) { return timers_.now() - entry.second > probe_matters; });
  PathReport report{.stalls = membership::PathCheck::worth_complaints(path_),
                    .holds_nothing = !probed_.empty() && path_.holds_nothing(),
                    .good_until = timers_.now() + report_lasts};
  const auto look_at = [&](NodeId node) {
    if (node != no_node) report.blocked[number_of(node)] = path_.is_blocked(node);
  };
  for (const auto& [node, when] : probed_) look_at(node);
  for (const Stall& stall : report.stalls) {
    look_at(stall.peer);
    look_at(stall.hop);
  }
  deliver_(std::move(report));
  if (!probed_.empty()) timer_.set(membership::PathProbes::tick / 2);
}

}  // namespace vproc

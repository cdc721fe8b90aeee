#include "ties/homeward.h"

#include <fmt/format.h>

namespace vproc::ties {
namespace {

constexpr Duration retry_pause = 1s;

}  // namespace

Homeward::Homeward(const Roster& roster, Timers& timers, Kernel& kernel, const Places& places, Travel travel)
    : roster_(roster),
      kernel_(kernel),
      places_(places),
      travel_(std::move(travel)),
      retry_timer_(timers, [this] {
        ++round_;
        for (const Pid pid : std::exchange(waiting_, {})) {
          if (Vproc* process = kernel_.find(pid)) process->wake();
        }
      }) {}

std::vector<std::string> Homeward::covered_for(const Job& job) const {
  return job.submitted_on == roster_.machine() ? std::vector<std::string>() : places_.at_home;
}

// One that is draining admits the process until it is sealed, which only it knows, so each is tried in turn.
NodeId Homeward::node_at_home(const Vproc& process) const {
  const std::string& home = process.job().submitted_on;
  if (const NodeId open = roster_.peer_on(home, process.pid().number); open != no_node) return open;
  std::vector<NodeId> draining;
  for (const Member& member : roster_.view().members) {
    if (member.machine == home && member.takes_work && member.draining) draining.push_back(member.node);
  }
  return draining.empty() ? no_node : draining[round_ % draining.size()];
}

void Homeward::send(Vproc& process) {
  const std::string& home = process.job().submitted_on;
  if (waiting_.contains(process.pid()) || home == roster_.machine()) return;
  if (home.empty()) return give_up(process, "the job was submitted on a machine that takes no work");
  if (const NodeId node = node_at_home(process); node != no_node) {
    const std::optional<std::string> refusal = travel_(process, node);
    if (!refusal) return;
    if (roster_.accepts_work(node))
      return give_up(process, fmt::format("it could not go to machine {}: {}", home, *refusal));
  }
  process.add_notice(
      {.text = fmt::format("the job has had to wait for machine {} to take work, since it uses "
                           "that machine's own {}",
                           home, fmt::join(places_.at_home, " or ")),
       .forbids_success = false});
  waiting_.insert(process.pid());
  retry_timer_.set_within(retry_pause);
}

void Homeward::give_up(Vproc& process, std::string_view why) const {
  process.add_notice(
      {fmt::format("a process was ended, since it used {}, which is among `local_places`, and {}",
                   fmt::join(places_.at_home, " or "), why)});
  process.exit(Status::exited(stuck_status));
}

}  // namespace vproc::ties

#include "daemon/agent_reports.h"

#include <spdlog/spdlog.h>

#include <climits>

#include "files/stall_watch.h"
#include "streams/streams.h"

namespace vproc {
namespace {

constexpr Duration life_of_stall = 1500ms;  // Two of an agent's reports.

}  // namespace

AgentReports::AgentReports(Node& node, agent::Agents& agents, RealFiles& files, Stalls& stalls)
    : node_(node), files_(files), stalls_(stalls) {
  agents.on<files::ProgramStalled>([this](const agent::AgentLink& link, const files::ProgramStalled& stall) {
    stalled_programs_[link.job().id] = stall.path.substr(0, PATH_MAX);
    last_stalls_[link.job().id] = node_.timers().now();
  });
  agents.on<files::BytesRefused>([&node](const agent::AgentLink& link, const files::BytesRefused& refusal) {
    node.kernel().add_notice(link.job().id, refusal_of_bytes(std::clamp(refusal.error, EPERM, EHWPOISON)));
  });
  agents.on<files::MountRefused>([&node](const agent::AgentLink& link, files::MountRefused refusal) {
    node.kernel().add_notice(link.job().id,
                             {.text = std::move(refusal.objection), .nodes = {node.roster().here()}});
  });
  files.shelf_hooks().processes_of = std::bind_front(&Kernel::residents_of, &node.kernel());
  files.shelf_hooks().lost = [&node](JobId job, const std::string& path) {
    const std::string text = fmt::format(
        "{} was closed while it was idle, for want of agents or descriptors, and cannot be opened again: "
        "do not move or remove the files of queued work",
        path);
    node.kernel().add_notice(job, {.text = text, .nodes = {node.roster().here()}});
  };
  agents.on_lost([&node](const agent::AgentLink& link) {
    const JobId job = link.job().id;
    spdlog::warn("lost the agent of job {}: {}", job.number, link.loss()->why);
    // One that could not be started held nothing, and each call to it has failed with the reason.
    if (!link.loss()->was_in_use || link.loss()->error != agent_lost) return;
    node.kernel().add_notice(
        job,
        {.text = "the job's files and programs on a node were lost with its agent there: " + link.loss()->why,
         .nodes = {node.roster().here()}});
  });
}

bool AgentReports::is_program_stalled(JobId job) const {
  const auto last = last_stalls_.find(job);
  return last != last_stalls_.end() && node_.timers().now() < last->second + life_of_stall;
}

void AgentReports::look_for_stalls(Instant now) {
  if (now < next_look_) return;
  next_look_ = now + Stalls::period * 3 / 4;
  std::erase_if(last_stalls_, [this](const auto& entry) { return !is_program_stalled(entry.first); });
  std::vector<files::FileWait> waits = files_.waits_longer_than(Stalls::period / 2);
  for (auto& [job, path] : std::exchange(stalled_programs_, {})) waits.push_back({job, std::move(path)});
  if (waits.empty()) return;
  node_.submit([this, waits = std::move(waits)] {
    for (const files::FileWait& wait : waits) stalls_.report(wait.job, wait.path);
  });
}

}  // namespace vproc

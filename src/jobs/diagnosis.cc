#include "jobs/diagnosis.h"

#include <fmt/format.h>

#include <algorithm>

namespace vproc {
namespace {

constexpr Duration patience = 1s;

std::string name_silent(const std::vector<NodeId>& gaps) {
  if (gaps.size() == 1) return fmt::format("node {}, which is not answering", number_of(gaps.front()));
  return fmt::format("node {} and {} more, which are not answering", number_of(gaps.front()),
                     gaps.size() - 1);
}

std::string explain(const JobRecord& job, const Listing& listing) {
  if (!listing.gaps.empty()) return name_silent(listing.gaps);
  const auto is_alive = [](const ProcessRow& row) { return row.state != RunState::zombie; };
  if (!job.status) {
    const auto leader = std::ranges::find(listing.rows, leader_of(job.id), &ProcessRow::pid);
    const bool stopped = leader != listing.rows.end() && leader->state == RunState::stopped;
    return stopped ? "SIGCONT, as its first process is stopped" : "";
  }
  const auto first = std::ranges::find_if(listing.rows, is_alive);
  if (first == listing.rows.end()) return "";
  const auto count = std::ranges::count_if(listing.rows, is_alive);
  return fmt::format("{} that outlived the first: {} ({}) on node {}{}",
                     count == 1 ? "a process" : fmt::format("{} processes", count), first->pid.number,
                     first->command, number_of(first->node), count == 1 ? "" : ", ...");
}

}  // namespace

void diagnose(const Roster& roster, Kernel& kernel, const JobRecord& job,
              std::function<void(std::string)> done) {
  if (job.ended) return done("");
  const bool troubled = job.status || std::ranges::any_of(roster.view().members, [&](const Member& member) {
                          return roster.is_suspect(member.node);
                        });
  kernel.list(troubled ? Scope::of(job.id) : Scope::of(leader_of(job.id)), patience, /*partial=*/true,
              [job, done = std::move(done)](Result<Listing> listing) {
                done(listing ? explain(job, *listing) : "");
              });
}

}  // namespace vproc

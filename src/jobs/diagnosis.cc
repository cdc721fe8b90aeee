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

bool is_alive(const ProcessRow& row) { return row.state != RunState::zombie; }

// Empty if the leader has ended.
std::optional<std::string> explain_by_leader(JobId job, const Listing& listing) {
  if (!listing.gaps.empty()) return name_silent(listing.gaps);
  const auto leader = std::ranges::find(listing.rows, leader_of(job), &ProcessRow::pid);
  if (leader == listing.rows.end() || !is_alive(*leader)) return std::nullopt;
  return leader->state == RunState::stopped ? "SIGCONT, as its first process is stopped" : "";
}

std::string name_survivors(const Listing& listing) {
  const auto first = std::ranges::find_if(listing.rows, is_alive);
  if (first == listing.rows.end()) return "";
  const auto count = std::ranges::count_if(listing.rows, is_alive);
  return fmt::format("{} that outlived the first: {} ({}) on node {}{}",
                     count == 1 ? "a process" : fmt::format("{} processes", count), first->pid.number,
                     first->command, number_of(first->node), count == 1 ? "" : ", ...");
}

void examine_all(Kernel& kernel, JobId job, std::function<void(std::string)> done) {
  kernel.list(Scope::of(job), patience, /*partial=*/true,
              [job, done = std::move(done)](Result<Listing> listing) {
                if (!listing) return done("");
                const auto reason = explain_by_leader(job, *listing);
                done(reason ? *reason : name_survivors(*listing));
              });
}

}  // namespace

void diagnose(const Roster& roster, Kernel& kernel, const JobRecord& job,
              std::function<void(std::string)> done) {
  if (job.ended) return done("");
  const auto is_suspect = [&](const Member& member) { return roster.is_suspect(member.node); };
  if (job.status || std::ranges::any_of(roster.view().members, is_suspect)) {
    return examine_all(kernel, job.id, std::move(done));
  }
  kernel.list(Scope::of(leader_of(job.id)), patience, /*partial=*/true,
              [&kernel, id = job.id, done = std::move(done)](Result<Listing> listing) {
                const auto reason = listing ? explain_by_leader(id, *listing) : std::nullopt;
                reason ? done(*reason) : examine_all(kernel, id, done);
              });
}

}  // namespace vproc

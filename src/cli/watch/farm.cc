#include "cli/watch/farm.h"

#include <fmt/format.h>

#include <algorithm>

#include "cli/arguments.h"
#include "cli/table.h"
#include "client/job_list.h"

namespace vproc::cli {
namespace {

Farm::Job describe(const client::JobRow& row, observe::Census& census) {
  const JobRecord& record = row.record;
  const auto now = std::chrono::system_clock::now().time_since_epoch();
  Farm::Job job{.id = record.id.number,
                .name = printable(record.name),
                .user = std::string(user_name(record.uid)),
                .command = printable(record.command),
                .state = row.waiting_for.empty() ? "running" : "waiting for " + printable(row.waiting_for),
                .ended = record.is_settled(),
                .is_queued = record.state() == JobState::queued,
                .age = std::chrono::duration_cast<std::chrono::seconds>((record.ended ? *record.ended : now) -
                                                                        record.started),
                .share = census.jobs[record.id.number],
                .total = record.progress.or_blank().counts().but_evictions(),
                .has_exact_counts = record.has_exact_counts(),
                .activity = row.activity.value_or(Activity()),
                .account = std::string(room::account_name(record.account)),
                .settings = record.settings};
  if (job.ended && record.status) {
    const Status status = *record.status;
    job.failed = record.exit_code() != 0 || job.total.failed != 0;
    job.state =
        status.kind == Status::Kind::exited ? fmt::format("exited {}", record.exit_code()) : status.reason();
    if (job.total.failed != 0) job.state += fmt::format(", {} failed", job.total.failed);
  }
  return job;
}

struct Look {
  std::function<void(client::Answer<Farm>)> done;
  Farm farm;
  std::vector<client::JobRow> jobs;
  std::optional<client::Failure> failure;
  int awaited = 6;

  void finish() {
    if (failure) return done(tl::unexpected(*failure));
    farm.knows_use &=
        std::ranges::all_of(jobs, [](const client::JobRow& row) { return row.activity.has_value(); });
    std::ranges::reverse(jobs);
    for (const client::JobRow& row : jobs) farm.jobs.push_back(describe(row, farm.census));
    std::ranges::stable_sort(farm.jobs, std::greater{},
                             [](const Farm::Job& job) { return std::pair(!job.ended, job.share.processes); });
    done(std::move(farm));
  }
};

template <class Reply>
auto into(const std::shared_ptr<Look>& look, Reply& part) {
  return [look, &part](client::Answer<Reply> answer) {
    if (answer) part = std::move(*answer);
    if (!answer) look->failure = answer.error();
    if (--look->awaited == 0) look->finish();
  };
}

}  // namespace

std::size_t Farm::count(NodeState state) const { return std::ranges::count(nodes, state, &NodeRow::state); }

room::Amount Farm::held_on(NodeId node) const {
  const auto held = occupancy.nodes.find(node);
  return held == occupancy.nodes.end() ? room::Amount() : held->second;
}

room::Amount Farm::room() const {
  room::Amount sum;
  for (const NodeRow& node : nodes) {
    if (node.state != NodeState::down && node.takes_work) sum = sum + room::Amount::of(node.capacity);
  }
  return sum;
}

Activity Farm::activity() const {
  Activity sum;
  for (const Job& job : jobs) sum.add(job.activity);
  return sum;
}

std::uint64_t Farm::total(const std::string& measure) const {
  std::uint64_t sum = 0;
  for (const auto& [node, measures] : census.nodes)
    sum += measures.contains(measure) ? measures.at(measure) : 0;
  return sum;
}

std::string remarks_on(const NodeRow& row, const room::Occupancy& occupancy) {
  std::vector<std::string> reasons;
  if (!row.why.empty()) reasons.push_back(row.why);
  if (!row.drain_reason.empty()) reasons.push_back(row.drain_reason);
  if (occupancy.short_of_memory.contains(row.node)) reasons.emplace_back("its machine is short of memory");
  if (const auto closed = occupancy.closures.find(row.node); closed != occupancy.closures.end()) {
    std::vector<std::uint32_t> jobs;
    for (const JobId job : closed->second) jobs.push_back(job.number);
    reasons.push_back(fmt::format("closed to job{} {}, whose needs failed there three times in a row",
                                  jobs.size() == 1 ? "" : "s", fmt::join(jobs, ", ")));
  }
  return fmt::to_string(fmt::join(reasons, "; "));
}

bool is_closed(const NodeRow& row, const room::Occupancy& occupancy) {
  const bool lacks_folders = row.state != NodeState::down && !row.takes_work && row.capacity.awaits_folders;
  return lacks_folders || !row.drain_reason.empty() || occupancy.short_of_memory.contains(row.node) ||
         occupancy.closures.contains(row.node);
}

void look_at_farm(client::Client& client, std::function<void(client::Answer<Farm>)> done) {
  const auto look = std::make_shared<Look>(std::move(done));
  client.start(client::ListNodes{}, into(look, look->farm.nodes));
  client::list_jobs(client, std::nullopt, into(look, look->jobs));
  client.start(client::AdjustShare{}, into(look, look->farm.accounts));
  client.start(client::AdjustCount{}, into(look, look->farm.counts));
  client.start(client::TakeCensus{}, into(look, look->farm.census));
  client.start(client::ListRoom{}, [look, take = into(look, look->farm.occupancy)](const auto& occupancy) {
    look->farm.knows_use = occupancy.has_value();
    take(occupancy.value_or(room::Occupancy()));
  });
}

}  // namespace vproc::cli

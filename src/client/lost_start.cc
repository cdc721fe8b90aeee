#include "client/lost_start.h"

#include <algorithm>
#include <thread>

#include "client/job_list.h"
#include "client/node_names.h"
#include "client/node_requests.h"
#include "client/process_requests.h"

namespace vproc::client {
namespace {

constexpr Duration pause = 200ms;
constexpr int most_pauses = 100;  // Longer than a verdict takes.

tl::unexpected<Failure> no_answer() {
  return failure(Error::outcome_unknown, "the node was lost before it answered");
}

// Whether that node has said that the start is over, or is down.
Answer<bool> is_settled(Client& cluster, NodeId asked, ClientToken token) {
  if (cluster.move_to(asked)) return cluster.call(SettleStart{asked, token});
  return cluster.call(ListNodes{}).map([&](const std::vector<NodeRow>& nodes) {
    const auto row = std::ranges::find(nodes, asked, &NodeRow::node);
    return row == nodes.end() || !is_in_view(*row);
  });
}

Answer<std::optional<JobRecord>> look_up(Client& cluster, ClientToken token) {
  std::optional<Answer<std::vector<JobRow>>> rows;
  list_jobs(cluster, std::nullopt, [&](auto listed) { rows = std::move(listed); });
  while (!rows) cluster.wait();
  if (!*rows) return tl::unexpected(rows->error());
  for (const JobRow& row : **rows) {
    if (row.record.background && ClientToken{row.record.client.session} == token) return row.record;
  }
  return std::nullopt;
}

}  // namespace

Answer<std::optional<JobRecord>> find_lost_start(Client& cluster, NodeId asked, ClientToken token) {
  int pauses = 0;
  for (;; std::this_thread::sleep_for(pause)) {
    const Answer<bool> settled = is_settled(cluster, asked, token);
    if (!settled || ++pauses > most_pauses) return no_answer();
    if (*settled) break;
  }
  // Its first process may have died with that node, and the record not say so yet.
  for (; ++pauses <= most_pauses; std::this_thread::sleep_for(pause)) {
    auto job = look_up(cluster, token);
    if (!job) break;
    if (!*job) return job;
    const JobRecord& found = **job;
    if (found.status == Status::node_failure() && !found.has_retries()) break;
    if (found.status || cluster.call(SendSignal{{random_name(), 1}, Scope::of(leader_of(found.id))}))
      return job;
  }
  return no_answer();
}

}  // namespace vproc::client

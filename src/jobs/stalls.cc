#include "jobs/stalls.h"

#include <fmt/core.h>

#include <algorithm>

namespace vproc {
namespace {

constexpr std::size_t longest_path = 300;
constexpr Duration half_life = Stalls::period * 3 / 2;

}  // namespace

struct Stalls::Report {
  static constexpr std::string_view name = "ReportStall";
  JobId job;
  std::string_view path;
};
struct Stalls::Ask {
  static constexpr std::string_view name = "AskStalls";
};
struct Stalls::Reply {
  static constexpr std::string_view name = "Stalls";
  Table table;
};

std::string Stalls::Stall::describe() const {
  if (is_for_client()) return fmt::format("its client at node {}, which is not answering", number_of(node));
  return fmt::format("the file system, for {} on node {}", path, number_of(node));
}

Stalls::Stalls(Roster& roster, Timers& timers, Post& post)
    : roster_(roster),
      post_(post),
      aging_(timers, [this] { age(); }),
      patience_(timers, [this] { answer({}); }) {
  post.on<Report>([this](Incarnation from, Report report) {
    recent_[report.job] = {from.node, std::string(report.path)};
    aging_.set_within(half_life);
  });
  post.on<Ask>([this](Incarnation from, Ask) {
    Reply reply{recent_};
    reply.table.insert(older_.begin(), older_.end());
    post_.send(from, reply);
  });
  post.on<Reply>([this](Incarnation, const Reply& reply) { answer(reply.table); });
}

// To every coordinator, since a new view or a suspicion changes which one is asked.
void Stalls::report(JobId job, std::string_view path) {
  const Report report{job, path.substr(0, longest_path)};
  for (const NodeId coordinator : roster_.view().coordinators)
    post_.send(coordinator, report, Urgency::prompt, Bearing::none());
}

void Stalls::age() {
  older_ = std::exchange(recent_, {});
  if (!older_.empty()) aging_.set(half_life);
}

void Stalls::list(Duration patience, std::function<void(const Table&)> done) {
  if (waiting_.empty()) post_.send(roster_.heard_coordinator(), Ask{});
  waiting_.push_back(std::move(done));
  patience_.set_within(patience);
}

void Stalls::answer(const Table& table) {
  patience_.cancel();
  for (const auto& done : std::exchange(waiting_, {})) done(table);
}

}  // namespace vproc

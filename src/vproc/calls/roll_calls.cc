#include "vproc/calls/roll_calls.h"

#include "vproc/process/resident.h"
#include "vproc/routing/relays.h"

namespace vproc {

struct RollCalls::Ask {
  static constexpr std::string_view name = "RollCall";
  std::uint64_t token;
  JobId job;
  bool is_for_tracker;
};
struct RollCalls::Answer {
  static constexpr std::string_view name = "RollCallAnswer";
  std::uint64_t token;
  Roll roll;
  std::vector<NodeId> others;  // From the tracker: the job's other nodes.
};

RollCalls::RollCalls(Roster& roster, Timers& timers, Post& post, const Tracker& tracker,
                     const Presences& presences)
    : roster_(roster), timers_(timers), post_(post), tracker_(tracker), presences_(presences) {
  post.on<Ask>([this](Incarnation from, const Ask& ask) {
    post_.send(from, answer(ask), Urgency::prompt, Bearing::none());
  });
  post.on<Answer>([this](Incarnation from, const Answer& given) { on(from.node, given); });
}

void RollCalls::take(JobId job, Duration patience, std::function<void(Roll)> done) {
  const std::uint64_t token = ++last_token_;
  const NodeId tracker = tracker_.tracker_of(job.origin());
  Open& open = open_[token] = {job, std::move(done), set_of({tracker})};
  open.deadline = std::make_unique<Timer>(timers_, [this, token] { finish(token); });
  open.deadline->set(patience);
  post_.send(tracker, Ask{token, job, true}, Urgency::prompt, Bearing::none());
}

RollCalls::Answer RollCalls::answer(const Ask& ask) const {
  Answer given{ask.token};
  if (ask.is_for_tracker) given.others = tracker_.holders(leader_of(ask.job), Role::job);
  std::erase(given.others, roster_.here());
  const Presence* job = presences_.find(Scope::of(ask.job));
  if (job == nullptr || job->residents.empty()) return given;
  // A living process that has no children is the likeliest to be what the others are waiting for.
  const Resident& one = **std::ranges::min_element(job->residents, {}, [](const Resident* process) {
    return std::pair(process->state.has_died(), process->has_children());
  });
  given.roll.processes = job->residents.size();
  given.roll.example = {.pid = one.pv.pid, .node = roster_.here(), .command = one.pproc->command()};
  if (one.state.has_died()) given.roll.example.state = RunState::zombie;
  given.roll.example_has_children = one.has_children();
  return given;
}

void RollCalls::on(NodeId from, const Answer& answer) {
  const auto found = open_.find(answer.token);
  if (found == open_.end()) return;
  Open& open = found->second;
  open.awaited.reset(number_of(from));
  for (const NodeId node : answer.others) {
    if (!roster_.is_up(node)) continue;
    open.awaited.set(number_of(node));
    post_.send(node, Ask{answer.token, open.job, false}, Urgency::prompt, Bearing::none());
  }
  Roll& roll = open.roll;
  const auto rank = [](const Roll& of) {
    return std::tuple(of.processes == 0, of.example.state == RunState::zombie, of.example_has_children);
  };
  if (rank(answer.roll) < rank(roll)) {
    roll.example = answer.roll.example;
    roll.example_has_children = answer.roll.example_has_children;
  }
  roll.processes += answer.roll.processes;
  if (open.awaited.none()) finish(answer.token);
}

void RollCalls::finish(std::uint64_t token) {
  const auto entry = open_.extract(token);
  Open& open = entry.mapped();
  open.roll.silent = nodes_in(open.awaited);
  open.done(std::move(open.roll));
}

}  // namespace vproc

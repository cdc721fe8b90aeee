#include "observe/survey.h"

namespace vproc::observe {

struct Survey::Ask {
  static constexpr std::string_view name = "SurveyAsk";
  std::uint64_t round;
};
struct Survey::Answer {
  static constexpr std::string_view name = "SurveyAnswer";
  std::uint64_t round;
  std::map<std::uint32_t, JobShare> jobs;
  Measures measures;
};

Survey::Survey(Roster& roster, Timers& timers, Post& post, Kernel& kernel, std::function<Measures()> measure)
    : roster_(roster), post_(post), kernel_(kernel), measure_(std::move(measure)), patience_(timers, [this] {
        finish();
      }) {
  post.on<Ask>([this](Incarnation from, Ask ask) { post_.send(from, count(ask.round)); });
  post.on<Answer>([this](Incarnation from, Answer answer) { add(from.node, std::move(answer)); });
}

void Survey::take(Done done) {
  waiting_.push_back(std::move(done));
  if (waiting_.size() > 1) return;
  ++round_;
  awaited_ = 0;
  for (const Member& member : roster_.view().members) {
    if (roster_.is_suspect(member.node)) continue;
    post_.send(member.node, Ask{round_});
    ++awaited_;
  }
  patience_.set(1s);
}

Survey::Answer Survey::count(std::uint64_t round) const {
  Answer answer{.round = round, .measures = measure_()};
  for (const Vproc* process : kernel_.residents()) ++answer.jobs[process->job().id.number].processes;
  for (const Vproc* process : kernel_.running()) ++answer.jobs[process->job().id.number].running;
  return answer;
}

void Survey::add(NodeId node, Answer answer) {
  if (answer.round != round_ || waiting_.empty()) return;
  for (const auto& [job, share] : answer.jobs) {
    JobShare& total = census_.jobs[job];
    total = {total.processes + share.processes, total.running + share.running, total.nodes + 1};
  }
  census_.nodes[node] = std::move(answer.measures);
  if (--awaited_ == 0) finish();
}

void Survey::finish() {
  patience_.cancel();
  Census census = std::exchange(census_, {});
  for (const Member& member : roster_.view().members) {
    if (!census.nodes.contains(member.node)) census.gaps.push_back(member.node);
  }
  for (const Done& done : std::exchange(waiting_, {})) done(census);
}

}  // namespace vproc::observe

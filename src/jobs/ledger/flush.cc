#include "jobs/ledger/flush.h"

namespace vproc::ledger {

struct Flush::Ask {
  static constexpr std::string_view name = "FlushStatuses";
  ViewNumber term;
  std::uint64_t round;
};
struct Flush::Answer {
  static constexpr std::string_view name = "StatusesFlushed";
  ViewNumber term;
  std::uint64_t round;
};

Flush::Flush(Context& context) : context_(context) {
  context.on<Ask>([this](NodeId from, Ask ask) {
    context_.post.send(from, Answer{ask.term, ask.round}, Urgency::prompt, Bearing::none());
  });
  context.on<Answer>([this](NodeId from, Answer answer) {
    rounds_.at(answer.round).awaited.erase(context_.roster.incarnation_of(from));
    end_rounds();
  });
}

void Flush::start(std::function<void()> done) {
  std::vector<NodeId> members;
  std::ranges::transform(context_.roster.view().members, std::back_inserter(members), &Member::node);
  begin_round(members, [this, done = std::move(done)] { begin_round(context_.coordinators(), done); });
}

void Flush::begin_round(const std::vector<NodeId>& nodes, std::function<void()> done) {
  Round& round = rounds_[++last_round_] = {context_.term(), {}, std::move(done)};
  for (const NodeId node : nodes) {
    round.awaited.insert(context_.roster.incarnation_of(node));
    context_.post.send(node, Ask{round.term, last_round_}, Urgency::prompt, Bearing::none());
  }
}

void Flush::end_rounds() {
  for (auto round = rounds_.begin(); round != rounds_.end();) {
    const auto each = round++;
    if (each->second.awaited.empty()) rounds_.extract(each).mapped().done();
  }
}

void Flush::on_view_change() {
  std::erase_if(rounds_, [this](const auto& entry) { return entry.second.term != context_.term(); });
  for (auto& [number, round] : rounds_)
    std::erase_if(round.awaited, [this](Incarnation node) { return !context_.roster.is_alive(node); });
  end_rounds();
}

}  // namespace vproc::ledger

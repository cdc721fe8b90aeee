#include "link/marshal.h"

namespace vproc {

Marshal::Marshal(Roster& roster, Timers& timers, Post& post, Attendance& attendance)
    : roster_(roster), post_(post), attendance_(attendance), review_timer_(timers, [this] { review(); }) {
  roster.on_change([this](const ViewChange& change) {
    missing_ &= ~change.died;
    if (!askers_.empty()) review_timer_.set_within(0ms);
  });
  post.on<AskMarshal>([this](Incarnation from, AskMarshal message) { ask(from, message.view); });
}

void Marshal::ask(Incarnation asker, ViewNumber view) {
  if (view > settled_ && !askers_.contains(view)) {
    for (const Member& member : roster_.view().members) {
      if (member.since <= view) attendance_.call(member.node, view);
    }
  }
  askers_[view].push_back(asker);
  review_timer_.set_within(0ms);
}

void Marshal::on_answer(NodeId member) {
  if (!missing_.test(number_of(member)) || !attendance_.has_answered(member, counted_for_)) return;
  missing_.reset(number_of(member));
  if (missing_.none()) review_timer_.set_within(0ms);
}

// The askers may not hear of it otherwise, if a node between them and the barrier's root is silent.
void Marshal::on_settled() {
  settled_ = roster_.view().number;
  if (!askers_.empty()) review_timer_.set_within(0ms);
}

void Marshal::review() {
  while (!askers_.empty()) {
    const ViewNumber view = askers_.begin()->first;
    if (view > settled_ && std::exchange(counted_for_, view) != view) {
      missing_.reset();
      for (const Member& member : roster_.view().members)
        missing_[number_of(member.node)] =
            member.since <= view && !attendance_.has_answered(member.node, view);
    }
    if (view > settled_ && missing_.any()) return;
    report(view);
  }
}

void Marshal::report(ViewNumber view) {
  const std::vector<Incarnation> askers = std::move(askers_.extract(view).mapped());
  NodeSet nodes;
  for (const Incarnation asker : askers) nodes[number_of(asker.node)] = view > settled_;
  auto senders = attendance_.senders_to(nodes);
  for (const Incarnation asker : askers)
    post_.send(asker, MarshalsReport{view, senders[asker.node]}, Urgency::prompt, Bearing::none());
}

}  // namespace vproc

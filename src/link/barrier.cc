#include "link/barrier.h"

#include <algorithm>

#include "base/wait_group.h"

namespace vproc {
namespace {

constexpr std::size_t fanout = 32;  // The members form a tree, in the order of the view.

std::size_t place_in_view(const Roster& roster) {
  return roster.find(roster.here()) - roster.view().members.data();
}

}  // namespace

struct Barrier::Begin {
  static constexpr std::string_view name = "BeginRecovery";
  ViewNumber view;
};
struct Barrier::Recovered {
  static constexpr std::string_view name = "Recovered";
  ViewNumber view;
};
struct Barrier::Settled {
  static constexpr std::string_view name = "Settled";
  ViewNumber view;
};

Barrier::Barrier(Roster& roster, Timers& timers, Post& post)
    : roster_(roster), post_(post), musters_(roster, timers, post) {
  roster.on_change([this](const ViewChange&) {
    begun_ = false;
    recovered_.reset();
    post_.send(roster_.here(), Begin{roster_.view().number});  // By post, so that it follows all listeners.
  });
  post.on<Begin>([this](Incarnation, Begin message) {
    if (message.view == roster_.view().number && !begun_) begin();
  });
  post.on<Recovered>([this](Incarnation from, Recovered message) {
    if (message.view != roster_.view().number) return;
    recovered_.set(number_of(from.node));
    advance();
  });
  post.on<Settled>([this](Incarnation, Settled message) {
    if (message.view == roster_.view().number && !is_settled()) settle();
  });
}

void Barrier::add_participant(std::function<void(Done)> recover) {
  participants_.push_back({std::move(recover), false});
}

void Barrier::add_prerequisite(std::function<void(Done)> recover) {
  participants_.push_back({std::move(recover), true});
}

void Barrier::on_settled(std::function<void()> listener) { listeners_.push_back(std::move(listener)); }

void Barrier::begin() {
  begun_ = true;
  busy_ = participants_.size() + 1;
  const Done done = [this, view = roster_.view().number] {
    if (view != roster_.view().number) return;
    --busy_;
    advance();
  };
  const WaitGroup prerequisites([this, view = roster_.view().number] { musters_.let_answer(view); });
  for (const auto& [recover, is_prerequisite] : participants_) {
    if (!is_prerequisite) {
      recover(done);
      continue;
    }
    recover([done, met = prerequisites.add()] {
      met();
      done();
    });
  }
  prerequisites.close();
  musters_.on_begun();
  done();
}

void Barrier::advance() {
  if (!begun_ || busy_ != 0 || is_settled()) return;
  if (!std::ranges::all_of(children(), [&](NodeId child) { return recovered_.test(number_of(child)); }))
    return;
  if (parent() == no_node) return settle();
  post_.send(parent(), Recovered{roster_.view().number}, Urgency::prompt, Bearing::none());
}

void Barrier::settle() {
  settled_ = roster_.view().number;
  for (const NodeId child : children())
    post_.send(child, Settled{settled_}, Urgency::prompt, Bearing::none());
  musters_.on_settled();
  for (const auto& listener : listeners_) listener();
}

std::vector<NodeId> Barrier::awaited() const {
  if (is_settled()) return {};
  std::vector<NodeId> nodes = children();
  std::erase_if(nodes, [&](NodeId child) { return recovered_.test(number_of(child)); });
  if (nodes.empty() && parent() != no_node) nodes.push_back(parent());
  return nodes;
}

std::vector<NodeId> Barrier::children() const {
  const auto& members = roster_.view().members;
  const std::size_t first = place_in_view(roster_) * fanout + 1;
  std::vector<NodeId> nodes;
  for (std::size_t i = first; i < std::min(first + fanout, members.size()); ++i)
    nodes.push_back(members[i].node);
  return nodes;
}

NodeId Barrier::parent() const {
  const std::size_t place = place_in_view(roster_);
  return place == 0 ? no_node : roster_.view().members[(place - 1) / fanout].node;
}

}  // namespace vproc

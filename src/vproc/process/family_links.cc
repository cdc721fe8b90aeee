#include "vproc/process/family_links.h"

#include <algorithm>

#include "link/grid.h"

namespace vproc {
namespace {

constexpr Duration after_launch = 200ms, after_move = 50ms;
constexpr Duration routine = 5min;       // Half of the time for which the transport keeps an idle connection.
constexpr std::size_t most_nodes = 384;  // Corners gather the exits of a wider family into fewer writes.
constexpr Duration least_between_reviews = 10ms;

}  // namespace

struct FamilyLinks::KeepInTouch {
  static constexpr std::string_view name = "KeepInTouch";
};

FamilyLinks::FamilyLinks(const Roster& roster, Timers& timers, Post& post, const Residents& residents)
    : roster_(roster), timers_(timers), post_(post), residents_(residents), review_timer_(timers, [this] {
        review_families();
      }) {
  post.on<KeepInTouch>([](Incarnation, KeepInTouch) {});
}

void FamilyLinks::on_child_placed(Pid parent) {
  if (!Grid().is_used(roster_)) return;
  reviews_[parent] = {timers_.now() + after_launch};
  review_timer_.set_within(after_launch);
}

void FamilyLinks::on_moved(Pid parent) {
  if (!Grid().is_used(roster_)) return;
  Review& review = reviews_[parent];
  review = {std::min(review.due, timers_.now() + after_move)};
  review_timer_.set_within(after_move);
}

// A job's status goes to the coordinators, and its client is most likely where it began.
NodeSet FamilyLinks::nodes_for(const Resident& parent) const {
  NodeSet nodes = parent.children ? parent.children->nodes_of_living() : NodeSet();
  if (nodes.count() > most_nodes) nodes.reset();
  if (nodes.none() || parent.pid() != leader_of(parent.pv.job)) return nodes;
  for (const NodeId coordinator : roster_.view().coordinators) nodes.set(number_of(coordinator));
  return nodes.set(number_of(parent.pv.job.origin()));
}

void FamilyLinks::review_families() {
  const Instant now = timers_.now();
  std::vector<Pid> forgotten;
  for (auto& [pid, review] : reviews_) {
    if (review.due <= now) {
      const Resident* parent = residents_.find(pid);
      const NodeSet nodes = parent != nullptr ? nodes_for(*parent) : NodeSet();
      if (nodes.none()) {
        forgotten.push_back(pid);
        continue;
      }
      for (const NodeId node : nodes_in(nodes)) {
        post_.expect(node);
        if (review.is_routine) post_.send(node, KeepInTouch{}, Urgency::lazy, Bearing::none());
      }
      review = {now + routine, true};
    }
    review_timer_.set_within(std::max<Duration>(review.due - now, least_between_reviews));
  }
  for (const Pid pid : forgotten) reviews_.erase(pid);
}

}  // namespace vproc

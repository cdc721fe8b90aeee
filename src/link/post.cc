#include "link/post.h"

#include "base/invariant.h"

namespace vproc {
namespace {

// A Ctrl-C takes longer there, and its housekeeping is several times as many packets.
constexpr Duration lazy_delay_of_large_farm = 150ms;
// Lazy messages for this many peers begin a burst, such as the answers to a shot's exits. An older message's
// timer must not send all of that while the user is still waiting.
constexpr std::size_t start_of_burst = 8;

}  // namespace

Post::Post(Roster& roster, Timers& timers, std::function<bool()> must_pause)
    : roster_(roster),
      must_pause_(std::move(must_pause)),
      lazy_timer_(timers, [this] { hurry(); }),
      recorder_(timers) {
  roster.on_change([this](const ViewChange& change) {
    absl::erase_if(outboxes_, [&](const auto& box) { return change.has_died(box.first); });
  });
}

std::string& Post::outbox(NodeId to, Urgency urgency) {
  if (to == roster_.here()) return local_;
  Outbox& box = outboxes_[to];
  if (urgency == Urgency::prompt) {
    mark_due(to, box);
  } else if (box.batch.empty()) {
    const bool is_large = roster_.view().members.size() > Machines::most_in_mesh;
    const Duration delay = is_large ? lazy_delay_of_large_farm : lazy_delay;
    if (is_large && waiting_.size() == start_of_burst && lazy_timer_.remaining() < delay - lazy_delay)
      hurry();
    waiting_.push_back(to);
    lazy_timer_.set_within(delay);
  }
  return box.batch;
}

std::vector<NodeId> Post::receivers() const {
  NodeSet nodes = unacknowledged_ != nullptr ? *unacknowledged_ : roster_.up();
  for (const auto& [node, box] : outboxes_) nodes.set(number_of(node));
  return nodes_in(nodes);
}

void Post::hurry() {
  lazy_timer_.cancel();
  for (const NodeId to : std::exchange(waiting_, {})) {
    if (const auto box = outboxes_.find(to); box != outboxes_.end()) mark_due(to, box->second);
  }
}

void Post::mark_due(NodeId to, Outbox& box) {
  if (!std::exchange(box.due, true)) due_.push_back(to);
}

void Post::add_handler(std::uint16_t tag, std::string_view name, Handler handler) {
  const bool fresh = handlers_.emplace(tag, std::move(handler)).second;
  INVARIANT(fresh, "message {} has the tag of another: rename it", name);
}

// Leaves in `batch` what has yet to be handled. False if it was damaged.
bool Post::handle(Incarnation from, std::string_view& batch) {
  Reader in(std::exchange(batch, {}));
  while (!in.rest().empty()) {
    const auto handler = handlers_.find(in.take<std::uint16_t>());
    if (handler == handlers_.end()) return false;
    handler->second(from, in);
    if (!in.rest().empty() && must_pause_()) break;
  }
  batch = in.rest();
  return in.ok();
}

bool Post::deliver(Incarnation from, std::string_view batch) {
  if (from != roster_.self())
    recorder_.note(Recorder::Kind::batch_came, "batch came", from.node, batch.size());
  if (!is_paused() && !handle(from, batch)) return false;
  if (!batch.empty()) unfinished_.push_back({from, std::string(batch)});
  return true;
}

void Post::resume() {
  if (!is_paused()) return;
  auto& [from, batch, handled] = unfinished_.front();
  std::string_view rest = std::string_view(batch).substr(handled);
  handle(from, rest);
  handled = batch.size() - rest.size();
  if (rest.empty()) unfinished_.pop_front();
}

bool Post::deliver_local() {
  if (local_.empty()) return false;
  const bool understood = deliver(roster_.self(), std::exchange(local_, {}));
  INVARIANT(understood, "a message to this node itself has no handler");
  return true;
}

void Post::flush(const Transmit& transmit) {
  for (const NodeId to : std::exchange(due_, {})) {
    auto box = outboxes_.extract(to);
    if (!box) continue;
    recorder_.note(Recorder::Kind::batch_left, "batch left", to, box.mapped().batch.size());
    transmit(to, std::move(box.mapped().batch));
  }
}

}  // namespace vproc

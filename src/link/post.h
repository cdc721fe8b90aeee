// Typed messages between nodes, gathered into one batch a peer for each turn.
//
// With Links beneath it, Post promises for each pair of live incarnations:
//  - every message arrives exactly once, in the order sent;
//  - a message sent in view V is handled in view V or later;
//  - once a view has declared an incarnation dead, nothing more from it is handled.
// So protocols above resend only after a view change, and never on a timer.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <list>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/timers.h"
#include "base/wire.h"
#include "link/bearing.h"
#include "link/recorder.h"
#include "link/roster.h"

namespace vproc {

// A message is a plain struct with a `static constexpr std::string_view name`, hashed into its tag.
template <class M>
constexpr std::uint16_t tag_of() {
  std::uint32_t hash = 2166136261U;
  for (const char c : M::name) hash = (hash ^ static_cast<std::uint8_t>(c)) * 16777619U;
  return static_cast<std::uint16_t>(hash ^ hash >> 16);
}

enum class Urgency : std::uint8_t {
  prompt,  // Leaves at the end of this turn.
  lazy,    // Housekeeping: leaves with the next prompt message to that peer, or after lazy_delay.
};

class Post {
 public:
  static constexpr Duration lazy_delay = 40ms;
  using Transmit = std::function<void(NodeId to, std::string batch)>;

  // `must_pause` is asked between the messages of a batch: see `is_paused`.
  Post(
      Roster& roster, Timers& timers, std::function<bool()> must_pause = [] { return false; });

  // To the node's current incarnation, or to nobody if it is down. A node may send to itself; the
  // message is handled later, never inside this call.
  template <class M>
  void send(NodeId to, const M& message, Urgency urgency = Urgency::prompt, Bearing bearing = {}) {
    if (!roster_.is_up(to)) return;
    if (preface_ && bearing != Bearing::none() && to != roster_.here()) preface_(to, bearing);
    Writer out(outbox(to, urgency));
    out(tag_of<M>(), message);
    recorder_.count(Recorder::Kind::message, M::name, to, bearing.job.number);
    if (observer_) observer_(to, M::name, encode(message));
  }
  // For replies, which must not reach the asker's successor.
  template <class M>
  void send(Incarnation to, const M& message, Urgency urgency = Urgency::prompt, Bearing bearing = {}) {
    if (roster_.is_alive(to)) send(to.node, message, urgency, bearing);
  }

  // `handler(Incarnation from, M&& message)`. String views in the message last only for the call.
  template <class M, class Handler>
  void on(Handler handler) {
    add_handler(tag_of<M>(), M::name, [handler = std::move(handler)](Incarnation from, Reader& in) mutable {
      auto message = in.take<M>();
      in.forget_shared();
      if (in.ok()) handler(from, std::move(message));
    });
  }

  // While set, `preface` is called before each message to a peer, and what it sends goes first.
  // Not for messages that bear on nobody, as its own must.
  void set_preface(std::function<void(NodeId to, Bearing)> preface) { preface_ = std::move(preface); }
  // For traces and counts: sees every message as it is sent.
  void observe(std::function<void(NodeId to, std::string_view name, std::string_view bytes)> observer) {
    observer_ = std::move(observer);
  }

  // True only if that node will handle all that has been sent to it before anything else. It costs no
  // message.
  bool has_all_arrived(NodeId to) const {
    return !outboxes_.contains(to) && unacknowledged_ != nullptr && !unacknowledged_->test(number_of(to));
  }
  std::vector<NodeId> receivers() const;  // The other nodes of which that is not true.
  // For Links, which knows the peers that have yet to acknowledge a batch that it was handed.
  void check_acknowledgements_by(const NodeSet& unacknowledged) { unacknowledged_ = &unacknowledged; }
  // Whether data has long failed to get through to a node that is no suspect. Load alone does not do that.
  bool is_obstructed() const { return is_obstructed_ && is_obstructed_(); }
  void check_obstruction_by(std::function<bool()> check) { is_obstructed_ = std::move(check); }

  Recorder& recorder() { return recorder_; }

  // Handles each message of a peer's batch. False if it was damaged; the rest of it is then dropped.
  bool deliver(Incarnation from, std::string_view batch);
  // Handles what this node has sent to itself. False if there was nothing.
  bool deliver_local();
  bool has_local() const { return !local_.empty(); }
  // A batch is handled as if in one step. So while one is paused, the layers above may be given no view,
  // timer or other event: only `resume`, until that has finished.
  bool is_paused() const { return !unfinished_.empty(); }
  void resume();
  // Makes what is waiting lazily leave at the end of this turn.
  void hurry();
  // A user will soon be waiting for messages to or from that node, so it is worth a connection.
  void expect(NodeId node) { expected_.push_back(node); }
  std::vector<NodeId> take_expected() { return std::exchange(expected_, {}); }
  // Hands over every batch that is due.
  void flush(const Transmit& transmit);

 private:
  struct Outbox {
    std::string batch;
    bool due = false;
  };
  struct Unfinished {
    Incarnation from;
    std::string batch;
    std::size_t handled = 0;
  };
  using Handler = std::function<void(Incarnation, Reader&)>;

  bool handle(Incarnation from, std::string_view& batch);
  std::string& outbox(NodeId to, Urgency urgency);
  void add_handler(std::uint16_t tag, std::string_view name, Handler handler);
  void mark_due(NodeId to, Outbox& box);

  Roster& roster_;
  std::function<bool()> must_pause_;
  const NodeSet* unacknowledged_ = nullptr;
  std::function<bool()> is_obstructed_;
  std::list<Unfinished> unfinished_;
  absl::flat_hash_map<std::uint16_t, Handler> handlers_;
  absl::flat_hash_map<NodeId, Outbox> outboxes_;
  std::vector<NodeId> due_, waiting_, expected_;
  std::string local_;
  Timer lazy_timer_;
  Recorder recorder_;
  std::function<void(NodeId, Bearing)> preface_;
  std::function<void(NodeId, std::string_view, std::string_view)> observer_;
};

}  // namespace vproc

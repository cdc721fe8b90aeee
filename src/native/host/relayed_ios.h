// The calls on streams that the daemon makes for one real process. Its agent holds a native::Io for each.
#pragma once

#include "native/host/job_agent.h"

namespace vproc::stand_in {

class RelayedIos {
 public:
  RelayedIos(Streams& streams, JobAgent& agent, Vproc& self)
      : streams_(streams), agent_(agent), self_(self) {}

  // A call that came with a copy is not charged, since a copy has no account until it has landed.
  void add(bridge::IoKey key, Io io, Charge charge = {});
  void on(bridge::PollIo poll, Debt debt);  // A new call waits for `debt`.
  void drop(bridge::IoKey key) { entries_.erase(key); }
  const Io& get(bridge::IoKey key) const;  // Empty if there is no such call.
  Io take(bridge::IoKey key);              // Likewise.

  // Polls the calls that the agent has asked for, and gives what it does not know yet. A call on a terminal
  // may make a Vproc call, and so it waits while `core_is_busy` with another.
  std::vector<bridge::IoNews> advance(bool core_is_busy);
  // For a process that is ending: ends each call that is not in flight, and makes no new request.
  std::vector<bridge::IoNews> abandon();

  bool holds_up() const;
  bool has_output_in_flight() const;  // To a pipe or a client: a file system may never answer.
  bool awaits_core() const;

 private:
  struct Entry {
    Io io;
    bool on_terminal = false;
    Charge charge;
    std::uint64_t polls = 0;
    SignalMask blocked = 0;
    Debt debt = 0;  // It begins only once that is safe.
    bool is_interrupted = false;
    bridge::IoStage believed = bridge::IoStage::ready;  // By the agent.
  };

  std::optional<IoResult> poll(Entry& entry);
  void drop_ended(const std::vector<bridge::IoNews>& news);

  Streams& streams_;
  JobAgent& agent_;
  Vproc& self_;
  std::map<bridge::IoKey, Entry> entries_;
};

}  // namespace vproc::stand_in

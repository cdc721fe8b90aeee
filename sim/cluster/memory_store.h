// The cluster's store, as its clients see one: linearizable, but slow or silent at times, and apt to make a
// commit long after its caller was told of a timeout.
#pragma once

#include "membership/store.h"
#include "sim/cluster/network.h"

namespace vproc::sim {

class MemoryStore {
 public:
  static constexpr NodeId address = no_node;  // Its end of the network's wires.

  MemoryStore(Agenda& agenda, Random& random, const Network& network)
      : agenda_(agenda), random_(random), network_(network) {}

  void stall(Duration span) { stalled_until_ = std::max(stalled_until_, agenda_.now() + span); }
  std::size_t keys_read() const { return keys_read_; }
  std::size_t calls() const { return calls_; }
  bool is_stalled() const { return agenda_.now() < stalled_until_; }

  const Store::Entries& backup() const { return entries_; }
  void restore(Store::Entries backup) {
    entries_ = std::move(backup);
    ++moment_;
    ++id_;
  }

  // One daemon's connection. Answers are handed to `deliver`, to be run in the daemon's own time.
  using Deliver = std::function<void(std::function<void()> answer)>;
  std::unique_ptr<Store> connect(NodeId node, Deliver deliver);

  std::function<bool(NodeId)> is_led_from = [](NodeId) { return true; };  // That node's machine.

 private:
  class Client;
  template <class T>
  void call(NodeId node, const Deliver& deliver, std::function<T()> work,
            std::function<void(Result<T>)> done);
  void when_running(std::function<void()> action);
  Store::Page read(const Store::Range& range);
  bool commit(const Store::Transaction& transaction);

  Agenda& agenda_;
  Random& random_;
  const Network& network_;
  Store::Entries entries_;
  std::uint64_t moment_ = 0;                      // Counts commits.
  std::map<std::uint64_t, Store::Entries> past_;  // The moments that bookmarks name.
  std::size_t keys_read_ = 0, calls_ = 0;
  std::uint64_t id_ = 1;
  Duration stalled_until_{};
};

}  // namespace vproc::sim

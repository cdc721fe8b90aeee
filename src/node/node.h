// One incarnation of a node: every layer that decides, and the turn that moves them. It touches no socket,
// clock or thread, so vpd, vsh and the simulator all drive this same code.
//
// Inputs only queue; everything happens inside `turn`. Without a lease a turn does nothing, so a node that
// may have been declared dead has no effect on anyone.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "balance/balance.h"
#include "link/links.h"
#include "room/memory_watch.h"
#include "room/room.h"
#include "vproc/kernel.h"

namespace vproc {

struct NodeOptions {
  KernelOptions kernel;
  LinkOptions links;
  std::size_t slices_per_turn = 256;
};

// The world around a node. The defaults suit a node that is alone.
struct NodeDriver {
  // Must read the clock afresh: the machine may have stalled since the turn began.
  std::function<bool()> has_lease = [] { return true; };
  // Says yes once for each spell that a turn has lasted. The step under way then leaves the rest of its work
  // for later, so that no flood keeps the driver from renewing the lease.
  std::function<bool()> spell_ends = [] { return false; };
  // May lose the packet. Must not call back into the node, except for its inputs.
  std::function<void(NodeId to, std::string_view packet)> transmit = [](NodeId, std::string_view) {};
  LinkHooks links;
  bool share_memory = true;  // Whether packets for the other nodes of this machine go that way.
  balance::Balance::Closing closing;
  std::function<NodeSet()> lossy = [] { return NodeSet(); };        // Known only on a coordinator.
  room::Room::OnRecord on_record = [](NodeId) { return nullptr; };  // Asked only of nodes that are down.
};

class Node {
 public:
  Node(Incarnation self, const NodeOptions& options, NodeDriver driver);
  ~Node() { kernel_.destroy_pprocs(); }  // Some have places in the room's queue.

  // Inputs. A view must include this incarnation; one that is not the latest so far is ignored.
  void follow(ViewNews news);
  void install(View view) { follow(ViewNews::of_whole(std::move(view))); }
  void receive(std::string_view packet);
  void connection_lost(NodeId peer) { links_.connection_lost(peer); }
  // How outside events (a client's request, a finished file operation) reach the layers.
  void submit(std::function<void()> task) { tasks_.push_back(std::move(task)); }

  // The machine's memory, in bytes.
  void note_memory(std::uint64_t total, std::uint64_t available);
  // The load to send with a heartbeat, given what the last one brought back.
  Load heartbeat(const LoadHints& hints);

  // Frees the spare room that a burst has left in queues and tables. That is done as a task, since a
  // drain order causes a heartbeat while they are being read.
  void shrink_to_fit(std::function<void()> done);

  // Takes the inputs and due timers, runs processes, each for a spell at most, and sends one batch to each
  // peer. If a spell ends inside a peer's batch it returns at once, and the next call goes on from there.
  void turn(Instant now);
  // When the next turn is due, which may be in the past. Empty if only an input, or the return of the
  // lease, can give it work.
  std::optional<Instant> next_deadline() const;
  bool has_lease() const { return driver_.has_lease(); }

  // For what leaves the node besides packets, such as replies to clients: called last, if the lease still
  // holds.
  void on_flush(std::function<void()> hook) { on_flush_.push_back(std::move(hook)); }

  Timers& timers() { return timers_; }
  Roster& roster() { return roster_; }
  Post& post() { return post_; }
  const Links& links() const { return links_; }
  Barrier& barrier() { return barrier_; }
  Kernel& kernel() { return kernel_; }
  room::Room& room() { return room_; }
  const room::MemoryWatch& memory_watch() const { return memory_watch_; }
  balance::Balance& balance() { return balance_; }

 private:
  void take_packets();
  void run_tasks();
  void fire_timers();
  void deliver_local() { post_.deliver_local(); }
  void work();
  void place_children() { kernel_.place_children(); }
  void flush();

  NodeDriver driver_;
  std::size_t slices_per_turn_;
  // These outlast the layers, whose destructors may still submit.
  std::optional<ViewNews> next_view_;
  PacketQueue inbound_;
  std::vector<std::function<void()>> tasks_, on_flush_;
  std::size_t next_step_ = 0;  // Of a turn that is paused.
  bool flush_owed_ = false;    // The lease lapsed in the middle of a turn.

  Timers timers_;
  Roster roster_;
  Post post_;
  Links links_;
  Barrier barrier_;
  Kernel kernel_;
  room::Room room_;
  room::MemoryWatch memory_watch_;
  balance::Balance balance_;
};

}  // namespace vproc

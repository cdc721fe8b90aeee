// One node's part in deciding where processes run: placement, the balancer and drains. It touches no
// socket, clock or thread. See docs/internals/balancing.md.
#pragma once

#include "balance/balancer.h"
#include "balance/deadline.h"
#include "balance/drain.h"
#include "balance/drain_turns.h"
#include "balance/placer.h"
#include "room/memory_watch.h"
#include "vproc/kernel.h"

namespace vproc::balance {

class Balance final : private Residents {
 public:
  // These are Membership's.
  struct Closing {
    std::function<void(bool)> set_draining = [](bool) {};
    std::function<bool(const std::string&)> set_drain_reason = [](const std::string&) { return true; };
    // These are the daemon's. `user` is empty for an operator. The first gives what that caller may have of
    // a wish, and the second is told of each that is then obeyed.
    std::function<Result<DrainWish>(DrainWish, std::optional<Uid> user)> permit = [](DrainWish wish, auto) {
      return wish;
    };
    std::function<void(const DrainWish&, std::optional<Uid> user)> note_order = [](const auto&, auto) {};
  };

  // Takes KernelHooks::place for itself.
  Balance(Roster& roster, Timers& timers, Post& post, Barrier& barrier, Kernel& kernel, room::Room& room,
          const room::MemoryWatch& memory, Closing closing, std::uint64_t seed);

  // The load to send with a heartbeat. It needs no turn.
  Load measure(const LoadHints& hints);
  Placer& placer() { return placer_; }
  Balancer& balancer() { return balancer_; }
  Drain& drain() { return drain_; }
  Deadline& deadline() { return deadline_; }

  // Starts or ends the drain of any node, and gives its progress so far. To follow it, ask again.
  // With no turn it does nothing but give one. `refused` if a later order has undone this one, and
  // `unavailable` if the node does not answer soon, or has restarted since it gave the turn. A `user`, who
  // is no operator, may get `not_permitted`.
  using Progress = std::function<void(Result<DrainAnswer>)>;
  void order_drain(NodeId node, const DrainWish& wish, std::optional<DrainTurn> turn, Progress done,
                   std::optional<Uid> user = {});

 private:
  struct DrainOrder;
  struct DrainReport;
  struct Order {
    Progress done;
    std::unique_ptr<Timer> patience;
  };

  std::size_t count() const override { return kernel_.resident_count() - queued(); }
  std::size_t queued() const override { return room_.queue().size(); }
  std::uint64_t cores_held() const override { return room_.holds().held().cores; }
  std::int64_t spare_memory() const override { return memory_.spare(); }
  bool is_machine_short() const override { return memory_.is_machine_short(); }
  std::vector<Resident> all() const override { return describe(kernel_.residents()); }
  std::vector<Resident> running() const override;
  void move(Pid pid, NodeId to, std::function<void(MoveResult)> done) override;
  std::vector<Resident> describe(const std::vector<Vproc*>& processes) const;
  bool is_anchor(const Vproc& process) const;
  void send(Pid pid, NodeId to, std::function<void(MoveResult)> done);

  NodeId refuge_for(const Vproc& process, NodeId offered);
  DrainReport answer(const DrainOrder& order);
  DrainProgress obey(const DrainWish& wish);
  void finish(std::uint64_t order, Result<DrainAnswer> progress);

  Roster& roster_;
  Timers& timers_;
  Post& post_;
  Kernel& kernel_;
  room::Room& room_;
  const room::MemoryWatch& memory_;
  Closing closing_;
  Placer placer_;
  Balancer balancer_;
  Drain drain_;
  Deadline deadline_;
  DrainTurns turns_;
  bool is_opening_ = false;          // We have asked for that, and no view shows it yet.
  std::map<JobId, NodeId> refuges_;  // During a drain.
  std::map<std::uint64_t, Order> orders_;
  std::uint64_t last_order_ = 0;
};

}  // namespace vproc::balance

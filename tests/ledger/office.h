// A Ledger on a simulated node, and the least of jobs for it to keep.
#pragma once

#include "base/lifetime.h"
#include "jobs/ledger.h"
#include "sim/cluster/cluster.h"

namespace vproc::sim {

struct Plan {
  Duration leader_lives{};
  int code = 0;
  std::optional<Duration> child_lives;  // A child starts beside the leader, and is never waited for.
};

// Exits when its time is up. A move starts that time again.
class Napper : public Pproc {
 public:
  Napper(Timers& timers, const Plan& plan)
      : timers_(timers), plan_(plan), alarm_(timers, [this] { ring(); }) {}

  HostKind kind() const override { return HostKind::probe; }
  std::string command() const override { return "nap"; }
  void bind(Vproc& self) override { self_ = &self; }
  void save(Writer& image, NodeId) override { image(plan_); }
  void run() override {
    if (const auto lives = std::exchange(plan_.child_lives, std::nullopt)) {
      (void)self_->fork(std::make_unique<Napper>(timers_, Plan{*lives}), {});
    }
    if (rung_) return self_->exit(Status::exited(plan_.code));
    alarm_.set_within(plan_.leader_lives);
  }

 private:
  void ring() {
    rung_ = true;
    self_->wake();
  }

  Timers& timers_;
  Plan plan_;
  Vproc* self_ = nullptr;
  bool rung_ = false;
  Timer alarm_;
};

// One incarnation's Ledger and Nappers. It hands the store's answers to the node's next turn, as the daemon
// does.
class Office : public Host, public Store {
 public:
  Office(Cluster& cluster, Node& node, LedgerOptions options)
      : node_(node),
        store_(cluster.store(node.roster().here())),
        ledger(node.roster(), node.timers(), node.post(), node.barrier(), node.kernel(), *this,
               std::move(options)) {
    node.kernel().add_host(HostKind::probe, *this);
  }

  // `listed` is called once the job's record is safe.
  Result<JobId> start(const Plan& plan, std::optional<std::uint64_t> session,
                      std::function<void(JobId)> listed) {
    const Result<Vproc*> leader =
        node_.kernel().start_job({}, std::make_unique<Napper>(node_.timers(), plan));
    if (!leader) return fail(leader.error());
    const JobId job = (*leader)->job().id;
    ledger.open(job, Uid{7}, "nap", 2s, session, [job, listed = std::move(listed)] { listed(job); });
    return job;
  }

  std::unique_ptr<Pproc> restore(Reader& image, NodeId) override {
    return std::make_unique<Napper>(node_.timers(), image.take<Plan>());
  }
  void read(std::string prefix, std::function<void(Result<Entries>)> done) override {
    store_.read(std::move(prefix), in_turn(std::move(done)));
  }
  void commit(Transaction transaction, std::function<void(Result<bool>)> done) override {
    store_.commit(std::move(transaction), in_turn(std::move(done)));
  }

 private:
  template <class Answer>
  std::function<void(Answer)> in_turn(std::function<void(Answer)> done) {
    return lifetime_.guard([this, done](Answer answer) { node_.submit([done, answer] { done(answer); }); });
  }

  Node& node_;
  Store& store_;
  Lifetime lifetime_;

 public:
  Ledger ledger;
};

}  // namespace vproc::sim

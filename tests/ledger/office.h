// A Ledger on a simulated node, and the least of jobs for it to keep.
#pragma once

#include "jobs/ledger.h"
#include "node/turn_store.h"
#include "sim/cluster/cluster.h"

namespace vproc::sim {

struct Plan {
  Duration leader_lives{};
  int code = 0;
  std::optional<Duration> child_lives;  // A child starts beside the leader, and is never waited for.
};

// Told of each step of a process, which it knows by its plan's code.
enum class Step : std::uint8_t { offered, ran, exited };
using Onlooker = std::function<void(int code, Step)>;

// Exits when its time is up. A move starts that time again.
class Napper : public Pproc {
 public:
  Napper(Timers& timers, const Onlooker& onlooker, const Plan& plan)
      : timers_(timers), onlooker_(onlooker), plan_(plan), alarm_(timers, [this] { ring(); }) {}

  HostKind kind() const override { return HostKind::probe; }
  std::string command() const override { return "nap"; }
  void bind(Vproc& self) override { self_ = &self; }
  void save(Writer& image, NodeId) override { image(plan_); }
  void run() override {
    if (const auto lives = std::exchange(plan_.child_lives, std::nullopt)) {
      (void)self_->fork(std::make_unique<Napper>(timers_, onlooker_, Plan{*lives}), {});
    }
    onlooker_(plan_.code, rung_ ? Step::exited : Step::ran);
    if (rung_) return self_->exit(Status::exited(plan_.code));
    alarm_.set_within(plan_.leader_lives);
  }

 private:
  void ring() {
    rung_ = true;
    self_->wake();
  }

  Timers& timers_;
  const Onlooker& onlooker_;
  Plan plan_;
  Vproc* self_ = nullptr;
  bool rung_ = false;
  Timer alarm_;
};

// One incarnation's Ledger and Nappers.
class Office : public Host {
 public:
  Office(Cluster& cluster, Node& node, LedgerOptions options)
      : node_(node),
        store_(cluster.store(node.roster().here()), node),
        ledger(node.roster(), node.timers(), node.post(), node.barrier(), node.kernel(), store_,
               std::move(options)) {
    node.kernel().add_host(HostKind::probe, *this);
  }

  // `listed` is called once the job's record is safe.
  Result<JobId> start(const Plan& plan, std::optional<std::uint64_t> session,
                      std::function<void(JobId)> listed) {
    const Result<Vproc*> leader =
        node_.kernel().start_job({}, std::make_unique<Napper>(node_.timers(), onlooker, plan));
    if (!leader) return fail(leader.error());
    onlooker(plan.code, Step::ran);
    const JobId job = (*leader)->job().id;
    const auto client = session ? std::optional(Attacher{*session}) : std::nullopt;
    ledger.open({.id = job, .uid = user, .command = "nap", .retries = retries, .plan = plan_to_keep}, client,
                [job, listed = std::move(listed)] { listed(job); });
    return job;
  }

  std::unique_ptr<Pproc> restore(Reader& image, NodeId) override {
    const auto plan = image.take<Plan>();
    onlooker(plan.code, Step::offered);
    return std::make_unique<Napper>(node_.timers(), onlooker, plan);
  }

 private:
  Node& node_;
  TurnStore store_;

 public:
  Ledger ledger;
  Uid user{7};  // These three are for the records of the jobs that it starts.
  std::uint32_t retries = 0;
  std::string plan_to_keep;
  Onlooker onlooker = [](int, Step) {};
};

}  // namespace vproc::sim

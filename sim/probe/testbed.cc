#include "sim/probe/testbed.h"

#include "sim/probe/probe.h"

namespace vproc::sim {

class Testbed::Layers : public Host {
 public:
  Layers(Testbed& testbed, Node& node) : testbed_(testbed), node_(node) {}

  std::unique_ptr<Pproc> restore(Reader& image, NodeId /*from*/) override {
    return std::make_unique<Probe>(testbed_, node_, image.take<Probe::Image>());
  }

  std::optional<Ledger> ledger;

 private:
  Testbed& testbed_;
  Node& node_;
};

Testbed::Testbed(const ClusterOptions& options, Director& director, const Quirks& quirks)
    : director_(director), quirks_(quirks), cluster_(options, [this](Node& node) { return equip(node); }) {}

std::shared_ptr<void> Testbed::equip(Node& node) {
  auto layers = std::make_shared<Layers>(*this, node);
  node.kernel().add_host(HostKind::probe, *layers);
  node.roster().on_change([this](const ViewChange&) { director_.view_changed(); });

  const Incarnation here = node.roster().self();
  KernelHooks& hooks = node.kernel().hooks();
  hooks.signalled = [=, this](const Vproc& self, const SignalInfo& info) { signalled(self, info, here); };
  hooks.leader_exited = [this](const LeaderExit& exit) { leader_exited(exit); };
  hooks.moved = [=, this](const Vproc& self, NodeId) {
    model_.lives.see(world().at(self.pid()), self, here);
  };
  hooks.lost = [this, &node](Pid pid, JobId, NodeId) {
    world().at(pid).lost_in = node.roster().view().number;
    cluster_.trace("{} is reported lost", name_of(pid));
    model_.lives.report(world().at(pid), Status::node_failure());
  };
  hooks.adopted = [this, &node](Pid child, Pid subreaper) {
    cluster_.trace("{} adopts {}", name_of(subreaper), name_of(child));
    model_.adoptions.adopt(world().at(child), world().at(subreaper), node.roster().view().number);
  };
  hooks.watch_holdings = [=, this](const auto& action) -> KernelHooks::Confirm {
    action();
    if (!cluster_.random().percent(quirks_.hesitate_percent)) return nullptr;
    return [=, this](std::function<void()> done) {
      cluster_.after(cluster_.random().any_scale(20ms), [=, this] {
        if (!cluster_.is_dead(here)) cluster_.on(here.node, [done](Node&) { done(); });
      });
    };
  };
  if (quirks_.with_ledger) {
    const auto wall_clock = [this] { return std::chrono::duration_cast<WallTime>(cluster_.wall_clock()); };
    layers->ledger.emplace(node.roster(), node.timers(), node.post(), node.barrier(), node.kernel(),
                           cluster_.store(here.node),
                           LedgerOptions{.wall_clock = wall_clock, .retention = 10min});
  }
  return layers;
}

Ledger* Testbed::ledger(NodeId node) const {
  std::optional<Ledger>& ledger = cluster_.layers<Layers>(node).ledger;
  return ledger ? &*ledger : nullptr;
}

void Testbed::signalled(const Vproc& self, const SignalInfo& info, Incarnation at) {
  cluster_.trace("n{} {} gets {}{}", number_of(at.node), name_of(self.pid()), signal_name(info.signal),
                 info.value ? fmt::format(" #{}", *info.value) : "");
  Process& process = world().at(self.pid());
  model_.lives.see(process, self, at);
  model_.orphanings.arrive(process, info, info.value ? &model_.kills.at(*info.value) : nullptr);
  model_.kills.arrive(process, info);
  if (info.child && info.child->is_final()) model_.orphanings.check_hung_up(process.job);
}

void Testbed::leader_exited(const LeaderExit& exit) {
  model_.lives.report(world().at(leader_of(exit.job)), exit.status);
  if (exit.job_ended) model_.jobs.end(exit.job);
}

Result<Process*> Testbed::start_job(Node& node, Uid uid) {
  const auto leader = node.kernel().start_job({.uid = uid, .max_processes = quirks_.max_processes},
                                              std::make_unique<Probe>(*this, node, Probe::Image{}));
  if (!leader) return fail(leader.error());
  cluster_.trace("job {} starts", name_of((*leader)->pid()));
  Process& process = model_.lives.start_job(**leader, node.roster().self());
  if (Ledger* jobs = ledger(node.roster().here())) {
    jobs->open({.id = process.job, .uid = uid, .command = "probe"}, std::nullopt,
               [this, job = process.job] { model_.jobs.list(job); });
  }
  return &process;
}

void Testbed::set_draining(NodeId node, bool draining) {
  if (draining) {
    cluster_.trace("n{} is told to drain", number_of(node));
    model_.moves.drain(node);
  }
  cluster_.on(node, [=, this](Node&) { cluster_.membership(node).set_draining(draining); });
}

void Testbed::wake(const Process& process) {
  const auto copies = copies_.find(process.pid);
  if (copies == copies_.end()) return;
  for (const Probe* copy : copies->second) {
    cluster_.on(copy->incarnation().node, [this, pid = process.pid](Node& node) {
      const auto present = copies_.find(pid);
      if (present == copies_.end()) return;
      for (Probe* probe : present->second) {
        if (probe->incarnation() == node.roster().self()) probe->wake_if_idle();
      }
    });
  }
}

std::optional<Action> Testbed::action_of(const Process& process) const {
  const auto copies = copies_.find(process.pid);
  if (copies == copies_.end()) return std::nullopt;
  for (const Probe* copy : copies->second) {
    if (copy->incarnation() != process.home) continue;
    if (copy->is_in_handler()) return act::Sleep{};
    if (copy->action()) return copy->action();
  }
  return std::nullopt;
}

}  // namespace vproc::sim

// A small process for the simulator. It does one action a slice, as its director says, and shows the model
// every call that it makes and every call that the core makes on it.
#pragma once

#include "sim/probe/testbed.h"

namespace vproc::sim {

class Probe final : public Pproc {
 public:
  struct Image {
    std::uint64_t steps = 0;
    std::optional<Action> action;  // Under way.
    std::uint64_t call = 0;        // The model's name for that action.
    ViewNumber view = 0;           // As that call began.
  };

  Probe(Testbed& testbed, Node& node, Image image);
  ~Probe() override;

  HostKind kind() const override { return HostKind::probe; }
  std::string command() const override { return "probe"; }
  void bind(Vproc& self) override;
  void run() override;
  bool is_handling_signals() const override;
  void stop() override;
  void resume() override;
  bool finish() override;
  Freeze freeze(NodeId to) override;
  void save(Writer& image, NodeId to) override;
  void thaw() override;
  Freeze prepare() override;

  Incarnation incarnation() const { return node_.roster().self(); }
  const std::optional<Action>& action() const { return image_.action; }
  bool is_in_handler() const { return handler_.is_set(); }
  void wake_if_idle();

 private:
  Model& model() const { return testbed_.model(); }
  Process& process() const { return testbed_.world().at(self_->pid()); }
  Process& appear();
  void trace(std::string_view what, std::string_view detail = "") const;
  bool hesitates();
  Freeze consider_move();
  bool take_signals(Process& process);  // False while a handler is running.

  // `start` begins a call that other nodes may answer. `advance` gives the outcome, once there is one.
  void start(Process& process, const Action& action);
  std::optional<Outcome> advance(Process& process, const Action& action);
  std::optional<Outcome> fork(Process& process, const act::Fork& fork);
  Outcome exec(Process& process, const act::Exec& exec);
  std::optional<Outcome> wait(Process& process, const act::Wait& wait);
  std::optional<Outcome> take_result(Process& process, const Action& action);

  Testbed& testbed_;
  Node& node_;
  Image image_;
  Vproc* self_ = nullptr;
  Pid pid_;
  std::function<void(const Vproc&)> on_birth_;
  bool stopped_ = false, has_hesitated_ = false;
  Timer alarm_, hesitation_, handler_;
};

}  // namespace vproc::sim

// A shell as a pproc.
#pragma once

#include "shell/services.h"
#include "shell/state/state.h"

namespace vproc::shell {

class Process;
enum class Flow : std::uint8_t;

class Shell : public Pproc {
 public:
  Shell(Services& services, State state) : services_(services), state_(std::move(state)) {}

  HostKind kind() const override { return HostKind::shell; }
  std::string command() const override { return std::string(state_.settings->command.view()); }
  void bind(Vproc& self) override;
  // For one that no shell has paid for, and that may be stopped before its first slice.
  void weigh_when_bound() { weighs_when_bound_ = true; }
  void run() override;
  bool is_handling_signals() const override;
  bool remembers_child(std::uint32_t number) const override;
  void stop() override;
  void resume() override { end_stopping(); }
  void once_stopped(std::function<void()> then) override;
  void on_woken_while_stopped() override;
  void look_around() override;
  bool finish() override;
  Freeze freeze(NodeId to) override;
  void thaw() override { long_look_ = LongLook::none; }
  Freeze prepare() override;
  bool takes_long_steps() const override;
  void save(Writer& image, NodeId to) override;

 protected:
  void weigh() override;
  bool is_too_large() const { return excess_ != Excess::none; }

  Services& services_;
  Vproc* self_ = nullptr;
  State state_;

 private:
  enum class LongLook : std::uint8_t { none, due, taken };  // At its surroundings, for the move under way.

  void run_slice();
  Flow interpret_timed(Process& process);
  void give_up(std::string_view why);
  bool is_due_for_weighing() const;
  void fail_for_memory(Process& process);
  bool is_held_up() const;
  bool has_output_in_flight() const;
  void end_stopping();
  void restore_in_place();

  std::unique_ptr<std::function<void()>> once_stopped_;
  Charge charge_;  // For what it holds alone.
  // A new shell is weighed after its first slice, since it may hold what its parent has let go of.
  std::uint32_t unweighed_fuel_ = 1U << 30;
  enum class Excess : std::uint8_t {
    none,
    of_shell,
    of_job,
    of_user
  } excess_ = Excess::none;       // Not yet reported.
  std::uint8_t warnings_ = 0;     // How many times in a row an interactive shell has grown beyond a limit.
  std::uint8_t walked_bits_ = 0;  // The width of Scales::walked, at the last weighing.
  LongLook long_look_ = LongLook::none;
  bool weighs_when_bound_ = false;
  bool is_computing_ = false;         // Its last slice did not end in a wait.
  bool has_taken_long_step_ = false;  // In its last slice.
  bool is_waiting_ = false;           // For something that may take any time.
};

}  // namespace vproc::shell

// A shell as a pproc.
#pragma once

#include "shell/services.h"
#include "shell/state/state.h"

namespace vproc::shell {

class Process;

class Shell final : public Pproc {
 public:
  Shell(Services& services, State state) : services_(services), state_(std::move(state)) {}
  ~Shell() override;

  HostKind kind() const override { return HostKind::shell; }
  std::string command() const override { return std::string(state_.settings->command.view()); }
  void bind(Vproc& self) override { self_ = &self; }
  void run() override;
  bool is_handling_signals() const override;
  void stop() override { state_.waits_through_stops = true; }
  bool finish() override;
  Freeze freeze(NodeId to) override;
  void save(Writer& image, NodeId to) override;

 private:
  // What this shell has been charged against its job's limit on this node. Small shells have no account.
  struct Account {
    std::shared_ptr<std::size_t> job_bytes;
    std::size_t bytes = 0;
  };

  void audit(Process& process);
  bool is_held_up() const;
  void restore_in_place();

  Services& services_;
  Vproc* self_ = nullptr;
  State state_;
  std::unique_ptr<Account> account_;
  // A new shell is measured after its first slice, since it may hold what its parent has let go of.
  std::uint32_t unaudited_fuel_ = 1 << 20;

  bool is_waiting_ = false;  // For something that may take any time.
};

}  // namespace vproc::shell

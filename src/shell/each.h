// `need --each`, which stays beside its parent and starts one need for each frame as its child. It passes on
// signals, and waits for them all.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "shell/image.h"
#include "shell/shell.h"

namespace vproc::shell {

class Each final : public Shell {
 public:
  Each(Services& services, EachState state);

  // With the words of its command, `pkill -f` would reach that twice.
  std::string command() const override { return "need --each --name " + batch_.shot.name(); }
  void run() override;
  bool is_handling_signals() const override { return false; }
  bool is_passing_on_signals() const override;
  void on_woken_while_stopped() override;
  void on_parent_moved() override { self_->wake(); }
  Freeze prepare() override { return {}; }
  void save(Writer& image, NodeId to) override;

 private:
  struct Complaint {
    std::string message;
    int status = 1;
  };

  // Gives how it is to end, once it is.
  std::optional<std::variant<Status, Complaint>> work(Process& process);
  room::Parsed<bool> check_outputs(Process& process);
  bool has_more_to_queue() const;
  void queue_some(Process& process);
  bool queue_next(Process& process);
  bool replaces_needs() const;
  void make_folders(Process& process, const room::NeedOptions& options);
  void catch_signals();
  void collect(Process& process);
  std::variant<Status, Complaint> outcome() const;

  bool has_passed_on_signals();
  void take(const SignalInfo& signal);
  bool owes_sigstop() const;

  Batch batch_;
  absl::flat_hash_map<std::uint32_t, std::uint32_t> unfinished_;  // Places in `batch_.children`, by PID.
  frames::OutputCheck check_;                                     // It begins again after a move.
  std::set<std::string> made_folders_;                            // Of the latest need.
  Charge tables_charge_;
};

}  // namespace vproc::shell

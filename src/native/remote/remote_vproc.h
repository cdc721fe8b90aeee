// A process's vproc, as its agent sees it. It answers from the daemon's latest State where that is sure to be
// right, and otherwise asks. Toward the Process it plays the core's part, and calls the methods of Pproc that
// the core has called on the stand-in.
#pragma once

#include "native/move/page_receiver.h"
#include "native/move/page_sender.h"
#include "native/process/meter.h"
#include "native/remote/io.h"

namespace vproc::native {

class Process;
struct Services;

class RemoteVproc final : public Vproc {
 public:
  RemoteVproc(Services& services, bridge::Key key);
  ~RemoteVproc();

  // remote_vproc.cc. The handlers of messages only take note, since they may run in the middle of a step.
  void on(bridge::Start start);
  void on(bridge::State state);
  void on(const bridge::Hold& hold);
  // Carries out the latest order as far as it can. False once the process is gone.
  bool step();

  bridge::Key key() const { return key_; }
  bool is_tenant() const { return is_tenant_; }
  const std::set<std::string>* counted() const { return is_tenant_ ? &counted_ : nullptr; }  // As in Tenancy.
  bool has_way_back() const { return has_way_back_; }        // See bridge::Start.
  bool may_get_receipt() const { return may_get_receipt_; }  // Likewise.
  Strand& strand() { return strand_; }
  RemoteIos& ios() { return ios_; }
  std::uint64_t freezes() const { return frozen_for_.value_or(0); }  // The number of the one under way.
  bool is_frozen_for(std::uint64_t freeze) const {
    return frozen_for_ == freeze && freezes_ == freeze && order_ == bridge::Order::freeze;
  }
  const std::vector<HostPort>& cuttable() const { return cuttable_; }  // See bridge::State.
  const std::string& tape() const { return tape_; }                    // Likewise.
  // The destination has started a copy from an outline, and the sender is filling it.
  bool is_copying_ahead() const { return sender && sender->transfer() == copying_; }
  // Of its memory, during a move. A sender is dropped when the daemon gives the move up.
  std::optional<PageSender> sender;
  std::optional<PageReceiver> receiver;
  // Has a managed shell take the place of the real process, which is then killed.
  void become_shell(Program program, SignalMask ignored, std::vector<SignalInfo> pending);

  // core_calls.cc
  Pid pid() const override { return pid_; }
  Pid ppid() const override { return identity().ppid; }
  bool is_sure_of_ppid() const override { return identity().is_sure_of_ppid; }
  Pgid pgid() const override { return identity().pgid; }
  Sid sid() const override { return identity().sid; }
  const Job& job() const override;
  NodeId node() const override { return node_; }
  void wake() override;
  bool is_to_be_forgotten() const { return order_ == bridge::Order::forget; }
  bool must_yield() const override { return must_yield_ || has_exited_; }
  Result<Vproc*> fork(std::unique_ptr<Pproc> child, const ForkOptions& options,
                      bool signals_deferred) override;
  Result<Vproc*> fork_sharing(std::unique_ptr<Pproc> child, const ForkOptions& options, bool signals_deferred,
                              std::vector<SignalInfo> shared);  // See bridge::Fork.
  void note_exec() override;
  void note_signal(int signal, SignalNews news) override;
  void note_key_look();                                   // As Kernel::note_key_look.
  void note_fifo(const std::string& path, bool is_made);  // As Kernel::note_fifo.
  void exit(Status status) override;
  void add_usage(const Usage& usage) override;
  void add_notice(const Notice& notice) override;
  void set_parent_death_signal(int signal) override;
  void report_exec() override;
  void set_subreaper(bool is_subreaper) override;
  void set_user(const UserIds& user) override;
  Result<std::optional<Waited>> wait(const WaitFor& what) override;
  Disposition disposition(int signal) const override { return handling_.of(signal); }
  void set_disposition(int signal, Disposition disposition) override { handling_.set(signal, disposition); }
  SignalMask blocked() const override { return handling_.blocked; }
  void set_blocked(SignalMask mask) override { handling_.blocked = mask; }
  void set_child_flags(bool no_stop_signals, bool no_zombies) override;
  SignalMask pending() const override { return pending_; }
  std::optional<SignalInfo> take_signal_in(SignalMask wanted) override;
  std::optional<SignalInfo> take_first_signal_if_in(SignalMask wanted);
  void raise(const SignalInfo& info) override;
  void kill(Scope target, int signal, std::optional<std::uint64_t> value = {}, SignalForm form = {}) override;
  void setpgid(std::uint32_t pid, std::uint32_t pgid) override;
  void setsid() override;
  void migrate(std::uint32_t pid, NodeId to) override;
  void inspect(std::uint32_t pid) override;
  void inspect_group(std::uint32_t pgid) override;
  void ask_for_ppid() override;
  void ask_if_orphaned() override;
  void note(TieNews news) override;
  void seek(const Sought& sought) override;
  std::optional<CallResult> take_result() override;

  // Returns once the daemon knows how the process handles its signals.
  void confirm_handling();

  // Empty while the process is on its way to the home of `file`. Otherwise, why it cannot go.
  bridge::VisitHome::Answer visit_home(const Stream& file, bool takes_descriptor = false);

  // Only shells and the stream layer make these calls, and both are in the daemon.
  bool is_slice_over() const override { not_for_programs(); }
  MemoryAccount& memory() const override { not_for_programs(); }
  Pgid kin_group(std::uint32_t /*number*/) const override { not_for_programs(); }
  void exec(std::unique_ptr<Pproc> /*replacement*/) override { not_for_programs(); }
  bool has_signal() const override { not_for_programs(); }
  std::size_t pending_count() const override { not_for_programs(); }
  std::optional<SignalInfo> take_signal() override { not_for_programs(); }
  void kill_each(std::vector<std::uint32_t> /*pids*/, int /*signal*/) override { not_for_programs(); }

 private:
  [[noreturn]] static void not_for_programs();
  const bridge::Identify::Answer& identity() const;
  template <class Message>
  void tell(const Message& message);
  template <class Question>
  typename Question::Answer ask(const Question& question);
  void send_handling();

  void adopt(std::unique_ptr<Process> process);
  void attend_to_wait();
  bool awaits_pump();
  bool advance();
  void tell_if_halted();
  void obey();
  void run();
  void conclude_move(const Pproc::Freeze& freeze);
  bool finish();
  void send_facts(bool is_busy);
  void look_if_busy();
  void send_footprint();
  void send_obstacle();
  void send_weight();

  Services& services_;
  const bridge::Key key_;
  Pid pid_;
  NodeId node_ = no_node;
  bool is_tenant_ = false;
  std::set<std::string> counted_;
  bool has_way_back_ = false;
  bool may_get_receipt_ = false;

  // From the latest State.
  bridge::Order order_ = bridge::Order::run;
  std::uint64_t freezes_ = 0, copying_ = 0;
  NodeId destination_ = no_node;
  std::vector<HostPort> cuttable_;
  std::string tape_;
  bool must_yield_ = false;
  SignalMask pending_ = 0;  // The core may have had more since, and may have fewer left.
  std::optional<NextSignal> next_signal_;
  std::uint64_t signals_taken_ = 0;
  SignalMask overtaken_ = 0;
  std::optional<CallResult> result_;
  bool awaits_state_ = false;  // After a Hold or a Start.
  bool has_had_sigkill_ =
      false;  // It is held for good, so it cannot exit on seeing the rest of its group die.
  bool owes_halted_ = false;

  bridge::SignalHandling handling_, sent_handling_;
  bridge::Facts sent_facts_;
  std::optional<std::string> sent_surroundings_;  // Encoded.
  bool wants_look_ = true;
  bool may_have_news_of_children_ = true;
  mutable std::optional<bridge::Identify::Answer> identity_;  // For one step: others can change it.
  bool is_childless_ = false;                  // Known from its last wait, until the next State.
  std::optional<std::string> fruitless_wait_;  // Encoded. It stays so until the next State.

  // What the Process has been told.
  std::optional<std::uint64_t> frozen_for_;
  bool has_replied_ = false;
  bool is_stopped_ = false;
  bool has_exited_ = false;
  bool is_shell_ = false;
  bool is_gone_ = false;
  bool is_queued_ = false;

  Timer busy_timer_, wait_timer_;
  Strand strand_;
  std::string sent_obstacle_;
  Meter meter_;
  Instant first_look_, next_metering_;
  RemoteIos ios_;
  std::unique_ptr<Process> process_;  // Null if its image was damaged.
};

}  // namespace vproc::native

// `need --retry`, which stays beside its parent and runs each attempt as a child that is a Waiter. It
// drives frames::Attempts, and passes on signals.
#pragma once

#include <optional>
#include <vector>

#include "room/evictions.h"
#include "shell/waiter.h"

namespace vproc::shell {

inline bool asks_to_end(int signal) {
  return signal == SIGINT || signal == SIGTERM || signal == SIGHUP || signal == SIGQUIT;
}

class Retrier final : public Waiter {
 public:
  using Waiter::Waiter;

  // With the words of its command, `pkill -f` would reach that twice.
  std::string command() const override { return "need --retry"; }
  std::optional<std::string> waits_for() const override;
  std::uint32_t attempt() const override { return attempts().running().pid; }
  bool is_held() const override { return attempts().is<frames::Held>(); }
  bool take_order(const NeedOrder& order) override;
  void run() override;
  bool finish() override;
  bool is_passing_on_signals() const override;
  bool take_refusal(std::uint32_t sender, int signal) override;
  void on_woken_while_stopped() override;
  Freeze freeze(NodeId to) override;

 private:
  struct Sent {
    std::uint32_t sender = 0;
    std::uint8_t signal = 0;
    bool operator==(const Sent&) const = default;
  };

  const frames::Attempts& attempts() const { return *wish_.attempts; }
  void raise(const frames::Event& event);
  bool has_first_stamps();
  bool has_looked_for_edits();
  void collect_attempt();
  std::optional<std::string> awaited_machine() const;  // As `waits_for` gives it.
  bool may_have_missed_frame() const;
  void await_frame();
  bool has_removed_note();
  bool has_opened_log();
  static void hand_over_frame(Wish& attempt);
  void avoid(NodeId node);
  void ask_for_more_memory(std::uint64_t outgrown);
  void conclude();
  bool answer_evictor();
  bool answer_if_may_go_on();
  bool holds_socket();
  void rewind();
  void hold();
  void clear();
  void give_dispositions_to(Vproc& process) const;
  void start_attempt();
  void pass_on_signals();
  bool may_have_frame_after(Status status);
  void keep_for_frame(const SignalInfo& signal);
  void hand_over_signals(Vproc& attempt, bool goes_on);
  void pass_on(const SignalInfo& signal);
  void send(vproc::Scope heirs, const SignalInfo& signal);
  bool is_sending();
  std::optional<vproc::Scope> heirs_of(const SignalInfo& signal);

  frames::Rewind rewind_;
  frames::OwnInput own_input_;
  frames::ResultWatch result_;
  std::optional<room::Evictions::Purpose> answering_;  // What `checks_` are for, while there is an attempt.
  struct Log {
    Io opening;
    std::optional<Stream> stream;
  };
  std::unique_ptr<Log> log_;  // While a kept frame's attempt lasts.
  std::vector<SignalInfo> signals_for_frame_;
  std::optional<SignalInfo> on_its_way_;  // To a kept frame's attempt, which may have died with its node.
  bool has_been_here_ = false;  // Since its last attempt began, or it has since looked for its frame.
  bool has_told_of_loss_ = false;
  bool are_parked_inputs_same_ = false;  // For that question.
  std::uint32_t looked_after_ = 0;       // So many attempts had ended when the inputs were last compared.
  std::optional<Sent> awaited_;          // What the kill under way passes on, if its sender waits for it.
  std::vector<Sent> refused_;  // The attempt's queue was full, and their senders have yet to be told.
};

}  // namespace vproc::shell

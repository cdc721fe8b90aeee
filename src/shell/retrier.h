// `need --retry`, which stays beside its parent and runs each attempt as a child that is a Waiter.
#pragma once

#include <optional>
#include <vector>

#include "room/evictions.h"
#include "shell/waiter.h"

namespace vproc::shell {

class Retrier final : public Waiter {
 public:
  using Waiter::Waiter;

  std::string command() const override { return "need --retry " + command_words(); }
  std::optional<std::string> waits_for() const override { return std::nullopt; }
  std::uint32_t attempt() const override { return wish_.attempt; }
  void run() override;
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

  bool has_first_stamps();
  bool has_looked_for_edits();
  bool collect_attempt();
  void on_attempt_ended(const Waited& attempt);
  void ask_for_more_memory(std::uint64_t outgrown);
  bool has_seen_what_is_left(NodeId witness);
  bool has_noted_last_remains();
  bool answer_evictor();
  bool answer_if_may_go_on();
  bool prepare_streams();
  void start_attempt();
  void pass_on_signals();
  void pass_on(const SignalInfo& signal);
  void send(vproc::Scope heirs, const SignalInfo& signal);
  bool is_sending();
  std::optional<vproc::Scope> heirs_of(const SignalInfo& signal);

  Rewind rewind_;
  std::optional<room::Evictions::Purpose> answering_;  // What `checks_` are for, while there is an attempt.
  bool are_parked_inputs_same_ = false;                // For that question.
  std::uint32_t looked_after_ = 0;  // So many attempts had ended when the inputs were last compared.
  std::optional<Instant> ends_by_;  // Even if what its last attempt has left is not noted by then.
  std::optional<Sent> awaited_;     // What the kill under way passes on, if its sender waits for it.
  std::vector<Sent> refused_;       // The attempt's queue was full, and their senders have yet to be told.
};

}  // namespace vproc::shell

// `need` as a managed process. It is a subshell that is ready to run the command, and does so once it has
// room.
#pragma once

#include "room/room.h"
#include "shell/image.h"
#include "shell/shell.h"

namespace vproc::shell {

class Waiter : public Shell {
 public:
  Waiter(Services& services, NeedState state);

  std::string command() const override { return "need " + command_words(); }
  std::optional<std::string> waits_for() const override;
  void run() override;
  bool is_handling_signals() const override { return false; }
  void stop() override { place_.leave(); }
  void on_woken_while_stopped() override;
  void on_parent_moved() override { self_->wake(); }
  void on_found_tied() override;
  bool finish() override;
  Freeze freeze(NodeId to) override;
  Freeze prepare() override { return {}; }  // Its programs will have their permit, with its room.
  void save(Writer& image, NodeId to) override;

 protected:
  std::string command_words() const;
  // False if it has failed instead, for want of memory.
  bool settle_in();
  void follow_parent() { wish_.followed = services_.room.follow_parent(*self_, wish_.followed); }
  void fail(std::string_view reason, int status);

  Wish wish_;

 private:
  bool may_begin_here();

  room::Place place_;
  bool is_weighed_ = false;
};

// `need --retry`, which stays beside its parent and runs each attempt as a child that is a Waiter.
class Retrier final : public Waiter {
 public:
  using Waiter::Waiter;

  std::string command() const override { return "need --retry " + command_words(); }
  std::optional<std::string> waits_for() const override { return std::nullopt; }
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

  bool prepare_streams();
  void start_attempt();
  void pass_on_signals();
  void pass_on(const SignalInfo& signal);
  void send(vproc::Scope heirs, const SignalInfo& signal);
  bool is_sending();
  std::optional<vproc::Scope> heirs_of(const SignalInfo& signal);

  Rewind rewind_;
  std::optional<Sent> awaited_;  // What the kill under way passes on, if its sender waits for it.
  std::vector<Sent> refused_;    // The attempt's queue was full, and their senders have yet to be told.
};

// A process for `need` with these operands. With `only_programs`, the command is never a function or a
// builtin.
std::unique_ptr<Pproc> start_need(Process& process, std::span<const Text> operands,
                                  bool only_programs = false);
std::unique_ptr<Pproc> make_waiter(Services& services, NeedState state);

}  // namespace vproc::shell

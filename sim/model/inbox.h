// What one machine would do with the signals that reach one process.
#pragma once

#include <optional>
#include <vector>

#include "vproc/signal.h"

namespace vproc::sim {

class Inbox {
 public:
  // The state of a child at its fork.
  Inbox forked() const;

  void arrive(const SignalInfo& info);
  void set_disposition(int signal, Disposition disposition);
  void set_blocked(SignalMask mask);
  void exec();
  // False unless `info` is the first of the signals that the process can take.
  bool take(const SignalInfo& info);

  Disposition disposition(int signal) const;
  SignalMask blocked() const { return blocked_; }
  bool has_signal() const;

  // The signals that may be the death of the process.
  SignalMask fatal() const { return fatal_; }
  bool is_killed() const { return (fatal_ & bit_of(SIGKILL)) != 0; }
  // A terminal stop signal does nothing in an orphaned group, so it stops only `maybe`.
  enum class Stopped : std::uint8_t { no, maybe, yes };
  Stopped stopped() const { return stopped_; }
  // A caught signal that came before the fatal one has not been taken.
  bool has_signal_before_fatal() const { return before_fatal_ > 0; }
  std::size_t arrivals() const { return arrivals_; }
  int stop_signals() const { return stop_signals_; }

 private:
  bool is_ignored(int signal) const;
  bool can_take(int signal) const;
  void take_default_actions();

  std::vector<SignalInfo> pending_;
  SignalMask blocked_ = 0, caught_ = 0, ignored_ = 0, background_ = 0, fatal_ = 0;
  Stopped stopped_ = Stopped::no;
  int stop_signals_ = 0, before_fatal_ = 0;
  std::size_t arrivals_ = 0;
};

}  // namespace vproc::sim

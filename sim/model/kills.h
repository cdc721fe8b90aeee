// Checks the promise about signals, and its fine print. Every kill carries its own number as the signal's
// value, so each arrival can be traced to its call.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>

#include "sim/model/lives.h"

namespace vproc::sim {

struct KillCall {
  std::uint64_t value = 0;
  Kill request;
  Stamp start = 0;
  Stamp end = never;  // Stays so if the caller dies.
  bool failed = false;
  bool retried = false;
  KillCalls news;  // What the caller had heard: this signal may be an effect of those.
  absl::flat_hash_set<const Process*> receivers;
};

class Kills {
 public:
  Kills(World& world, Lives& lives) : world_(world), lives_(lives) {}

  // `sender` is null for a client. The caller must send the call's `request`, which has its value filled in.
  KillCall& begin(const Process* sender, Kill request);
  void end(KillCall& call, const Result<>& answer);
  KillCall& at(std::uint64_t value) { return calls_.at(value); }

  void arrive(Process& process, const SignalInfo& info);
  void take(Process& process, const SignalInfo& info);
  void fork(const Process& parent, Process& child);
  // `observer` has seen something that `actor` did.
  void witness(Process& observer, const Process& actor) { hear(observer, actor.heard); }
  // The process is about to act.
  void check_nothing_owed(const Process& process);
  // For when all is quiet: a signal whose sender died has reached all its targets, or no survivor.
  void check_abandoned();

 private:
  void arrive_from_kill(Process& process, const SignalInfo& info);
  void arrive_from_core(Process& process, const SignalInfo& info);
  void hear(Process& observer, const KillCalls& news);
  void succeed(KillCall& call);
  bool may_be_full(const Process& process) const;
  bool is_due(const KillCall& call, const Process& process) const;

  World& world_;
  Lives& lives_;
  std::deque<KillCall> calls_;
};

}  // namespace vproc::sim

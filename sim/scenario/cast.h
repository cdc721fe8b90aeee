// The named processes of a scenario, and the lines that each has yet to perform.
#pragma once

#include <list>
#include <map>

#include "sim/probe/clients.h"
#include "sim/scenario/script.h"

namespace vproc::sim {

class Cast final : public Director {
 public:
  void take_charge(Testbed& testbed, Clients& clients);

  void start_job(const std::string& name, NodeId node);
  // `line` is a deed, and then perhaps "-> OUTCOME | OUTCOME...". Each process does its own in order.
  void cue(const std::string& name, std::string_view line);
  void cue_client(std::string_view line);
  // From now on, outcomes are left to the model alone.
  void expect_nothing() { strict_ = false; }
  void check_all_done();
  void dismiss();

  const Process* find(const std::string& name) const;
  int times_caught(const std::string& name, int signal) const;
  NodeId take_node(Words& words, NodeId near = no_node);

  Action next(const Process& process) override;
  void done(const Process& process, const Action& action, const Outcome& outcome) override;
  void caught(const Process& process, const SignalInfo& info) override;

 private:
  struct Role {
    const Process* process = nullptr;
    std::list<std::string> lines;
    std::map<int, int> caught;  // By signal.
    std::string child;          // The name for the one being forked.
    bool dawdling = false;
  };
  struct Unborn {};  // Thrown for a name whose fork has not happened.

  Action take_deed(Role& role, Words& words);
  act::Fork take_fork(Role& role, Words& words);
  act::Wait take_wait(Words& words);
  Scope take_scope(Words& words);
  const Process& take_process(Words& words);
  void name(const std::string& name, const Process& process);
  std::string describe(const Outcome& outcome) const;
  void check(std::string_view who, std::string_view line, const std::string& outcome);

  Testbed* testbed_ = nullptr;
  Clients* clients_ = nullptr;
  std::map<std::string, Role> roles_;
  absl::flat_hash_map<Pid, std::pair<const std::string, Role>*> by_pid_;
  bool strict_ = true;
};

}  // namespace vproc::sim

// Makes cores a weight, with no cgroup.
//
// The real programs of one need are a *party*, and so are those of one job that asked for nothing. A party
// runs up a debt when it uses more than its cores, which for the second kind is next to none. While some need
// that has no debt wants a processor, the parties in debt *yield*: they run in the kernel's idle class, and
// so get only what that need leaves. journal/cores-as-a-weight.md says why it is done so.
#pragma once

#include <map>
#include <variant>

#include "native/native_host.h"
#include "room/room.h"

namespace vproc {

class CoreShares {
 public:
  // Adds itself to KernelHooks::metered and to the hooks of the programs.
  CoreShares(Timers& timers, Kernel& kernel, room::Room& room, ProgramHooks& programs);

 private:
  using PartyId = std::variant<JobId, HoldId>;
  struct Member {
    pid_t real_pid = 0;
    bool has_run = false;  // Since the last review. One that sleeps is not worth the calls.
    bool yields = false;
  };
  struct Party {
    Uid user{};
    std::map<Pid, Member> members;
    Duration debt{};  // Of processor time. Below 0 it is a credit.
    Instant last_yield;
  };

  static PartyId party_of(const Vproc& process);
  void on_running(const Vproc& process, pid_t real_pid);
  void on_leaving(const Vproc& process);
  void on_vacated(HoldId id, JobId job);
  void on_metered(const Vproc& process, Duration time);
  void review();
  void settle_debt(const PartyId& id, Party& party, Duration span) const;
  bool wants_processor(const Party& party) const;

  Timers& timers_;
  Kernel& kernel_;
  const room::Holds& holds_;
  std::map<PartyId, Party> parties_;
  Instant last_review_;
  Timer timer_;  // Set while a need's programs run, or any program yields.
};

}  // namespace vproc

// Checks setpgid, setsid and getpgid, by POSIX's rules.
#pragma once

#include "sim/model/world.h"
#include "vproc/vproc.h"

namespace vproc::sim {

// Each `begin` returns the stamp that names the call to its `end`.
class Groups {
 public:
  explicit Groups(World& world) : world_(world) {}

  Stamp begin_setpgid(Process& caller, std::uint32_t pid, std::uint32_t pgid);
  void end_setpgid(Process& caller, Stamp call, std::optional<Error> error);
  Stamp begin_setsid(Process& caller);
  void end_setsid(Process& caller, Stamp call, std::optional<Error> error);
  void forked_into_group(const Process& child) const { check_one_session(child.group.latest()); }
  void end_inspect(std::uint32_t pid, Stamp call, const Vproc::CallResult& answer);

 private:
  struct Regrouping {
    Process* target = nullptr;  // Null if it is neither the caller nor its child.
    std::uint32_t group = 0;
    bool had_execed = false;  // A child that has is beyond its parent's reach.
  };
  void check_one_session(Pid leader) const;
  Stamp surely_in_since(const Process& process, const Scope& group) const;
  bool surely_allowed(const Process& caller, const Regrouping& change, Stamp call) const;
  bool maybe_allowed(const Process& caller, const Regrouping& change, Stamp call) const;

  World& world_;
  absl::flat_hash_map<Stamp, Regrouping> regroupings_;
};

}  // namespace vproc::sim

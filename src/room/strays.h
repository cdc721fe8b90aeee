// Frees the room of a need whose command has ended, once all that is left of it has left its session. Those
// *strays* become work that asks for nothing. If the need has counted things, they keep its hold, with no
// cores or memory in it.
#pragma once

#include <functional>
#include <map>

#include "room/holds.h"
#include "vproc/kernel.h"

namespace vproc::room {

class Strays {
 public:
  Strays(Timers& timers, Kernel& kernel, Holds& holds);

  void on_command_ended(HoldId id, Sid session);
  void on_entered(const Tenancy& tenancy);
  std::size_t size() const { return sessions_.size(); }

  std::function<void(HoldId, JobId)> on_vacated;

 private:
  void review();
  bool is_settled(HoldId id, Sid session);

  Kernel& kernel_;
  Holds& holds_;
  std::map<HoldId, Sid> sessions_;  // Of the commands that have ended, while their needs still hold room.
  Timer timer_;
};

}  // namespace vproc::room

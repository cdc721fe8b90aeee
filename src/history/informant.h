// Notes which needs this node has sent to each other node, and what their parents here were told. When one of
// those nodes dies, it tells the coordinators: protocol.h. Until then it sends nothing.
#pragma once

#include <map>

#include "history/latest.h"
#include "history/protocol.h"
#include "room/room.h"

namespace vproc::history {

class Informant {
 public:
  // Takes RoomHooks::sent and KernelHooks::need_ended.
  Informant(Roster& roster, Timers& timers, Post& post, Kernel& kernel, room::Room& room);

  std::size_t size() const { return hosts_.size(); }

 private:
  struct Sent {
    JobFacts job;
    ViewNumber view = 0;
    Attempt attempt;
  };
  struct Told {
    JobFacts job;
    progress::Testimony::End end;
  };
  struct Notes {
    Latest<Sent> sent;
    Latest<Told> ends;
  };

  void on_sent(Vproc& process, Incarnation host);
  void on_ended(const Job& job, const progress::Testimony::End& end);
  Notes& notes_on(Incarnation host);
  progress::Testimony& testimony_on(const JobFacts& job);
  void review();
  void testify();

  Roster& roster_;
  Timers& timers_;
  Post& post_;
  const Kernel& kernel_;
  const room::Room& room_;
  std::map<Incarnation, Notes> hosts_;
  std::map<JobId, Deposition> due_;
  Timer review_timer_, due_timer_;
};

}  // namespace vproc::history

// Lets programs that write to their client in quick succession go on without waiting for its answer.
//
// Such a write is put on the channel to the daemon before it returns. So whatever the agent says afterwards
// comes after it, and the daemon holds that back until the client has the bytes. docs/write-behind.md has the
// rules.
#pragma once

#include "base/timers.h"
#include "native/remote/daemon.h"
#include "streams/descriptors.h"

namespace vproc::native {

class Output {
 public:
  Output(agent::Channel& channel, Timers& timers);

  // For each write on a proxy that is beginning. If true, call `write_behind` in its place.
  bool admit(const Stream& stream, std::uint64_t size);
  void write_behind(bridge::Key writer, bool is_shared, const Stream& stream, std::string_view data);
  void note_end_of_write(const Stream& stream);  // Of one that waited: that time was no lull.

 private:
  void on(const bridge::Allowance& allowance);

  agent::Channel& channel_;
  Timers& timers_;
  Timer flush_timer_;
  Instant last_write_, last_wish_;
  std::uint64_t streak_ = 0;  // Of writes with no lull between them.
  std::uint64_t allowed_ = 0, last_allowance_ = 0;
  bool is_asking_ = false;
};

}  // namespace vproc::native

// Takes a process's calls from one stage to the next.
#pragma once

#include "base/lifetime.h"
#include "streams/holder/client_routes.h"
#include "streams/holder/deferral.h"
#include "vproc/kernel.h"
#include "vproc/notice.h"
#include "vproc/vproc.h"

namespace vproc::streams {

class Calls {
 public:
  // `notify` is told of each loss that a process meets.
  using Notify = std::function<void(JobId, const Notice&)>;
  Calls(Timers& timers, Kernel& kernel, FileSystem& files, Descriptions& descriptions, Holdings& holdings,
        ClientRoutes& clients, Deferral& deferral, Notify notify);

  // True once the call has its result.
  bool advance(const std::shared_ptr<Call>& call, Vproc& self);
  void lose_patience(const std::shared_ptr<Call>& call);  // As Streams::lose_patience.
  void tell_of_damage(JobId job);                         // To one of its files, by the death of a home.

 private:
  bool step(const std::shared_ptr<Call>& call, Vproc& self);
  void ask_home(const std::shared_ptr<Call>& call, Vproc& self);
  void ask_files(const std::shared_ptr<Call>& call, Vproc& self);
  void call_files(const std::shared_ptr<Call>& call, const PathOperation& op, const Job& job);
  bool open_without_files(Call& call, const PathOperation& open, const Vproc& self);
  void on_opened(const std::shared_ptr<Call>& call, const Job& job, OrErrno<std::shared_ptr<File>> file);
  void retry_soon(Call& call);
  void give_up_calls();
  static bool step_in_background(Call& call, Vproc& self);
  bool survives_loss(Call& call, Vproc& self);
  void conclude(Call& call, Vproc& self);

  Kernel& kernel_;
  FileSystem& files_;
  Descriptions& descriptions_;
  Holdings& holdings_;
  ClientRoutes& clients_;
  Deferral& deferral_;
  Notify notify_;
  std::uint32_t long_writes_ = 0;
  Waiters fifo_openers_;  // The kernel gives no notice that a FIFO's other end has been opened.
  Timer fifo_timer_;
  std::array<std::vector<std::weak_ptr<Call>>, 2>
      impatient_;  // Given up when the timer next rings, and the time after.
  Timer patience_timer_;
  Lifetime lifetime_;  // File calls may outlast us.
};

}  // namespace vproc::streams

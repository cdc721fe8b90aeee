// Making a pidfd. process/pid_files.h says what one is here.
#include <sys/syscall.h>

#include "native/calls/calls.h"
#include "native/process/process.h"

namespace vproc::native::calls {
namespace {

using Pipe = std::array<int, 2>;

// The program has made a pipe, and keeps only its read end.
Task finish_pid_file(Syscall& call, Address pipe_at, PidFile file, long& fd) {
  const Pipe ends = call.tracee.load<Pipe>(pipe_at).value_or(Pipe{-1, -1});
  PidFiles& files = call.process.services().pid_files;
  const bool is_made = files.add(RealFd::borrow(call.process.real_pid(), ends[1]), file, call.self.key());
  auto close_writer = RemoteCall::to(SYS_close, ends[1]), close_reader = RemoteCall::to(SYS_close, ends[0]);
  co_await call.inject(close_writer);
  if (!is_made) co_await call.inject(close_reader);
  files.look_at_children(call.self.key());
  fd = is_made ? ends[0] : -ENFILE;
}

}  // namespace

Task add_pid_file(Syscall& call, Pid pid, long& fd) {
  const Address pipe_at = call.stash(Pipe{});
  auto make = RemoteCall::to(SYS_pipe2, pipe_at, O_CLOEXEC);
  co_await call.inject(make);
  fd = make.result;
  if (make.result == 0) co_await finish_pid_file(call, pipe_at, {pid}, fd);
}

Task pidfd_open(Syscall& call) {
  using State = bridge::Probed::State;
  const int number = call.int_arg(0), flags = call.int_arg(1);
  if (number <= 0 || (flags & ~O_NONBLOCK) != 0) co_return call.fail(EINVAL);
  if (number != init_pid.number && !is_cluster_pid(number))
    co_return call.fail(call.process.find_thread(number) != nullptr ? EINVAL : ESRCH);
  PidFiles& files = call.process.services().pid_files;
  while (!files.has_room()) {
    call.process.wake_within(1ms);
    co_await call.changed();
  }
  const PidFiles::Reply reply =
      files.probe({static_cast<std::uint32_t>(number)}, [&call] { call.self.wake(); });
  while (!*reply) co_await call.changed();
  const bridge::Probed found = **reply;
  if (found.state == State::gone || found.state == State::unknown)
    co_return call.fail(found.state == State::gone ? ESRCH : EAGAIN);

  const Address pipe_at = call.stash(Pipe{});
  call.rewrite(RemoteCall::to(SYS_pipe2, pipe_at, O_CLOEXEC | flags));
  co_await call.run();
  if (call.result() != 0) co_return;
  long fd = 0;
  co_await finish_pid_file(call, pipe_at, {found.pid, found.state == State::zombie}, fd);
  call.answer(fd);
}

Task pidfd_getfd(Syscall& call) {
  call.refuse(EPERM, "cannot take another process's descriptor (pidfd_getfd)");
  co_return;
}

}  // namespace vproc::native::calls

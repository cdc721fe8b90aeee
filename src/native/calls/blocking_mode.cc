// O_NONBLOCK belongs to an open description, so a stream's is kept at its home. A proxy's own flag is only
// what its holders last set or saw. That serves if the home has been lost, or replaced as by `vp attach`.
#include <absl/cleanup/cleanup.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>

#include "native/calls/calls.h"
#include "native/process/process.h"

namespace vproc::native::calls {
namespace {

Task await_unplugging(Syscall& call, std::shared_ptr<Proxy> proxy) {
  const auto poller = proxy->pollers.insert(&call.self);
  const absl::Cleanup is_over = [&] { proxy->pollers.erase(poller); };
  while (!proxy->can_show()) co_await call.changed();
}

}  // namespace

Task retire_if_pump(Syscall& call, int fd) {
  const auto proxy = call.process.services().proxies.behind(call.tracee.tid(), fd);
  if (proxy == nullptr || proxy->stream()->is_terminal()) co_return;
  call.process.services().pumps.retire(*proxy);
  co_await await_unplugging(call, proxy);
}

bool is_about_shared_mode(const Syscall& call) {
  const int command = call.int_arg(1);
  const bool is_about_mode =
      call.number() == SYS_ioctl ? command == FIONBIO : command == F_GETFL || command == F_SETFL;
  return is_about_mode &&
         call.process.services().proxies.behind(call.tracee.tid(), call.int_arg(0)) != nullptr &&
         (procfs::flags_of(call.tracee.tid(), call.int_arg(0)) & shares_mode) != 0;
}

Task blocking_mode(Syscall& call) {
  const auto proxy = call.process.services().proxies.behind(call.tracee.tid(), call.int_arg(0));
  if (proxy == nullptr) co_return;
  std::optional<bool> wanted;
  if (call.number() == SYS_ioctl) {
    const std::optional<int> is_on = call.tracee.load<int>(call.arg(2));
    if (!is_on) co_return call.fail(EFAULT);
    wanted = *is_on != 0;
  } else if (call.int_arg(1) == F_SETFL) {
    wanted = (call.int_arg(2) & O_NONBLOCK) != 0;
  }
  IoResult result;
  co_await call.perform(Io::blocking(proxy->stream(), wanted), false, result);
  if (result.error == EINTR) co_return call.restart();
  if (result.error == 0 && !wanted) wanted = result.count != 0;
  if (wanted) call.process.services().pumps.note_mode(*proxy, *wanted);
  if (wanted == true) co_await await_unplugging(call, proxy);

  const RealFd own = RealFd::borrow(call.process.real_pid(), call.int_arg(0));
  const int is_on = wanted.value_or(false) ? 1 : 0;
  if (wanted) ::ioctl(own.get(), FIONBIO, &is_on);
  if (call.number() == SYS_ioctl) co_return call.answer(0);
  if (call.int_arg(1) == F_SETFL)
    co_return call.answer(own && fcntl(own.get(), F_SETFL, call.int_arg(2)) != 0 ? -errno : 0);
  int flags = procfs::flags_of(call.tracee.tid(), call.int_arg(0)) & ~shares_mode;
  // A socket goes both ways, though its proxy does not.
  if (RemoteStreams::type_of(proxy->stream()) == S_IFSOCK) flags = (flags & ~O_ACCMODE) | O_RDWR;
  call.answer(wanted ? (flags & ~O_NONBLOCK) | (*wanted ? O_NONBLOCK : 0) : flags);
}

}  // namespace vproc::native::calls

#include "native/process/conduit.h"

#include "native/process/process.h"

namespace vproc::native {
namespace {

// To wait for the pipe itself would wake the agent at each of the program's calls.
constexpr Duration shortest_pause = 50us, longest_pause = 1ms;
constexpr Duration idle_life = 20ms;

}  // namespace

Conduit::Conduit(Services& services, std::shared_ptr<Proxy> proxy, Hooks hooks)
    : services_(services),
      proxy_(std::move(proxy)),
      hooks_(std::move(hooks)),
      last_passed_(services.timers.now()),
      timer_(services.timers, [this] { on_timer(); }) {
  proxy_->begin_conduit();
  timer_.set(shortest_pause);
}

bool Conduit::enlarge(Proxy& proxy, std::size_t capacity) {
  if (!proxy.pollers.empty() || !proxy.path().empty() || proxy.is_hung_up()) return false;
  proxy.show_ready(proxy.direction(), proxy.direction() == Direction::out);  // It is then empty.
  return fcntl(proxy.our_end(), F_SETPIPE_SZ, capacity) > 0;
}

void Conduit::on_timer() {
  const Instant now = services_.timers.now();
  const std::size_t passed = hooks_.pump();
  if (passed != 0) last_passed_ = now;
  if (now - last_passed_ >= idle_life) close();
  if (!is_open_) return;
  timer_.set(passed >= 16 * page_size ? shortest_pause
                                      : std::clamp(now - last_passed_, 4 * shortest_pause, longest_pause));
}

// A thread that has been interrupted finishes at most one more call before we let it go on, so the pipe is
// soon empty enough to shrink, and what each process holds is settled when we look.
void Conduit::close() {
  if (!std::exchange(is_open_, false)) return;
  timer_.cancel();
  const std::shared_ptr<void> token = services_.make_token(lifetime_.guard(hooks_.closed));
  for (const auto& [self, process] : services_.processes) {
    if (!process->has_shortcut(proxy_->direction())) continue;
    process->leave_kernel(nullptr);
    if (!process->ends_held_of(proxy_->inode()).empty()) process->leave_kernel(token);
  }
  do {
    hooks_.empty();
  } while (fcntl(proxy_->our_end(), F_SETPIPE_SZ, page_size) < 0 && errno == EBUSY);
}

}  // namespace vproc::native

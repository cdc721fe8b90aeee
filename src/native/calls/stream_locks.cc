// Record locks on a proxy for a pipe or a terminal. The kernel locks only the proxy, so the process first
// claims the stream from the cluster, and keeps that claim for as long as the kernel shows its lock.
//
// Only a lock for writing from the first byte on is claimed, since any two of those overlap.
#include <fcntl.h>

#include "native/calls/calls.h"
#include "native/process/news_table.h"
#include "native/process/process.h"

namespace vproc::native::calls {
namespace {

// "lock:  1: POSIX  ADVISORY  WRITE 359 00:0e:1234 0 EOF"
bool shows_claimed_lock(std::string_view line) {
  const std::vector<std::string_view> words = procfs::split(line, ' ');
  return line.starts_with("lock:") && words.size() == 8 && words[1] == "POSIX" && words[3] == "WRITE" &&
         words[6] == "0";
}

bool has_lock(const Syscall& call, const Stream& stream) {
  const pid_t tid = call.tracee.tid();
  return std::ranges::any_of(procfs::numbers_in(tid, "fd"), [&](int fd) {
    const auto proxy = call.process.services().proxies.behind(tid, fd);
    if (proxy == nullptr || proxy->stream() != stream) return false;
    const std::string info = procfs::read(tid, fmt::format("fdinfo/{}", fd));
    return std::ranges::any_of(procfs::split(info, '\n'), shows_claimed_lock);
  });
}

}  // namespace

// The closes of a program with a filter of its own may go unseen.
Task claim_stream(Syscall& call) {
  const int command = call.int_arg(1);
  const auto lock = call.tracee.load<struct flock>(call.arg(2));
  if ((command != F_SETLK && command != F_SETLKW) || !lock || lock->l_type != F_WRLCK || lock->l_start != 0 ||
      call.process.traits.has_own_filter)
    co_return;
  const auto proxy = call.process.services().proxies.behind(call.tracee.tid(), call.int_arg(0));
  if (proxy == nullptr) co_return;
  const Stream stream = proxy->stream();
  std::vector<Stream>& locked = call.process.locked_streams;
  if (RemoteStreams::type_of(stream) == S_IFREG || stream->kind() == Description::Kind::file ||
      !stream->is_writable() || std::ranges::count(locked, stream) != 0)
    co_return;
  const Sought sought{.aim = Sought::Aim::stream_lock, .stream = RemoteStreams::key_of(stream)};
  std::optional<Error> held;
  co_await seek(call, sought, held);
  if (held && command == F_SETLK) co_return call.fail(EAGAIN);
  if (held) co_return co_await await_other_machine(call, sought);
  co_await call.run();
  locked.push_back(stream);
  if (!call.process.traits.watches_status && !call.process.traits.filters.closes)
    co_await inject_closes_filter(call);
}

// A move does not wait for a silent client, and so ends the wait for the output.
Task release_streams(Syscall& call) {
  const NewsRule::Role role = news_rule(call.number(), call.int_arg(1)).role;
  if (role != NewsRule::Role::locks && role != NewsRule::Role::closes && call.number() != SYS_close_range)
    co_return;
  if (!call.is_answered()) co_await call.run();
  const std::vector<Stream> locked = call.process.locked_streams;
  for (const Stream& stream : locked) {
    if (has_lock(call, stream) || std::erase(call.process.locked_streams, stream) == 0) continue;
    Sought sought{.aim = Sought::Aim::stream_unlock, .stream = RemoteStreams::key_of(stream)};
    std::optional<Error> error;
    co_await seek(call, sought, error);
    sought.only_asks = true;
    if (error) co_await seek(call, sought, error);
  }
}

}  // namespace vproc::native::calls

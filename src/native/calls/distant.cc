// Calls on a proxy that stands for a regular file or a socket of another node, besides reads and writes. The
// common ones are made at the stream's home. For any other the process goes there, and gets the real
// descriptor.
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include "native/calls/calls.h"
#include "native/process/process.h"

namespace vproc::native::calls {
namespace {

constexpr Duration travel_patience = 20ms;
constexpr std::int64_t nanoseconds = 1'000'000'000;
constexpr std::uint64_t block_size = 512;

long outcome_of(const IoResult& result) { return result.error == EINTR ? restart_always : -result.error; }

// Leaves `status` empty if the home gives an error, or if the call must be made again.
Task describe(Syscall& call, Stream file, std::optional<OpenFileStatus>& status) {
  IoResult result;
  const FileCall question{FileCall::Kind::describe};
  co_await on_file(call, std::move(file), question, result);
  if (call.is_running() || call.was_interrupted()) co_return call.restart();  // It has dozed meanwhile.
  if (result.error == 0) status = decode<OpenFileStatus>(result.data);
}

bool is_about_descriptor(const Syscall& call) {
  return call.number() == SYS_fstat || call.arg(1) == 0 || call.tracee.load<char>(call.arg(1)) == '\0';
}

// The device and the inode stay the proxy's, since those are what the path /dev/fd/N shows.
void show_as_stat(Syscall& call, Address at, const FileStatus& file) {
  auto shown = call.tracee.load<struct stat>(at).value_or((struct stat){});
  shown.st_mode = file.mode;
  if (S_ISREG(file.mode)) {
    shown.st_uid = file.uid;
    shown.st_gid = file.gid;
    shown.st_size = static_cast<off_t>(file.size);
    shown.st_blocks = static_cast<blkcnt_t>((file.size + block_size - 1) / block_size);
    shown.st_mtim = {file.modified_ns / nanoseconds, file.modified_ns % nanoseconds};
    shown.st_ctim = shown.st_mtim;
  }
  call.answer_with(at, shown);
}

void show_as_statx(Syscall& call, Address at, const FileStatus& file) {
  auto shown = call.tracee.load<struct statx>(at).value_or((struct statx){});
  shown.stx_mode = static_cast<std::uint16_t>(file.mode);
  if (S_ISREG(file.mode)) {
    shown.stx_uid = file.uid;
    shown.stx_gid = file.gid;
    shown.stx_size = file.size;
    shown.stx_blocks = (file.size + block_size - 1) / block_size;
    shown.stx_mtime = {file.modified_ns / nanoseconds,
                       static_cast<std::uint32_t>(file.modified_ns % nanoseconds)};
    shown.stx_ctime = shown.stx_mtime;
  }
  call.answer_with(at, shown);
}

// For the calls whose last two arguments are a buffer and a pointer to its size.
template <class T>
void answer_sized(Syscall& call, int index, const T& value) {
  const auto room = call.tracee.load<socklen_t>(call.arg(index + 1));
  const std::string_view bytes(reinterpret_cast<const char*>(&value), sizeof value);
  if (!room || (*room != 0 && !call.tracee.write(call.arg(index), bytes.substr(0, *room))))
    return call.fail(EFAULT);
  call.answer_with<socklen_t>(call.arg(index + 1), sizeof value);
}

}  // namespace

std::shared_ptr<Proxy> proxy_for(const Syscall& call, std::uint32_t type, int index) {
  auto proxy = call.process.services().proxies.behind(call.tracee.tid(), call.int_arg(index));
  return proxy != nullptr && RemoteStreams::type_of(proxy->stream()) == type ? proxy : nullptr;
}

Task await_departure(Syscall& call) {
  const Timers& timers = call.process.services().timers;
  for (const Instant until = timers.now() + travel_patience;
       timers.now() < until && !call.process.is_held();) {
    call.process.wake_within(travel_patience);
    co_await call.changed();
  }
  call.restart();
}

Task go_home(Syscall& call, Stream stream, int error, std::string_view what) {
  const std::optional<std::string> refusal = call.self.visit_home(stream);
  if (!refusal) co_return co_await await_departure(call);
  call.refuse(error, fmt::format("cannot {} that was opened on another node, since it cannot go there: {}",
                                 what, *refusal));
}

Task on_file(Syscall& call, Stream file, FileCall what, IoResult& result) {
  co_await call.perform(Io::on_file(std::move(file), std::move(what)), false, result);
}

// A file that has been lost with its node goes on looking like a pipe. Reading or writing it tells of the
// loss.
Task status(Syscall& call) {
  const auto proxy = call.process.services().proxies.behind(call.tracee.tid(), call.int_arg(0));
  if (proxy == nullptr || !is_about_descriptor(call)) co_return;
  const std::uint32_t type = RemoteStreams::type_of(proxy->stream());
  std::optional<OpenFileStatus> found;
  if (type == S_IFSOCK) found = {{.mode = S_IFSOCK | ACCESSPERMS}};
  if (type == S_IFREG) co_await describe(call, proxy->stream(), found);
  if (!found) co_return;
  co_await call.run();
  if (call.result() != 0) co_return;
  if (call.number() == SYS_statx) co_return show_as_statx(call, call.arg(4), found->file);
  show_as_stat(call, call.arg(call.number() == SYS_fstat ? 1 : 2), found->file);
}

// A program that takes a file for one without O_APPEND may seek over a hole, and so lose it.
Task status_flags(Syscall& call) {
  constexpr int homes_flags = O_ACCMODE | O_APPEND;
  const auto proxy = proxy_for(call, S_IFREG);
  if (proxy == nullptr) co_return;
  std::optional<OpenFileStatus> found;
  co_await describe(call, proxy->stream(), found);
  if (!found) co_return;
  if (call.int_arg(1) == F_SETFL) {
    if (((call.int_arg(2) ^ found->flags) & O_APPEND) != 0)
      co_await go_home(call, proxy->stream(), EPERM, "change O_APPEND on a file");
    co_return;
  }
  co_await call.run();
  if (call.result() >= 0) call.answer((call.result() & ~homes_flags) | (found->flags & homes_flags));
}

Task truncate_or_sync(Syscall& call) {
  const auto proxy = proxy_for(call, S_IFREG);
  if (proxy == nullptr) co_return;
  const FileCall::Kind kind =
      call.number() == SYS_ftruncate ? FileCall::Kind::truncate : FileCall::Kind::sync;
  const FileCall what{.kind = kind, .size = call.arg(1)};
  IoResult result;
  co_await on_file(call, proxy->stream(), what, result);
  call.answer(outcome_of(result));
}

Task change_file(Syscall& call) {
  if (const auto proxy = proxy_for(call, S_IFREG))
    co_await go_home(call, proxy->stream(), EOPNOTSUPP, "change the attributes or the blocks of a file");
}

Task map(Syscall& call) {
  const int flags = call.int_arg(3);
  if (const auto proxy = (flags & MAP_ANONYMOUS) == 0 ? proxy_for(call, S_IFREG, 4) : nullptr)
    co_return co_await go_home(call, proxy->stream(), ENODEV, "map a file");
  if ((flags & MAP_SHARED) != 0) co_await share_memory(call);
  if ((flags & (MAP_SHARED | MAP_ANONYMOUS)) == MAP_SHARED && (call.int_arg(2) & PROT_WRITE) != 0)
    co_await map_shared_file(call);
}

// Only a socket pair gets a proxy, and neither of its ends has a name. Shells and runtimes ask at their
// start.
Task socket_name(Syscall& call) {
  if (proxy_for(call, S_IFSOCK) != nullptr) answer_sized<sa_family_t>(call, 1, AF_UNIX);
  co_return;
}

Task socket_option(Syscall& call) {
  const int option = call.int_arg(1) == SOL_SOCKET ? call.int_arg(2) : 0;
  if (proxy_for(call, S_IFSOCK) == nullptr) {
    if (option == SO_PEERCRED) co_await peer_credentials(call);
    co_return;
  }
  switch (option) {
    case SO_TYPE: co_return answer_sized<int>(call, 3, SOCK_STREAM);
    case SO_DOMAIN: co_return answer_sized<int>(call, 3, AF_UNIX);
    case SO_PROTOCOL: co_return answer_sized<int>(call, 3, 0);
    default: co_await use_socket(call);
  }
}

Task use_socket(Syscall& call) {
  if (const auto proxy = proxy_for(call, S_IFSOCK))
    co_await go_home(call, proxy->stream(), ENOTSOCK, "make a socket's calls on a standard stream");
}

}  // namespace vproc::native::calls

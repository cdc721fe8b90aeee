// splice, tee, sendfile and copy_file_range, where either side is a proxy. The bytes pass through the agent.
//
// Invariant: bytes that have left their source are not dropped for a signal or a move, since only a
// proxy can take them back. So the call waits for room first, and is not interrupted once it has taken them.
#include <fcntl.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <climits>

#include "native/calls/calls.h"
#include "native/calls/on_worker.h"
#include "native/process/process.h"

namespace vproc::native::calls {
namespace {

constexpr std::size_t largest_step = 64 << 10;
constexpr Duration shortest_pause = 200us, longest_pause = 20ms;

struct Side {
  Side(const Syscall& call, int its_index, Address its_offset)
      : index(its_index),
        fd(call.int_arg(index)),
        offset_at(its_offset),
        proxy(call.process.services().proxies.behind(call.tracee.tid(), fd)),
        type(proxy ? RemoteStreams::type_of(proxy->stream())
                   : procfs::inode_behind(call.tracee.tid(), fd).value_or(procfs::Inode{}).type) {}

  int index, fd;
  Address offset_at;  // Of the offset to use in place of the descriptor's own, or 0.
  std::shared_ptr<Proxy> proxy;
  std::uint32_t type;  // The S_IFMT bits, as the program knows them.
  std::optional<off_t> offset;
  int flags = 0;

  bool is_file() const { return type == S_IFREG || type == S_IFBLK; }
  bool goes(Direction direction) const {
    if (proxy)
      return direction == Direction::in ? proxy->stream()->is_readable() : proxy->stream()->is_writable();
    return type != 0 && (flags & O_ACCMODE) != (direction == Direction::in ? O_WRONLY : O_RDONLY);
  }
};

// As Linux would refuse it, or 0.
int objection_to(const Syscall& call, const Side& from, const Side& to) {
  if (!from.goes(Direction::in) || !to.goes(Direction::out)) return EBADF;
  for (const Side* side : {&from, &to}) {
    if (side->offset_at != 0 && !side->is_file()) return ESPIPE;
    if (side->offset_at != 0 && !side->offset) return EFAULT;
    if (side->offset.value_or(0) < 0) return EINVAL;
  }
  if (call.number() == SYS_sendfile && from.type == S_IFIFO) return EINVAL;
  if (call.number() == SYS_splice && from.type != S_IFIFO && to.type != S_IFIFO) return EINVAL;
  if (call.number() == SYS_tee && (from.type != S_IFIFO || to.type != S_IFIFO)) return EINVAL;
  return 0;
}

// Otherwise the kernel refuses it, and `cat` or `cp` then writes, which a client's file takes more quickly.
bool can_copy_range(const Syscall& call, const Side& from, const Side& to) {
  const auto is_farms_file = [](const Side& side) {
    return side.type == S_IFREG && (!side.proxy || side.proxy->stream()->kind() == Description::Kind::file);
  };
  return is_farms_file(from) && is_farms_file(to) && call.int_arg(5) == 0 &&
         !call.process.traits.has_own_filter;
}

// These answer the call only if it cannot go on.
Task await_real(Syscall& call, Side side, short events) {
  const RealFd copy = RealFd::borrow(call.process.real_pid(), side.fd);
  if (!copy) co_return call.fail(ENOMEM);
  pollfd wanted{.fd = copy.get(), .events = events};
  for (Duration pause = shortest_pause; ::poll(&wanted, 1, 0) == 0;
       pause = std::min(2 * pause, longest_pause)) {
    if ((side.flags & O_NONBLOCK) != 0 || splices_without_waiting(call)) co_return call.fail(EAGAIN);
    if (call.was_interrupted()) co_return call.answer(restart_if_asked);
    call.doze();
    call.process.wake_within(pause);
    co_await call.changed();
  }
}

void break_pipe(Syscall& call) {
  call.process.signals().send_to(call.thread, SIGPIPE);
  call.fail(EPIPE);
}

Task await_room(Syscall& call, Side to) {
  if (to.is_file()) co_return;
  if (to.proxy == nullptr) co_return co_await await_real(call, to, POLLOUT);
  const Stream stream = to.proxy->stream();
  IoResult result;
  co_await call.perform(as_opened(call, stream, Io::await(stream, Direction::out), to.index),
                        stream->is_terminal(), result);
  call.thread.unanswered = {};  // It can be asked again.
  if (result.error == EAGAIN) to.proxy->show_ready(Direction::out, false);
  if (result.error != 0) co_return call.answer(failure(result.error, stream));
  if (result.count == 1 && !stream->is_terminal()) break_pipe(call);
}

Task take_from_proxy(Syscall& call, Side from, std::size_t limit, std::string& data) {
  if (!call.thread.io) data = take_undelivered(*from.proxy, limit);
  if (!data.empty()) co_return;
  const Stream stream = from.proxy->stream();
  call.process.services().inflow.close(*from.proxy);
  from.proxy->show_ready(Direction::in, false);
  const FileCall at_offset{FileCall::Kind::read, static_cast<std::uint64_t>(from.offset.value_or(0)), limit};
  Io io = from.offset ? Io::on_file(stream, at_offset)
                      : as_opened(call, stream, Io::read(stream, limit), from.index);
  IoResult result;
  co_await call.perform(std::move(io), stream->is_terminal(), result);
  if (result.error != 0) call.answer(failure(result.error, stream));
  data = std::move(result.data);
}

// A file's offset stays where it is.
OrErrno<std::string> read_real(const RealFd& source, const Side& from, std::size_t limit, bool only_copies) {
  std::string bytes(limit, '\0');
  ssize_t count = 0;
  if (from.is_file()) {
    count = pread(source.get(), bytes.data(), limit,
                  from.offset ? *from.offset : ::lseek(source.get(), 0, SEEK_CUR));
  } else {
    const auto [out, in] = RealFd::pipe();
    count = only_copies ? tee(source.get(), in.get(), limit, SPLICE_F_NONBLOCK)
                        : ::splice(source.get(), nullptr, in.get(), nullptr, limit, SPLICE_F_NONBLOCK);
    for (ssize_t got = 0, more = 1; got < count && more > 0; got += more)  // Packets come one at a time.
      more = ::read(out.get(), &bytes[got], count - got);
  }
  if (count < 0) return tl::unexpected(errno);
  bytes.resize(count);
  return bytes;
}

Task take_from_real(Syscall& call, Side from, std::size_t limit, std::string& data) {
  if (!from.is_file()) co_await await_real(call, from, POLLIN);
  if (call.is_answered()) co_return;
  const auto source = std::make_shared<RealFd>(RealFd::borrow(call.process.real_pid(), from.fd));
  const auto fetch = [source, from, limit, only_copies = call.number() == SYS_tee] {
    return std::optional(read_real(*source, from, limit, only_copies));
  };
  const std::string path = procfs::read_link(call.tracee.tid(), fmt::format("fd/{}", from.fd));
  std::optional<OrErrno<std::string>> taken;
  co_await on_worker(call, path, fetch, taken);
  if (!taken) co_return call.fail(ENOMEM);
  if (!*taken && taken->error() == EAGAIN) co_return call.restart();  // Another reader was quicker.
  if (!*taken) co_return call.fail(taken->error());
  data = std::move(**taken);
}

// These answer the call.
Task give_to_proxy(Syscall& call, Side to, std::string data, bool can_be_taken_again) {
  const Stream stream = to.proxy->stream();
  call.process.services().proxies.send_strays(*to.proxy);
  const WriteTerms terms = to.type == S_IFREG ? terms_of(call) : WriteTerms{};
  call.may_set_aside = can_be_taken_again;
  std::size_t count = 0;
  IoResult result;
  do {
    const FileCall at_offset{.kind = FileCall::Kind::write,
                             .offset = static_cast<std::uint64_t>(to.offset.value_or(0)),
                             .data = to.offset ? data : "",
                             .maker = terms.maker};
    Io io = to.offset ? Io::on_file(stream, at_offset) : Io::write(stream, data.substr(count), terms);
    io = can_be_taken_again ? as_opened(call, stream, std::move(io), to.index)
                            : std::move(io).without_sigpipe();
    co_await call.perform(std::move(io), stream->is_terminal(), result);
    count += to.offset && result.error == 0 ? data.size() : result.count;
  } while (!can_be_taken_again && result.error == EINTR);
  if (result.error == EAGAIN) to.proxy->show_ready(Direction::out, false);
  if (result.needs_sigpipe && !stream->is_terminal()) break_pipe(call);
  call.answer(count > 0 ? static_cast<long>(count) : failure(result.error, stream));
}

// The program makes the write itself, so that its own rights and limits hold.
Task give_to_real(Syscall& call, Side to, std::string data) {
  co_await make_return(call);
  auto map =
      RemoteCall::to(SYS_mmap, 0, data.size(), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  co_await call.inject(map);
  if (map.result < 0) co_return call.answer(map.result);
  call.tracee.write(map.result, data);
  long count = 0, last = 1;
  while (count < std::ssize(data) && (last > 0 || is_restart(last) || last == -EAGAIN || last == -EINTR)) {
    auto write = RemoteCall::to(to.offset ? SYS_pwrite64 : SYS_write, to.fd, map.result + count,
                                data.size() - count, to.offset.value_or(0) + count);
    co_await call.inject(write);
    last = write.result;
    count += std::max(last, 0L);
  }
  auto unmap = RemoteCall::to(SYS_munmap, map.result, data.size());
  co_await call.inject(unmap);
  call.answer(count > 0 ? count : last);
}

// A real pipe that polls as writable is sure to take only PIPE_BUF bytes.
std::size_t limit_of(const Syscall& call, const Side& to) {
  const std::size_t asked = call.arg(call.number() == SYS_tee ? 2 : call.number() == SYS_sendfile ? 3 : 4);
  return std::min(asked, to.proxy != nullptr || to.is_file() ? largest_step : PIPE_BUF);
}

void move_offset(const Syscall& call, const Side& side) {
  if (side.offset) call.tracee.store(side.offset_at, *side.offset + call.result());
}

Task pass_through(Syscall& call, Side from, Side to) {
  std::size_t limit = limit_of(call, to);
  if (to.proxy != nullptr && to.offset) {
    const std::uint64_t most = file_size_limit(call).value_or(UINT64_MAX);
    if (std::cmp_greater_equal(*to.offset, most)) co_return refuse_for_size(call);
    limit = std::min(limit, most - *to.offset);
  }
  const bool is_from_real_file = from.proxy == nullptr && from.is_file();
  if (!is_from_real_file && !call.thread.io) co_await await_room(call, to);
  if (call.is_answered()) co_return;
  std::string data;
  if (from.proxy != nullptr) co_await take_from_proxy(call, from, limit, data);
  if (from.proxy == nullptr) co_await take_from_real(call, from, limit, data);
  if (call.is_answered()) co_return;
  if (data.empty()) co_return call.answer(0);
  if (to.proxy != nullptr) co_await give_to_proxy(call, to, data, is_from_real_file);
  if (to.proxy == nullptr) co_await give_to_real(call, to, data);
  const long result = call.result();
  if (result < std::ssize(data) && !from.offset && !is_from_real_file && call.number() != SYS_tee) {
    if (from.proxy != nullptr) co_await put_back(call, from.proxy, data.substr(std::max(result, 0L)));
    if (from.proxy == nullptr && to.is_file())
      call.self.add_notice(
          {"a program's splice could not write to a far file, and the bytes that it took are lost"});
    call.answer(result);
  }
  if (result <= 0) co_return;
  move_offset(call, from);
  move_offset(call, to);
  if (is_from_real_file && !from.offset)
    ::lseek(RealFd::borrow(call.process.real_pid(), from.fd).get(), call.result(), SEEK_CUR);
}

}  // namespace

bool splices_without_waiting(const Syscall& call) {
  if (call.number() != SYS_splice && call.number() != SYS_tee && call.number() != SYS_vmsplice) return false;
  return (call.int_arg(call.number() == SYS_splice ? 5 : 3) & SPLICE_F_NONBLOCK) != 0;
}

Task splice(Syscall& call) {
  const bool is_sendfile = call.number() == SYS_sendfile, is_tee = call.number() == SYS_tee;
  Side from = is_sendfile ? Side(call, 1, call.arg(2)) : Side(call, 0, is_tee ? 0 : call.arg(1));
  Side to = is_sendfile ? Side(call, 0, 0) : is_tee ? Side(call, 1, 0) : Side(call, 2, call.arg(3));
  if (from.type == S_IFIFO && call.process.services().pid_files.behind(call.tracee.tid(), from.fd) != nullptr)
    co_return call.fail(EINVAL);
  if (from.proxy == nullptr && to.proxy == nullptr) co_return;
  if (call.number() == SYS_copy_file_range && !can_copy_range(call, from, to)) co_return;
  for (Side* side : {&from, &to}) {
    side->flags = procfs::flags_of(call.tracee.tid(), side->fd);
    if (side->offset_at != 0) side->offset = call.tracee.load<off_t>(side->offset_at);
  }
  if (limit_of(call, to) == 0) co_return call.answer(0);
  if (const int error = objection_to(call, from, to); error != 0) co_return call.fail(error);
  if (is_tee && from.proxy != nullptr)
    co_return call.refuse(
        EINVAL,
        "cannot use tee(2) on the job's own input or another node's pipe: put `cat |` in front of it");
  if (to.proxy == nullptr && call.process.traits.has_own_filter)
    co_return call.refuse(EINVAL,
                          "cannot splice from a stream of the cluster, since it has a seccomp filter");
  co_await pass_through(call, from, to);
}

Task vmsplice(Syscall& call) {
  const auto proxy = call.process.services().proxies.behind(call.tracee.tid(), call.int_arg(0));
  if (proxy == nullptr) co_return;
  if (RemoteStreams::type_of(proxy->stream()) != S_IFIFO) co_return call.fail(EBADF);
  if (proxy->stream()->is_writable()) co_return co_await write(call);
  co_await read(call);
}

}  // namespace vproc::native::calls

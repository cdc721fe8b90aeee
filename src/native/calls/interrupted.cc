// A stop of ours looks like a signal to the kernel, which ends some calls early though no handler has run:
// with EINTR, or with a part of their bytes. Such a call is made again, with its count and its deadline.
#include <poll.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>

#include <climits>

#include "native/calls/calls.h"
#include "native/process/process.h"

namespace vproc::native::calls {
namespace {

constexpr std::uint64_t largest_transfer = 0x7ffff000;  // As in Linux.
constexpr unsigned memory_devices = 1;                  // The major number of /dev/zero and /dev/urandom.

// What a call transfers.
enum class Load : std::uint8_t {
  none,
  buffer,   // An address, and then a size.
  vector,   // The address of iovecs, and then their number.
  message,  // The address of a msghdr.
  batch,    // The address of mmsghdrs, and then their number. It counts messages, and not bytes.
  count,    // Only a size, since the kernel keeps the place.
};

// When Linux would have transferred all of it.
enum class Whole : std::uint8_t { always, from_device, if_waiting_for_all };

struct Resumable {
  long call = 0;
  int timeout = 0;  // The option that limits its wait, if its first argument is a socket.
  Load load = Load::none;
  Whole whole = Whole::always;
  int first = 1;   // Of the arguments that describe the load.
  int flags = -1;  // The argument with MSG_WAITALL and its kin.
};

constexpr auto resumables = std::to_array<Resumable>({
    {SYS_write, SO_SNDTIMEO, Load::buffer},
    {SYS_writev, SO_SNDTIMEO, Load::vector},
    {SYS_sendto, SO_SNDTIMEO, Load::buffer, Whole::always, 1, 3},
    {SYS_sendmsg, SO_SNDTIMEO, Load::message, Whole::always, 1, 2},
    {SYS_sendfile, SO_SNDTIMEO, Load::count, Whole::always, 3},
    {SYS_read, SO_RCVTIMEO, Load::buffer, Whole::from_device},
    {SYS_readv, SO_RCVTIMEO, Load::vector, Whole::from_device},
    {SYS_pread64, 0, Load::buffer, Whole::from_device},
    {SYS_recvfrom, SO_RCVTIMEO, Load::buffer, Whole::if_waiting_for_all, 1, 3},
    {SYS_recvmsg, SO_RCVTIMEO, Load::message, Whole::if_waiting_for_all, 1, 2},
    {SYS_getrandom, 0, Load::buffer, Whole::always, 0},
    {SYS_pwritev2, SO_SNDTIMEO, Load::vector},
    {SYS_sendmmsg, SO_SNDTIMEO, Load::batch, Whole::always, 1, 3},
    {SYS_recvmmsg, SO_RCVTIMEO, Load::batch, Whole::always, 1, 3},
    {SYS_accept, SO_RCVTIMEO},
    {SYS_accept4, SO_RCVTIMEO},
    {SYS_connect, SO_SNDTIMEO},
    {SYS_splice, SO_RCVTIMEO},
    {SYS_preadv2, SO_RCVTIMEO},
    {SYS_semop},
    {SYS_io_getevents},
    // waiting.cc keeps the deadlines of these.
    {SYS_epoll_wait},
    {SYS_epoll_pwait},
    {SYS_epoll_pwait2},
    {SYS_rt_sigtimedwait},
    {SYS_semtimedop},
});

const Resumable* resumable(long call) {
  const auto* found = std::ranges::find(resumables, call, &Resumable::call);
  return found == resumables.end() ? nullptr : found;
}

template <class T>
T socket_option(const RealFd& socket, int option) {
  T value{};
  socklen_t size = sizeof value;
  getsockopt(socket.get(), SOL_SOCKET, option, &value, &size);
  return value;
}

// A call as the program made it.
class Interrupted {
 public:
  Interrupted(const Process& process, const Tracee& tracee, const Registers& call)
      : process_(process), tracee_(tracee), call_(call), shape_(*resumable(call.call())) {}

  // Whether Linux would have gone on after that much.
  bool is_cut_short(std::uint64_t done) const {
    if (shape_.load == Load::batch) return is_batch_cut_short(done);
    if (done >= largest_transfer || part_after(done).size == 0) return false;
    if (shape_.call == SYS_pwritev2) return call_.arg(3) == ~Address{0} && call_.int_arg(5) == 0;
    if (shape_.call == SYS_sendfile) {  // It gives a pipe only what fits.
      const auto inode = procfs::inode_behind(tracee_.tid(), call_.int_arg(0));
      return inode && inode->type != S_IFIFO;
    }
    if (shape_.whole == Whole::always) return true;
    if (shape_.whole == Whole::from_device) return is_on_memory_device();
    if ((flags() & MSG_WAITALL) == 0 || (flags() & (MSG_DONTWAIT | MSG_OOB)) != 0) return false;
    if (shape_.load == Load::message &&
        ((message().msg_flags & MSG_CTRUNC) != 0 || has_descriptors(tracee_, call_.arg(1))))
      return false;
    const RealFd socket = descriptor();
    pollfd failed{.fd = socket.get()};  // An error is for the program's next call.
    ::poll(&failed, 1, 0);
    return socket_option<int>(socket, SO_TYPE) == SOCK_STREAM && (failed.revents & POLLERR) == 0;
  }

  bool is_peek() const { return shape_.whole == Whole::if_waiting_for_all && (flags() & MSG_PEEK) != 0; }

  Duration timeout() const {
    const auto inode =
        shape_.timeout != 0 ? procfs::inode_behind(tracee_.tid(), call_.int_arg(0)) : std::nullopt;
    if (!inode || inode->type != S_IFSOCK) return {};
    const auto limit = socket_option<timeval>(descriptor(), shape_.timeout);
    return std::min<std::int64_t>(limit.tv_sec, INT_MAX) * 1s + limit.tv_usec * 1us;
  }

  int error_at_timeout() const {
    const bool goes_on = shape_.call == SYS_connect && socket_option<int>(descriptor(), SO_DOMAIN) != AF_UNIX;
    return goes_on ? EINPROGRESS : EAGAIN;
  }

  // One buffer at a time: the call is made again for each that follows.
  Registers for_rest(std::uint64_t done) const {
    Registers rest = call_;
    const Part part = part_after(done);
    if (shape_.load == Load::batch && part.size == 0) {
      rest.set_arg(1, batch_entry(done));
      rest.set_arg(2, batch_size() - done);
      return rest;
    }
    if (shape_.load == Load::count) {
      rest.set_arg(shape_.first, part.size);
      return rest;
    }
    rest.set_arg(shape_.first, part.at);
    rest.set_arg(shape_.first + 1, part.size);
    const bool sends = shape_.timeout == SO_SNDTIMEO;
    if (shape_.load == Load::vector) rest.set_call(sends ? SYS_write : SYS_read);
    if (shape_.flags < 0) return rest;
    rest.set_arg(3, (flags() & ~MSG_FASTOPEN) | (sends ? MSG_NOSIGNAL : 0));
    rest.set_call(sends ? SYS_sendto : SYS_recvfrom);
    rest.set_arg(4, 0);
    rest.set_arg(5, 0);
    return rest;
  }

  // Where the kernel has noted the length of the batch's last message, if it has sent only a part of that.
  Address length_of_part_sent(std::uint64_t done) const {
    const bool is_part = shape_.call == SYS_sendmmsg && part_after(done).size != 0;
    return is_part ? batch_entry(done - 1) + offsetof(mmsghdr, msg_len) : 0;
  }

  // A recvmsg that has room for control data goes on with a header of ours, which has the same room.
  struct Rest {
    msghdr header;
    Address at;
    std::uint64_t size;
  };
  bool needs_header() const { return shape_.call == SYS_recvmsg && message().msg_control != nullptr; }
  Rest header_for_rest(std::uint64_t done, std::uint64_t room, Address at) const {
    const Part part = part_after(done);
    return {{.msg_iov = std::bit_cast<iovec*>(at + offsetof(Rest, at)),
             .msg_iovlen = 1,
             .msg_control = message().msg_control,
             .msg_controllen = room},
            part.at,
            part.size};
  }
  void set_control(std::uint64_t size, int flags) const {
    tracee_.store(call_.arg(1) + offsetof(msghdr, msg_controllen), size);
    tracee_.store(call_.arg(1) + offsetof(msghdr, msg_flags), flags);
  }

 private:
  struct Part {
    Address at = 0;
    std::uint64_t size = 0;
  };

  Address batch_entry(std::uint64_t index) const { return call_.arg(1) + index * sizeof(mmsghdr); }
  std::uint64_t batch_size() const {
    const auto size = static_cast<unsigned>(call_.arg(2));
    return shape_.call == SYS_sendmmsg ? std::min<unsigned>(size, IOV_MAX) : size;
  }

  // On most kernels recvmmsg leaves the interruption in the socket, as the next call's error.
  bool is_batch_cut_short(std::uint64_t done) const {
    if (shape_.call == SYS_sendmmsg) return done < batch_size() || part_after(done).size != 0;
    if (done >= batch_size() || (flags() & (MSG_DONTWAIT | MSG_WAITFORONE)) != 0) return false;
    const auto time_left = tracee_.load<timespec>(call_.arg(4));
    if (time_left && time_left->tv_sec == 0 && time_left->tv_nsec == 0) return false;
    const int error = socket_option<int>(descriptor(), SO_ERROR);
    return error == 0 || error == EINTR || is_restart(-error);
  }

  RealFd descriptor() const { return RealFd::borrow(process_.real_pid(), call_.int_arg(0)); }
  int flags() const { return call_.int_arg(shape_.flags); }
  msghdr message() const { return tracee_.load<msghdr>(call_.arg(shape_.first)).value_or(msghdr{}); }

  bool is_on_memory_device() const {
    const auto inode = procfs::inode_behind(tracee_.tid(), call_.int_arg(0));
    struct stat found {};
    return inode && inode->type == S_IFCHR && fstat(descriptor().get(), &found) == 0 &&
           major(found.st_rdev) == memory_devices && minor(found.st_rdev) != kernel_log;
  }

  std::vector<Part> vector_at(Address at, std::uint64_t count) const {
    std::vector<Part> parts(std::min<std::uint64_t>(count, IOV_MAX));
    if (!tracee_.read(at, {reinterpret_cast<char*>(parts.data()), parts.size() * sizeof(Part)})) return {};
    return parts;
  }

  std::vector<Part> parts() const {
    const Address first = call_.arg(shape_.first), second = call_.arg(shape_.first + 1);
    switch (shape_.load) {
      case Load::none:
      case Load::batch: return {};
      case Load::count: return {{0, first}};
      case Load::vector: return vector_at(first, second);
      case Load::message: {
        const msghdr header = message();
        return vector_at(std::bit_cast<Address>(header.msg_iov), header.msg_iovlen);
      }
      default: return {{first, second}};
    }
  }

  Part part_after(std::uint64_t done) const {
    std::vector<Part> all = parts();
    if (shape_.call == SYS_sendmmsg) {
      const mmsghdr last = tracee_.load<mmsghdr>(batch_entry(done - 1)).value_or(mmsghdr{});
      all = vector_at(std::bit_cast<Address>(last.msg_hdr.msg_iov), last.msg_hdr.msg_iovlen);
      done = last.msg_len;
    }
    const std::uint64_t allowed = largest_transfer - std::min(done, largest_transfer);
    for (const Part& part : all) {
      if (done < part.size) return {part.at + done, std::min(part.size - done, allowed)};
      done -= part.size;
    }
    return {};
  }

  static constexpr unsigned kernel_log = 11;  // /dev/kmsg gives one record at a time.

  const Process& process_;
  const Tracee& tracee_;
  const Registers call_;
  const Resumable& shape_;
};

// The kernel has already set the thread to make the call again, so its "result" is the call's number. The
// `syscall` instruction left the address after itself in rcx.
bool is_wound_back(const Registers& registers) {
  return registers.result() == registers.call() && registers.rip == registers.rcx - Registers::call_size;
}

}  // namespace

bool is_never_restarted(long call) { return resumable(call) != nullptr; }

// We did not see the call begin, so its timeout counts from its first interruption, and from no later one.
bool prepare_to_resume(const Process& process, Thread& thread, const Registers& registers) {
  if (!is_never_restarted(registers.call()) || is_wound_back(registers)) return false;
  const Interrupted call(process, thread.tracee, registers);
  const bool is_short = registers.result() > 0 && call.is_cut_short(registers.result());
  if (!is_short && registers.result() != -EINTR) return false;
  CallProgress& progress = thread.progress;
  if (is_short && !call.is_peek()) progress.written = registers.result();
  if (is_short && call.is_peek() && call.needs_header()) call.set_control(progress.control_room, 0);
  const bool has_timeout_for_each = is_short && registers.call() == SYS_recvmmsg;
  if (const Duration timeout = call.timeout();
      timeout > 0s && !has_timeout_for_each && !std::exchange(progress.has_deadline, true))
    progress.wakes_at = read_clock(CLOCK_MONOTONIC) + timeout;
  const bool is_timed =
      std::ranges::count(timed_waits, registers.call()) != 0 && registers.arg(timeout_argument) != 0;
  if (progress.needs_trap() || is_timed) progress.resumes_before = registers.rip;
  return true;
}

// transfer.cc goes on with a write on a proxy.
bool is_resumed_in_kernel(const Syscall& call) {
  if (!call.thread.progress.needs_trap() || !is_never_restarted(call.number())) return false;
  const bool is_write =
      call.number() == SYS_write || call.number() == SYS_writev || call.number() == SYS_pwritev2;
  return !is_write || call.thread.progress.has_deadline ||
         call.process.services().proxies.behind(call.tracee.tid(), call.int_arg(0)) == nullptr;
}

Task resume_in_kernel(Syscall& call) {
  CallProgress& progress = call.thread.progress;
  const Interrupted original(call.process, call.tracee, call.entry);
  std::uint64_t done = std::exchange(progress.written, 0);
  const bool has_deadline = std::exchange(progress.has_deadline, false);
  progress.resumes_before = 0;
  const auto time_left = [&] { return progress.wakes_at - read_clock(CLOCK_MONOTONIC); };
  const Address header = done != 0 && original.needs_header() ? call.stash(Interrupted::Rest{}) : 0;
  const Address length = done != 0 ? original.length_of_part_sent(done) : 0;
  if (header != 0) {
    call.rewritten.set_arg(1, call.stash(original.header_for_rest(done, progress.control_room, header)));
  } else if (done != 0) {
    call.rewritten = original.for_rest(done);
  }
  // An overdue call is still tried once, since it may not need to wait.
  const Duration began = read_clock(CLOCK_MONOTONIC);
  for (call.start(); call.is_running(); co_await call.changed()) {
    if (!has_deadline) continue;
    const Duration left = std::max(time_left(), began + 1ms - read_clock(CLOCK_MONOTONIC));
    if (left > 0s) {
      call.process.wake_within(left);
    } else {
      call.tracee.interrupt();
    }
  }
  const long result = call.result();
  const bool has_not_begun = has_deadline && result == restart_if_asked;  // It was still asking us.
  if (result > 0 && header != 0) {
    const msghdr rest = call.tracee.load<msghdr>(header).value_or(msghdr{});
    original.set_control(rest.msg_controllen, rest.msg_flags);
  }
  if (result > 0 && (call.number() == SYS_recvmsg || call.number() == SYS_recvmmsg))
    co_await show_senders(call, done);
  if (result > 0 && length != 0) {
    call.tracee.store<unsigned>(length, call.tracee.load<unsigned>(length).value_or(0) + result);
  } else {
    done += std::max(result, 0L);
  }
  // If recvmmsg has been interrupted, the stop that follows will find that out.
  const bool is_unfinished = result == -EINTR || is_restart(result) ||
                             (result > 0 && call.number() != SYS_recvmmsg && original.is_cut_short(done));
  if (is_unfinished && result > 0 && original.is_peek() && original.needs_header())
    original.set_control(progress.control_room, 0);
  if (is_unfinished && (!has_deadline || has_not_begun || time_left() > 0s)) {
    progress.written = original.is_peek() ? 0 : done;
    progress.has_deadline = has_deadline;
    if (progress.needs_trap()) progress.resumes_before = call.entry.rip;
    call.answer(restart_unless_handled);
  } else if (done > 0) {
    if (result <= 0 || call.number() != SYS_recvmmsg) {  // The next stop must not take it up again.
      call.thread.has_final_result = true;
      call.tracee.interrupt();
    }
    call.answer(static_cast<long>(done));
  } else if (is_unfinished || result == -EALREADY) {
    call.fail(original.error_at_timeout());
  }
}

}  // namespace vproc::native::calls

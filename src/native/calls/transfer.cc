// Reads and writes on a proxy are made on its stream. Those on any other descriptor are left to the kernel.
#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <poll.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

#include "native/calls/calls.h"
#include "native/calls/on_worker.h"
#include "native/process/process.h"
#include "native/trace/filter.h"

namespace vproc::native::calls {
namespace {

constexpr std::size_t largest_piece = 256 << 10;
constexpr std::size_t largest_piece_of_file = 8 << 20;
constexpr std::uint64_t largest_transfer = 0x7ffff000;  // As in Linux.
constexpr std::size_t largest_request = 64 << 10;       // To a stream's home.
constexpr std::array calls_with_one_buffer{SYS_read, SYS_write, SYS_pread64, SYS_pwrite64};

// The buffer of a read or write, or the buffers of a readv or writev, as one range.
class Buffers {
 public:
  struct Part {
    Address at = 0;
    std::uint64_t size = 0;
  };

  Buffers(const Tracee& tracee, const Registers& call) : tracee_(tracee) {
    if (std::ranges::count(calls_with_one_buffer, call.call()) != 0) {
      parts_ = {{call.arg(1), call.arg(2)}};
    } else {
      parts_.resize(std::min<std::uint64_t>(call.arg(2), IOV_MAX));
      valid_ = call.arg(2) <= IOV_MAX && tracee.read(call.arg(1), {reinterpret_cast<char*>(parts_.data()),
                                                                   parts_.size() * sizeof(Part)});
    }
    for (const Part& part : parts_)
      size_ = std::min(size_ + std::min(part.size, largest_transfer), largest_transfer);
  }

  bool is_valid() const { return valid_; }
  std::uint64_t size() const { return size_; }

  Part part_from(std::uint64_t from) const {
    for (const Part& part : parts_) {
      if (from < part.size) return {part.at + from, part.size - from};
      from -= part.size;
    }
    return {};
  }

  bool gather(std::uint64_t from, std::span<char> into) const {
    for (const Part& part : parts_) {
      const std::uint64_t skipped = std::min(from, part.size);
      const std::size_t count = std::min(part.size - skipped, into.size());
      if (count > 0 && !tracee_.read(part.at + skipped, into.first(count))) return false;
      from -= skipped;
      into = into.subspan(count);
    }
    return true;
  }
  bool scatter(std::string_view data, std::uint64_t from = 0) const {
    for (const Part& part : parts_) {
      const std::uint64_t skipped = std::min(from, part.size);
      const std::string_view piece = data.substr(0, part.size - skipped);
      if (!piece.empty() && !tracee_.write(part.at + skipped, piece)) return false;
      from -= skipped;
      data.remove_prefix(piece.size());
    }
    return true;
  }

 private:
  const Tracee& tracee_;
  std::vector<Part> parts_;
  std::uint64_t size_ = 0;
  bool valid_ = true;
};

std::shared_ptr<Proxy> proxy_in(const Syscall& call, int index = 0) {
  return call.process.services().proxies.behind(call.tracee.tid(), call.int_arg(index));
}

std::shared_ptr<Proxy> file_proxy_in(const Syscall& call) {
  auto proxy = proxy_in(call);
  const std::uint32_t type = proxy ? call.process.services().streams.type_of(proxy->stream()) : 0;
  return type == S_IFREG || type == S_IFDIR ? proxy : nullptr;
}

bool has_offset(const Syscall& call) {
  return (call.number() == SYS_preadv2 || call.number() == SYS_pwritev2) && call.arg(3) != ~Address{0};
}

void write_behind(Syscall& call, const Stream& stream, const Buffers& buffers) {
  std::string data(buffers.size(), '\0');
  if (!buffers.gather(0, data)) return call.fail(EFAULT);
  call.process.services().outflow.write_behind(call.process, stream, data);
  call.answer(std::ssize(data));
}

Task deliver(Syscall& call, std::shared_ptr<Proxy> proxy, Buffers buffers, std::string data) {
  if (buffers.scatter(data)) co_return call.answer(std::ssize(data));
  co_await put_back(call, proxy, std::move(data));
  call.fail(EFAULT);
}

// Unless it answers the call, no loan of that pipe is left.
Task read_borrowed(Syscall& call, std::shared_ptr<Proxy> proxy, Buffers buffers) {
  Inflow& inflow = call.process.services().inflow;
  while (!call.thread.io && inflow.serves(*proxy, call.self.key())) {
    const std::string data = inflow.take(buffers.size());
    if (!data.empty()) co_return co_await deliver(call, proxy, buffers, data);
    if (call.process.is_held_back() ||
        (procfs::flags_of(call.tracee.tid(), call.int_arg(0)) & O_NONBLOCK) != 0)
      break;
    co_await call.changed();
  }
  inflow.close(*proxy);
}

// A pipe may hold more than one request carries, and a read takes all that is there.
Task read_on(Syscall& call, Stream pipe, std::size_t wanted, std::string& data) {
  if (wanted <= largest_request) co_return;
  call.may_set_aside = false;  // What it has read would be lost.
  for (std::size_t last = data.size(); last != 0 && data.size() < wanted;) {
    IoResult more;
    co_await call.perform(Io::read(pipe, wanted - data.size()).without_waiting(), false, more);
    data += more.data;
    last = more.data.size();
  }
}

// Whatever makes us look at real descriptors has all numbers watched.
void note_needless_question(const Syscall& call) {
  if (!call.was_asked() || call.process.traits.watched.is_all || call.process.traits.has_changed_user) return;
  const auto file = procfs::inode_behind(call.tracee.tid(), call.int_arg(0));
  const Services& services = call.process.services();
  if (!file || services.proxies.find(*file) != nullptr || services.near_logs.contains(*file)) return;
  if (services.owed_pipes.has(*file)) return;
  const std::string link = fmt::format("fd/{}", call.int_arg(0));
  if (file->type == S_IFCHR && procfs::read_link(call.tracee.tid(), link).starts_with("/dev/pts/"))
    return;  // A proxy may get its inode later.
  call.process.services().regulars->note_plain_file(call.tracee.tid(), call.int_arg(0), *file);
  lend_listener(call);
}

bool is_socket(const Proxy& proxy) { return RemoteStreams::type_of(proxy.stream()) == S_IFSOCK; }

// For a call that was asked, and needs more than one short wait.
void trap_instead(Syscall& call) {
  call.thread.wants_trap = true;
  call.restart();
}

// A socket's proxy goes one way only.
Task turn_socket_round(Syscall& call) {
  if (call.was_asked()) co_return trap_instead(call);
  co_await use_socket(call);
}

// A file gives a short count only at its end, and programs rely on that.
Task read_range(Syscall& call, Stream file, Buffers buffers, Claimed range, bool is_claimed = false) {
  std::uint64_t count = 0;
  IoResult result;
  while (count < range.size) {
    const FileCall rest{FileCall::Kind::read, range.offset + count, range.size - count};
    co_await on_file(call, file, rest, result);
    // Nobody else would read what we have claimed.
    if (result.error == EINTR && (is_claimed || !call.may_set_aside) && !call.thread.unanswered) continue;
    if (result.error == EINTR) {
      if (is_claimed) call.thread.progress.claimed = range;
      call.thread.wants_trap |= is_claimed;
      call.thread.unanswered = {};  // It can be made again from its start.
      co_return call.answer(restart_always);
    }
    if (!buffers.scatter(result.data, count)) co_return call.fail(EFAULT);
    count += result.data.size();
    if (result.data.size() < largest_request) break;
  }
  call.answer(count > 0 ? static_cast<long>(count) : -result.error);
}

// One step takes the whole range from the shared offset, so that no other reader gets a part of it. If the
// file claims to have no more, as those in /proc do, the call is left unanswered.
Task read_much(Syscall& call, Stream file, Buffers buffers) {
  if (call.was_asked()) co_return trap_instead(call);
  IoResult result;
  const FileCall claim{.kind = FileCall::Kind::claim, .size = buffers.size()};
  co_await on_file(call, file, claim, result);
  if (result.error != 0 && result.error != ESPIPE) co_return call.answer(failure(result.error, file));
  Claimed range = decode<Claimed>(result.data).value_or(Claimed{});
  range.size = std::min(range.size, buffers.size());
  if (range.size != 0) co_await read_range(call, file, buffers, range, /*is_claimed=*/true);
}

// The file's home makes it with one call, so that it is never torn. All but its first piece is sent ahead.
Task write_much(Syscall& call, Stream file, Buffers buffers) {
  if (call.was_asked()) co_return trap_instead(call);
  const bool is_clients = file->kind() == Description::Kind::client;
  const std::size_t piece_size = is_clients ? largest_request : largest_piece_of_file;
  call.may_set_aside =
      is_clients;  // `write` takes the last request up again, but not that of `append_at_keeper`.
  const auto piece_from = [&](std::uint64_t from) {
    std::string piece(std::min(buffers.size() - from, piece_size), '\0');
    return buffers.gather(from, piece) ? piece : "";
  };
  RestOfWrite rest{.id = std::uint64_t{call.self.pid().number} << 32 |
                         static_cast<std::uint32_t>(call.tracee.tid())};
  IoResult result;
  while (piece_size + rest.size < buffers.size()) {
    FileCall ahead{FileCall::Kind::set_aside, rest.size, rest.id, piece_from(piece_size + rest.size)};
    if (ahead.data.empty()) break;  // The count is short, as for a bad address on Linux.
    rest.size += ahead.data.size();
    co_await on_file(call, file, ahead, result);
    call.thread.unanswered = {};  // The pieces can be sent again from the first.
    if (result.error != 0) co_return call.answer(result.error == EINTR ? restart_always : -result.error);
  }
  std::string first = piece_from(0);
  if (first.empty()) co_return call.fail(EFAULT);
  const WriteTerms terms = terms_of(call);
  co_await call.perform(Io::write(file, std::move(first), terms, rest).without_sigpipe(), false, result);
  if (result.error == rest_is_missing || result.error == EINTR) co_return call.restart();
  if (result.error == EFBIG && terms.size_limit) co_return refuse_for_size(call);
  call.answer(result.error != 0 ? -result.error : static_cast<long>(result.count));
}

// The program's own filter might kill it for another call. With RWF_APPEND nobody has sought the keeper.
bool must_write_through(const Syscall& call) {
  return !call.process.traits.has_own_filter && !asks_to_append(call) &&
         call.process.services().appends_to_cache(call.tracee.tid(), call.int_arg(0));
}

// The same write, which returns only once the file server has the bytes.
Task write_through(Syscall& call) {
  if (call.was_asked()) co_return trap_instead(call);
  const bool is_plain = call.number() == SYS_write || call.number() == SYS_pwrite64;
  const bool is_placed = call.number() != SYS_write && call.number() != SYS_writev;
  const Address parts = is_plain ? call.stash(std::array{call.arg(1), call.arg(2)}) : call.arg(1);
  const int flags = call.number() == SYS_pwritev2 ? call.int_arg(5) : 0;
  call.rewrite(RemoteCall::to(SYS_pwritev2, call.arg(0), parts, is_plain ? 1 : call.arg(2),
                              is_placed ? call.arg(3) : ~Address{0}, 0, flags | RWF_DSYNC));
  co_await call.run();
}

// A program that has locked its log has a real descriptor, but this machine does not know where the log ends.
Task append_at_keeper(Syscall& call, bool moves_offset) {
  if (call.was_asked()) co_return trap_instead(call);
  const Buffers buffers(call.tracee, call.entry);
  if (!buffers.is_valid() || buffers.size() == 0) co_return;
  Stream log;
  co_await open_at_keeper(call, log);
  if (log == nullptr) co_return co_await call.run();
  co_await write_much(call, log, buffers);
  if (call.result() > 0) co_await catch_up_with_keeper(call, moves_offset);
}

// For RWF_APPEND on a proxy.
Task append_by_new_opening(Syscall& call, Stream file) {
  const Buffers buffers(call.tracee, call.entry);
  if (!file->is_writable()) co_return call.fail(EBADF);
  if (!buffers.is_valid()) co_return call.fail(EINVAL);
  if (buffers.size() == 0) co_return call.answer(0);
  call.may_set_aside = false;  // The call would begin again with its first question.
  const FileCall open{
      .kind = FileCall::Kind::open_anew, .size = O_WRONLY | O_APPEND, .maker = maker_of(call)};
  IoResult opened;
  if (file->kind() == Description::Kind::file) co_await on_file(call, file, open, opened);
  if (opened.error == EINTR) co_return call.restart();
  if (opened.stream == nullptr)
    co_return co_await go_home(call, file, EOPNOTSUPP, "use RWF_APPEND on a file");
  co_await write_much(call, opened.stream, buffers);
  if (call.result() <= 0 || has_offset(call)) co_return;
  IoResult moved;
  do co_await call.perform(Io::seek(file, 0, SEEK_END), false, moved);
  while (moved.error == EINTR);
}

// The agent's real descriptor for a proxy that is being written, or -1.
int descriptor_for_writer(Syscall& call, Proxy& proxy) {
  constexpr std::uint64_t writes_between_questions = 4, busy_writes_a_second = 64;
  Services& services = call.process.services();
  ++proxy.writes;
  if (proxy.stream()->kind() == Description::Kind::file) {
    if (proxy.writes % writes_between_questions != 0) return -1;
    return services.daemon.ask(bridge::FetchFile{call.self.key(), RemoteStreams::key_of(proxy.stream())})
        .descriptor;
  }
  if (proxy.writes % busy_writes_a_second == 1) proxy.counted_since = services.timers.now();
  if (proxy.writes % busy_writes_a_second != 0 || services.timers.now() - proxy.counted_since > 1s) return -1;
  return services.lent_outputs.find(proxy.stream(), LentOutputs::Borrower::busy);
}

// Has the call made again, if the program now has the real descriptor.
Task fetch_file(Syscall& call, std::shared_ptr<Proxy> proxy) {
  const Stream file = proxy->stream();
  const int home = call.process.traits.has_own_filter ? -1 : descriptor_for_writer(call, *proxy);
  if (home < 0) co_return;
  if (call.was_asked()) {
    --proxy->writes;
    co_return trap_instead(call);
  }
  bool is_done = false;
  co_await exchange_proxies(call, file, home, /*is_far_log=*/false, is_done);
  if (file->kind() == Description::Kind::client)
    call.process.services().lent_outputs.note_holder(call.process);
  call.restart();
}

bool is_on_signalfd(const Syscall& call) {
  return call.process.traits.uses_signalfd && procfs::is_signalfd(call.tracee.tid(), call.int_arg(0));
}

Task read_signals(Syscall& call) {
  if (call.was_asked()) co_return trap_instead(call);
  co_await call.run();
  std::vector<signalfd_siginfo> signals(std::max(call.result(), 0L) / sizeof(signalfd_siginfo));
  const std::span bytes(reinterpret_cast<char*>(signals.data()), signals.size() * sizeof(signalfd_siginfo));
  const Buffers buffers(call.tracee, call.entry);
  if (!buffers.gather(0, bytes)) co_return;
  for (signalfd_siginfo& signal : signals) call.process.signals().on_taken(signal);
  buffers.scatter({bytes.data(), bytes.size()});
}

// A program such as ffmpeg polls its stdin from time to time, reads one byte, and goes on if that is
// interrupted. One that wants the input asks again at once.
bool only_looks_for_key(const Syscall& call, std::size_t wanted) {
  constexpr Duration shortest_pause = 20ms;
  constexpr std::uint8_t most_in_haste = 100;
  Thread::KeyLooks& looks = call.thread.key_looks;
  const Instant now = call.process.services().timers.now();
  looks.in_haste = now - std::exchange(looks.last, now) < shortest_pause ? looks.in_haste + 1 : 0;
  return std::exchange(looks.has_polled, false) && wanted == 1 && looks.in_haste < most_in_haste;
}

bool has_nowait_flag(const Syscall& call) {
  return (call.number() == SYS_preadv2 || call.number() == SYS_pwritev2) &&
         (call.int_arg(5) & RWF_NOWAIT) != 0;
}

}  // namespace

Io as_opened(const Syscall& call, const Stream& stream, Io io, int index) {
  if (RemoteStreams::type_of(stream) != S_IFREG) {
    const int flags = procfs::flags_of(call.tracee.tid(), call.int_arg(index));
    if ((flags & O_NONBLOCK) != 0 || splices_without_waiting(call) || has_nowait_flag(call))
      io = std::move(io).without_waiting();
    if ((flags & shares_mode) != 0) io = std::move(io).heeding_mode();
  }
  // SIGPIPE is for the thread that wrote, so we raise it ourselves.
  return stream->is_terminal() ? std::move(io) : std::move(io).without_sigpipe();
}

// Linux interrupts no call on a regular file, and stdio would drop its buffer.
long failure(int error, const Stream& stream) {
  if (error != EINTR) return -error;
  return RemoteStreams::type_of(stream) == S_IFREG ? restart_always : restart_if_asked;
}

WriteTerms terms_of(const Syscall& call) { return {file_size_limit(call), maker_of(call)}; }

std::optional<std::uint64_t> file_size_limit(const Syscall& call) {
  rlimit limit{};
  const bool is_known = prlimit(call.process.real_pid(), RLIMIT_FSIZE, nullptr, &limit) == 0;
  return is_known && limit.rlim_cur != RLIM_INFINITY ? std::optional(limit.rlim_cur) : std::nullopt;
}

void refuse_for_size(Syscall& call) {
  call.process.signals().send_to(call.thread, SIGXFSZ);
  call.fail(EFBIG);
}

Task read(Syscall& call) {
  const Claimed claimed = std::exchange(call.thread.progress.claimed, {});
  if (is_on_signalfd(call)) co_return co_await read_signals(call);
  if (is_on_own_terminal(call)) co_return co_await read_own_terminal(call);
  const auto proxy = proxy_in(call);
  if (proxy == nullptr) co_return note_needless_question(call);
  if (has_offset(call)) co_return co_await read_at(call);
  if (!proxy->stream()->is_readable() && is_socket(*proxy)) co_return co_await turn_socket_round(call);
  const Buffers buffers(call.tracee, call.entry);
  if (!buffers.is_valid() || buffers.size() == 0) co_return;
  const Stream& stream = proxy->stream();
  if (RemoteStreams::may_be_list(stream) && only_looks_for_key(call, buffers.size())) {
    call.self.note_key_look();
    co_return call.fail(EINTR);
  }
  if (claimed.size != 0) co_return co_await read_range(call, stream, buffers, claimed, /*is_claimed=*/true);
  if (!proxy->undelivered->empty() && !call.thread.io)
    co_return co_await deliver(call, proxy, buffers, take_undelivered(*proxy, buffers.size()));
  co_await read_borrowed(call, proxy, buffers);
  if (call.is_answered()) co_return;
  const bool is_clients = stream->kind() == Description::Kind::client;
  if (RemoteStreams::type_of(stream) == S_IFREG &&
      buffers.size() > (is_clients ? longest_read_at_client : largest_request))
    co_await read_much(call, stream, buffers);
  if (call.is_answered()) co_return;
  proxy->show_ready(Direction::in, false);
  IoResult result;
  {
    ++proxy->readers;
    const absl::Cleanup is_over = [&] { --proxy->readers; };
    co_await call.perform(as_opened(call, stream, Io::read(stream, std::min(buffers.size(), largest_piece))),
                          stream->is_terminal(), result);
  }
  if (result.error != 0) co_return call.answer(failure(result.error, stream));
  if (stream->kind() == Description::Kind::pipe) co_await read_on(call, stream, buffers.size(), result.data);
  call.process.services().inflow.note_read(proxy, call.self.key(), buffers.size(), result.data.size());
  co_await deliver(call, proxy, buffers, std::move(result.data));
}

std::string take_undelivered(Proxy& proxy, std::size_t limit) {
  std::string data = proxy.undelivered->substr(0, limit);
  proxy.undelivered->erase(0, limit);
  return data;
}

Task put_back(Syscall& call, std::shared_ptr<Proxy> proxy, std::string data) {
  if (data.empty()) co_return;
  if (RemoteStreams::type_of(proxy->stream()) != S_IFREG) {
    proxy->undelivered->insert(0, data);
    call.process.undelivered.insert(proxy->undelivered);
    co_return;
  }
  call.may_set_aside = false;
  IoResult moved;
  do co_await call.perform(Io::seek(proxy->stream(), -std::ssize(data), SEEK_CUR), false, moved);
  while (moved.error == EINTR);
}

Task write(Syscall& call) {
  std::uint64_t written = std::exchange(call.thread.progress.written, 0);
  call.thread.progress.resumes_before = 0;
  const auto proxy = proxy_in(call);
  if (proxy == nullptr && is_on_own_terminal(call)) co_return co_await write_own_terminal(call);
  if (proxy == nullptr && must_write_through(call)) co_return co_await write_through(call);
  if (proxy == nullptr && appends_to_far_log(call))
    co_return co_await append_at_keeper(call, !has_offset(call));
  if (proxy == nullptr) co_return note_needless_question(call);
  if (asks_to_append(call) && file_proxy_in(call) != nullptr)
    co_return co_await append_by_new_opening(call, proxy->stream());
  if (has_offset(call)) {
    call.thread.progress.written = written;
    co_return co_await write_at(call);
  }
  call.process.services().proxies.send_strays(*proxy);
  if (!proxy->stream()->is_writable() && is_socket(*proxy)) co_return co_await turn_socket_round(call);
  const Buffers buffers(call.tracee, call.entry);
  if (!buffers.is_valid()) co_return;
  const Stream& stream = proxy->stream();
  Outflow& outflow = call.process.services().outflow;
  const bool is_new = written == 0 && !call.thread.io;
  if (call.process.pumps.is_untrapped(proxy->pump)) call.process.services().pumps.note_trapped_write(*proxy);
  if (is_new && outflow.admit(stream, buffers.size())) co_return write_behind(call, stream, buffers);

  const bool is_file = RemoteStreams::type_of(stream) == S_IFREG;
  if (is_file && is_new) co_await fetch_file(call, proxy);
  if (call.is_answered()) co_return;
  if (is_file && is_new && buffers.size() > largest_piece_of_file)
    co_return co_await write_much(call, stream, buffers);
  const WriteTerms terms = is_file ? terms_of(call) : WriteTerms{};
  IoResult result;
  while (written < buffers.size()) {
    std::string data(std::min(buffers.size() - written, is_file ? largest_piece_of_file : largest_piece),
                     '\0');
    const std::size_t size = data.size();
    if (!buffers.gather(written, data)) {
      result.error = EFAULT;
      break;
    }
    co_await call.perform(as_opened(call, stream, Io::write(stream, std::move(data), terms)),
                          stream->is_terminal(), result);
    written += result.count;
    if (result.count < size) break;
  }
  call.process.services().outflow.note_end_of_write(stream);
  if (call.thread.unanswered || (result.error == rest_is_missing && written == 0)) {
    call.thread.progress.written = written;
    co_return call.restart();
  }
  // The interruption may have been our own, and only a stop in the kernel's signal path can tell.
  if (result.error == EINTR && written > 0 && call.was_interrupted()) call.tracee.interrupt();
  // A program that waits for an edge must be shown one when there is room again.
  if (result.error == EAGAIN || (result.error == 0 && written < buffers.size()))
    proxy->show_ready(Direction::out, false);
  if (result.error == EFBIG && terms.size_limit && written == 0) co_return refuse_for_size(call);
  if (result.needs_sigpipe && !stream->is_terminal()) call.process.signals().send_to(call.thread, SIGPIPE);
  call.answer(written > 0 ? static_cast<long>(written) : failure(result.error, stream));
}

Task read_at(Syscall& call) {
  if (const auto proxy = proxy_for(call, S_IFREG)) co_await read_file_at(call, proxy->stream(), call.entry);
}

Task read_file_at(Syscall& call, Stream file, Registers asked) {
  if (call.was_asked()) co_return trap_instead(call);
  const Buffers buffers(call.tracee, asked);
  if (!buffers.is_valid()) co_return call.fail(EINVAL);
  const Claimed range{asked.arg(3), buffers.size()};
  co_await read_range(call, file, buffers, range);
}

Task write_at(Syscall& call) {
  const auto proxy = proxy_for(call, S_IFREG);
  if (proxy == nullptr && must_write_through(call)) co_return co_await write_through(call);
  if (proxy == nullptr && appends_to_far_log(call)) co_await append_at_keeper(call, /*moves_offset=*/false);
  if (proxy != nullptr) co_await write_file_at(call, proxy->stream(), call.entry);
}

Task write_file_at(Syscall& call, Stream file, Registers asked) {
  const Buffers buffers(call.tracee, asked);
  if (!buffers.is_valid()) co_return call.fail(EINVAL);
  const std::uint64_t limit = file_size_limit(call).value_or(UINT64_MAX);
  if (asked.arg(3) >= limit && buffers.size() != 0) co_return refuse_for_size(call);
  const std::uint64_t size = std::min(buffers.size(), limit - asked.arg(3));
  std::uint64_t count = std::exchange(call.thread.progress.written, 0);
  IoResult result;
  while (count < size && result.error == 0) {
    FileCall piece{.kind = FileCall::Kind::write, .offset = asked.arg(3) + count, .maker = maker_of(call)};
    piece.data.resize(std::min(size - count, largest_request));
    if (!buffers.gather(count, piece.data)) co_return call.fail(EFAULT);
    co_await on_file(call, file, piece, result);
    if (result.error == 0) count += piece.data.size();
  }
  if (call.thread.unanswered) {
    call.thread.progress.written = count;
    co_return call.restart();
  }
  call.answer(count > 0 ? static_cast<long>(count) : failure(result.error, file));
}

// FIONREAD. It waits only for input that has been lent to another node.
Task count_input(Syscall& call) {
  const auto proxy = proxy_in(call);
  if (proxy == nullptr) co_return;
  const std::uint32_t type = RemoteStreams::type_of(proxy->stream());
  if (!proxy->stream()->is_readable() && type != S_IFIFO) co_return;
  if (type == S_IFREG) co_return co_await count_rest_of_file(call, proxy->stream());
  call.process.services().inflow.close(*proxy);
  IoResult result;
  co_await call.perform(Io::count_input(proxy->stream()), false, result);
  if (result.error != 0) co_return call.answer(result.error == EINTR ? restart_always : -result.error);
  call.answer_with(call.arg(2), static_cast<int>(result.count + proxy->undelivered->size()));
}

// A program that was promised more room than a stream has could wait for ever.
Task resize_pipe(Syscall& call) {
  constexpr long capacity = 64 << 10;
  const auto proxy = proxy_in(call);
  if (proxy == nullptr || !proxy->path().empty()) co_return;
  call.answer(call.int_arg(2) > capacity ? -EPERM : std::max<long>(call.int_arg(2), page_size));
}

std::string part_written(const Tracee& tracee, const Proxy& proxy) {
  const Registers call = tracee.registers();
  if ((call.call() != SYS_write && call.call() != SYS_writev) || call.result() <= 0 || call.rip != call.rcx ||
      procfs::inode_behind(tracee.tid(), call.int_arg(0)) != proxy.inode())
    return {};
  const Buffers buffers(tracee, call);
  if (std::cmp_greater_equal(call.result(), buffers.size())) return {};
  std::string part(call.result(), '\0');
  return buffers.gather(0, part) ? part : "";
}

bool writes_to_shut_pump(const Process& process, pid_t tid, const Registers& call) {
  constexpr std::array writes{SYS_write, SYS_writev, SYS_pwritev2};
  if (process.pumps.held.empty() || std::ranges::count(writes, call.call()) == 0) return false;
  const auto proxy = process.services().proxies.behind(tid, call.int_arg(0));
  return proxy != nullptr && process.services().pumps.must_catch(*proxy);
}

bool was_only_asking(const Process& process, const Tracee& tracee, const Registers& registers) {
  const long number = registers.call();
  if (registers.result() != restart_if_asked) return false;
  if (std::ranges::count(identity_questions, number) != 0 || number == SYS_lseek ||
      number == SYS_rt_sigaction || number == SYS_set_tid_address || number == SYS_rt_sigreturn)
    return true;
  if (std::ranges::count(polling_questions, number) != 0) return true;  // Their own waits never end so.
  if (number == SYS_wait4) return (registers.int_arg(2) & WNOHANG) != 0;
  if (number == SYS_fcntl) return registers.int_arg(1) == F_SETLK;
  if (std::ranges::count(stream_questions, number) == 0) return false;

  const auto inode = procfs::inode_behind(tracee.tid(), registers.int_arg(0));
  const auto proxy = inode ? process.services().proxies.find(*inode) : nullptr;
  const std::uint32_t type = proxy   ? process.services().streams.type_of(proxy->stream())
                             : inode ? inode->type
                                     : S_IFREG;
  if (type == S_IFREG || type == S_IFDIR || type == S_IFBLK) return true;
  if (proxy != nullptr && proxy->is_pumping() && (number == SYS_write || number == SYS_writev)) return true;
  const RealFd copy = RealFd::borrow(process.real_pid(), registers.int_arg(0));
  const bool reads = number == SYS_read || number == SYS_readv;
  pollfd ready{.fd = copy.get(), .events = static_cast<short>(reads ? POLLIN : POLLOUT)};
  return copy && ((fcntl(copy.get(), F_GETFL) & O_NONBLOCK) != 0 || ::poll(&ready, 1, 0) == 1);
}

Task lseek(Syscall& call) {
  const auto proxy = file_proxy_in(call);
  if (proxy == nullptr) co_return;
  IoResult result;
  co_await call.perform(Io::seek(proxy->stream(), static_cast<std::int64_t>(call.arg(1)), call.int_arg(2)),
                        false, result);
  call.answer(result.error != 0 ? failure(result.error, proxy->stream()) : static_cast<long>(result.count));
}

}  // namespace vproc::native::calls

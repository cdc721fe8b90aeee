// Calls on a proxy that stands for a regular file or a socket of another node, besides reads and writes. The
// common ones are made at the stream's home. For any other the process goes there, and gets the real
// descriptor.
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <xxhash.h>

#include <boost/asio/steady_timer.hpp>
#include <cctype>

#include "files/same_file.h"
#include "native/calls/calls.h"
#include "native/calls/on_worker.h"
#include "native/process/process.h"
#include "native/trace/mounts.h"
#include "native/trace/name_calls.h"

namespace vproc::native::calls {
namespace {

constexpr Duration travel_patience = 20ms, lookup_patience = 2s;
constexpr std::int64_t nanoseconds = 1'000'000'000;
constexpr std::uint64_t block_size = 512;

long outcome_of(const IoResult& result) { return result.error == EINTR ? restart_always : -result.error; }

bool is_about_descriptor(const Syscall& call) {
  return call.number() == SYS_fstat || call.arg(1) == 0 || call.tracee.load<char>(call.arg(1)) == '\0';
}

bool is_file(const std::shared_ptr<Proxy>& proxy) {
  return proxy != nullptr && RemoteStreams::type_of(proxy->stream()) == S_IFREG;
}

bool is_clients(const Stream& stream) { return stream->kind() == Description::Kind::client; }

std::shared_ptr<Proxy> proxy_at(const Syscall& call, int fd) {
  return call.process.services().proxies.behind(call.tracee.tid(), fd);
}

// The proxy that a path such as /dev/stdin names, or that the last attempt at this call found under it.
std::shared_ptr<Proxy> proxy_named_by(const Syscall& call, Address at) {
  const std::string path = string_at(call, at);
  const Thread::FoundProxy found = std::exchange(call.thread.found_proxy, {});
  if (found.call == call.number() && found.path == path) return found.proxy.lock();
  // openat2 may have been told to follow no such link.
  const std::optional<int> fd = call.number() == SYS_openat2 ? std::nullopt : descriptor_named_by(path);
  return fd ? proxy_at(call, *fd) : nullptr;
}

std::shared_ptr<Proxy> file_named_by(const Syscall& call, Address path) {
  auto proxy = proxy_named_by(call, path);
  return is_file(proxy) ? proxy : nullptr;
}

void restart_knowing(Syscall& call, int path_index, const std::shared_ptr<Proxy>& proxy) {
  call.thread.found_proxy = {call.number(), string_at(call, call.arg(path_index)), proxy};
  call.restart();
}

// The file's device number on this machine, if its path leads to it here. This may wait for a file server.
std::optional<std::uint64_t> device_here(files::SharedPaths* shared, const OpenFileStatus& wanted) {
  const std::optional<files::SameFile> found = files::find_same_file(shared, wanted);
  return found ? std::optional(found->device) : std::nullopt;
}

// It is wrong if the path has a link in it here, or its mount has yet to be made.
std::uint64_t device_by_mounts(const OpenFileStatus& file) {
  std::uint64_t device = file.file.device;
  for (const Mount& mount : mounts_of(procfs::self)) {
    if (mounts::is_at_or_below(file.path, mount.path)) device = mount.device;
  }
  return device;
}

void begin_lookup(Services& services, Proxy& proxy, const OpenFileStatus& file) {
  proxy.lookup = std::make_shared<Proxy::Lookup>(Proxy::Lookup{services.timers.now(), file.file.inode});
  using Device = OrErrno<std::optional<std::uint64_t>>;
  services.agent.workers().run(
      std::hash<std::string>{}(file.path),
      [file, shared = services.shared_paths()] { return Device(device_here(shared.get(), file)); },
      [lookup = proxy.lookup](const Device& device) {
        lookup->is_over = true;
        lookup->device = device.value_or(std::nullopt);
        for (const auto& wake : std::exchange(lookup->waiters, {})) wake();
      });
}

// The same under each opening of the file. Its own numbers may be those of another file on this machine.
std::uint64_t inode_for_unreachable(const OpenFileStatus& file) {
  const std::array<std::uint64_t, 4> facts{file.file.device, file.file.inode, file.identity.volume,
                                           static_cast<std::uint64_t>(file.identity.birth)};
  return XXH3_64bits(facts.data(), sizeof facts) >> 1 | 1;
}

// Gives the file the device number that it has on this machine, so that a program can tell it from others.
// That is 0, which no mount has, if its path does not lead to it here. Nearly every program calls fstat
// before it prints, and one that only prints must not wait for this machine's mount. So after a while we go
// by the table of mounts.
Task identify(Syscall& call, std::shared_ptr<Proxy> proxy, OpenFileStatus& found) {
  Services& services = call.process.services();
  if (proxy->lookup == nullptr || (proxy->lookup->is_over && !proxy->lookup->device))
    begin_lookup(services, *proxy, found);
  const std::shared_ptr<Proxy::Lookup> lookup = proxy->lookup;
  if (!lookup->is_over) {
    boost::asio::steady_timer patience(services.agent.loop(),
                                       lookup->begun + lookup_patience - services.timers.now());
    const auto wait = [&](const std::function<void()>& done) {
      lookup->waiters.push_back(done);
      patience.async_wait([done](boost::system::error_code) { done(); });
    };
    co_await call.await(wait);
  }
  if (!lookup->is_over && !lookup->guess) {
    lookup->guess = device_by_mounts(found);
    services.proxies.note_guess(lookup);
  }
  const bool is_unreachable = lookup->is_over && !lookup->device;
  if (is_unreachable) found.file.inode = inode_for_unreachable(found);
  found.file.device = is_unreachable ? 0 : lookup->guess.value_or(lookup->device.value_or(0));
}

// A program that is shown a guess must find it under any other descriptor of that file too.
Task trap_all_status(Syscall& call) {
  Traits& traits = call.process.traits;
  if (!traits.watches_status || traits.has_own_filter) co_return;
  bool is_added = false;
  const Traps traps{.devices = true, .is_added = true};
  co_await inject_long_filter(call, traps, is_added);
  if (is_added) traits.watches_status = false;
}

void show_as_stat(Syscall& call, Address at, const FileStatus& file) {
  auto shown = call.tracee.load<struct stat>(at).value_or((struct stat){});
  if (file.inode != 0) {
    shown.st_dev = file.device;
    shown.st_ino = file.inode;
  }
  shown.st_mode = file.mode;
  shown.st_nlink = file.links;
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
  if (file.inode != 0) {
    shown.stx_dev_major = major(file.device);
    shown.stx_dev_minor = minor(file.device);
    shown.stx_ino = file.inode;
  }
  shown.stx_mode = static_cast<std::uint16_t>(file.mode);
  shown.stx_nlink = file.links;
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

// For a call that any opening of the file will serve. `index` is that of its descriptor.
Task reopen_or_go_home(Syscall& call, Stream file, int index, int error, std::string_view what) {
  if (!is_clients(file)) {
    co_await use_log_here(call, file, index);
  } else if (call.number() == SYS_mmap) {
    co_await map_clients_file(call, file);
  } else {
    co_await alter_at_client(call, file, 1);
  }
  if (!call.is_answered()) co_await go_home(call, file, error, what);
}

// For a path that does not fit below the stack. The program's own filter might kill it for these calls.
Task run_on_long_path(Syscall& call, int path_index, std::string path) {
  if (call.process.traits.has_own_filter) co_return;
  co_await skip(call);
  const std::size_t size = path.size() + 1;
  auto map = RemoteCall::to(SYS_mmap, 0, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  co_await call.inject(map);
  if (map.result < 0) co_return call.fail(ENOMEM);
  auto use = RemoteCall::to(call.number(), call.arg(0), call.arg(1), call.arg(2), call.arg(3), call.arg(4));
  use.arguments.at(path_index) = map.result;
  use.result = -ENOMEM;
  if (call.tracee.write(map.result, path)) co_await call.inject(use);
  auto unmap = RemoteCall::to(SYS_munmap, map.result, size);
  co_await call.inject(unmap);
  call.answer(use.result);
}

// Makes the call on the far file's own path, if that leads to it here. Otherwise it may answer nothing.
Task run_on_own_path(Syscall& call, Stream file, OpenFileStatus found, int path_index, bool writes) {
  // Or the home's machine might store its older bytes over ours.
  if (writes && call.process.services().places) {
    const FileCall sync{FileCall::Kind::sync};
    IoResult result;
    co_await on_file(call, file, sync, result);
    if (call.is_running() || call.was_interrupted()) co_return call.restart();  // It has dozed meanwhile.
    if (result.error != 0) co_return call.answer(outcome_of(result));
  }
  std::optional<std::uint64_t> device;
  const auto look = [found, shared = call.process.services().shared_paths()] {
    return device_here(shared.get(), found);
  };
  co_await on_worker(call, found.path, look, device);
  std::array<char, 88> path{};
  if (!device) co_return;
  if (found.path.size() >= path.size()) co_return co_await run_on_long_path(call, path_index, found.path);
  found.path.copy(path.data(), path.size());
  call.rewritten.set_arg(path_index, call.stash(path));
  co_await call.run();
}

// Leaves the call unanswered if the home may not do it.
Task open_at_home(Syscall& call, Stream file, int flags) {
  if (call.process.traits.has_own_filter || (flags & (O_PATH | O_EXCL | O_DIRECTORY)) != 0) co_return;
  // The program's filter traps only the calls that the old opening allows.
  const int access = flags & O_ACCMODE;
  if ((access != O_WRONLY && !file->is_readable()) || (access != O_RDONLY && !file->is_writable())) co_return;
  const FileCall what{.kind = FileCall::Kind::open_anew,
                      .size = static_cast<std::uint32_t>(flags),
                      .maker = is_clients(file) ? rights_at_client(call) : maker_of(call)};
  IoResult result;
  co_await on_file(call, file, what, result);
  if (call.is_running() || result.error == EINTR) co_return call.restart();
  if (result.error == EACCES || result.error == ESPIPE) co_return;
  if (result.error != 0) co_return call.fail(result.error);

  Services& services = call.process.services();
  const Stream opening = result.stream;
  if (opening == nullptr) co_return call.fail(EIO);
  RealFd proxy = services.proxies.open(opening, opening->is_writable() ? Direction::out : Direction::in,
                                       flags & O_NONBLOCK);
  if (!proxy) co_return call.fail(ENFILE);
  co_await call.run();  // It opens the old proxy, which gives the new one its number.
  if (call.result() < 0) co_return;
  bool is_done = false;
  co_await replace_descriptor(call, static_cast<int>(call.result()), std::move(proxy), is_done);
  if (is_done) co_return;
  auto close_it = RemoteCall::to(SYS_close, call.result());
  co_await call.inject(close_it);
  call.fail(EMFILE);
}

// For one of altering_calls.
int flags_of_alteration(const Syscall& call) {
  switch (call.number()) {
    case SYS_lchown:
    case SYS_lsetxattr:
    case SYS_lremovexattr: return AT_SYMLINK_NOFOLLOW;
    case SYS_fchownat: return call.int_arg(4);
    case SYS_utimensat: return call.int_arg(3);
    default: return 0;
  }
}

// For a call that has returned. Only the program itself can tell where a link to /proc/self leads.
Task find_proxy_by_opening(Syscall& call, int folder, Address path, std::shared_ptr<Proxy>& proxy) {
  auto open_it = RemoteCall::to(SYS_openat, folder, path, O_PATH | O_CLOEXEC);
  co_await call.inject(open_it);
  if (open_it.result < 0) co_return;
  proxy = proxy_at(call, static_cast<int>(open_it.result));
  auto close_it = RemoteCall::to(SYS_close, open_it.result);
  co_await call.inject(close_it);
}

// For a stat or one of its kin that has succeeded.
std::shared_ptr<Proxy> proxy_shown_by(const Syscall& call) {
  const Proxies& proxies = call.process.services().proxies;
  if (call.number() == SYS_statx) {
    const auto shown = call.tracee.load<struct statx>(call.arg(4)).value_or((struct statx){});
    return proxies.find({makedev(shown.stx_dev_major, shown.stx_dev_minor), shown.stx_ino, S_IFIFO});
  }
  const Address at = call.arg(call.number() == SYS_newfstatat ? 2 : 1);
  const auto shown = call.tracee.load<struct stat>(at).value_or((struct stat){});
  return proxies.find({shown.st_dev, shown.st_ino, S_IFIFO});
}

// If a link leads the call to a file's proxy, has it made again.
Task status_of_other_name(Syscall& call, int path_index) {
  if (is_look(call)) co_await look(call);
  if (!call.process.services().proxies.has_files()) co_return;
  if (!call.is_answered() && may_lead_through_link(call, path_index - 1, path_index)) co_await call.run();
  if (!call.is_answered() || call.result() != 0) co_return;
  const auto proxy = proxy_shown_by(call);
  if (is_file(proxy)) restart_knowing(call, path_index, proxy);
}

}  // namespace

std::shared_ptr<Proxy> proxy_for(const Syscall& call, std::uint32_t type, int index) {
  auto proxy = call.process.services().proxies.behind(call.tracee.tid(), call.int_arg(index));
  return proxy != nullptr && RemoteStreams::type_of(proxy->stream()) == type ? proxy : nullptr;
}

Task await_departure(Syscall& call) {
  const Timers& timers = call.process.services().timers;
  for (const Instant until = timers.now() + travel_patience;
       timers.now() < until && !call.process.is_held_back();) {
    call.process.wake_within(travel_patience);
    co_await call.changed();
  }
  call.restart();
}

Task go_home(Syscall& call, Stream stream, int error, std::string_view what) {
  const bool can_exchange = !call.was_asked() && !call.process.traits.has_own_filter;
  const auto answer = call.self.visit_home(stream, can_exchange);
  const std::optional<std::string>& refusal = answer.refusal;
  call.process.must_go_home = !refusal;
  if (!refusal) co_return co_await await_departure(call);
  if (answer.descriptor >= 0) {
    bool is_done = false;
    co_await exchange_proxies(call, stream, answer.descriptor, answer.is_far_log, is_done);
    if (is_done) co_return call.restart();
  }
  call.refuse(error, fmt::format("cannot {} that was opened on another node, since it cannot go there: {}",
                                 what, *refusal));
}

Task on_file(Syscall& call, Stream file, FileCall what, IoResult& result) {
  co_await call.perform(Io::on_file(std::move(file), std::move(what)), false, result);
}

Task describe(Syscall& call, Stream file, std::optional<OpenFileStatus>& status) {
  IoResult result;
  const FileCall question{FileCall::Kind::describe};
  co_await on_file(call, std::move(file), question, result);
  if (call.is_running() || call.was_interrupted()) co_return call.restart();  // It has dozed meanwhile.
  if (result.error == 0) status = decode<OpenFileStatus>(result.data);
}

// A file that has been lost with its node goes on looking like a pipe. Reading or writing it tells of the
// loss.
Task status(Syscall& call) {
  const bool is_by_path = call.number() == SYS_stat || !is_about_descriptor(call);
  const int flags = call.number() == SYS_statx        ? call.int_arg(2)
                    : call.number() == SYS_newfstatat ? call.int_arg(3)
                                                      : 0;
  const bool has_folder = call.number() != SYS_stat;
  if (is_by_path && (flags & AT_SYMLINK_NOFOLLOW) != 0) {
    if (is_look(call)) co_await look(call);
    co_return;
  }
  const int path_index = has_folder ? 1 : 0;
  const auto proxy =
      is_by_path ? proxy_named_by(call, call.arg(path_index)) : proxy_at(call, call.int_arg(0));
  if (is_by_path && !is_file(proxy)) co_return co_await status_of_other_name(call, path_index);
  if (proxy == nullptr) co_return;
  const std::uint32_t type = RemoteStreams::type_of(proxy->stream());
  std::optional<OpenFileStatus> found;
  if (type == S_IFSOCK) found = {{.mode = S_IFSOCK | ACCESSPERMS}};
  if (type == S_IFREG) co_await describe(call, proxy->stream(), found);
  if (!found) co_return;
  if (type == S_IFREG) co_await identify(call, proxy, *found);
  co_await call.run();
  if (call.result() != 0) co_return;
  if (type == S_IFREG && proxy->lookup->guess) co_await trap_all_status(call);
  if (call.number() == SYS_statx) co_return show_as_statx(call, call.arg(4), found->file);
  show_as_stat(call, call.arg(call.number() == SYS_newfstatat ? 2 : 1), found->file);
}

// As on Linux, the file is opened anew: by its own path if that will do, or else at its home. One kernel
// should make all the writes to a client's file, so there the home comes first.
Task open_far_file(Syscall& call, int path_index, int flags, bool& is_far_file) {
  const auto proxy = (flags & O_NOFOLLOW) == 0 ? file_named_by(call, call.arg(path_index)) : nullptr;
  is_far_file = proxy != nullptr;
  if (proxy == nullptr) co_return;
  if (is_clients(proxy->stream())) co_await open_at_home(call, proxy->stream(), flags);
  if (call.is_answered()) co_return;
  std::optional<OpenFileStatus> found;
  co_await describe(call, proxy->stream(), found);
  if (!found) co_return;
  // Two openings that only append cannot be told apart.
  const bool appends = (flags & (O_ACCMODE | O_APPEND | O_TRUNC)) == (O_WRONLY | O_APPEND);
  if (appends && (found->flags & O_APPEND) != 0) co_return;
  co_await run_on_own_path(call, proxy->stream(), *found, path_index, (flags & O_ACCMODE) != O_RDONLY);
  if (!call.is_answered()) {
    if ((flags & O_PATH) != 0) co_return;
    if (!call.self.visit_home(proxy->stream()).refusal) co_return co_await await_departure(call);
    call.may_set_aside = false;  // The call would begin again with its first question.
    co_await open_at_home(call, proxy->stream(), flags);
    if (!call.is_answered())
      call.refuse(EACCES,
                  fmt::format("cannot open {} anew, since that path does not lead to it on its machine",
                              found->path));
  } else if (call.result() >= 0 && call.process.services().places) {
    co_await gather_log(call, static_cast<int>(call.result()), flags);
  }
}

// The program's own filter might kill it for the calls that we would inject.
bool may_meet_far_file(const Syscall& call) {
  return !call.process.traits.has_own_filter && call.process.services().proxies.has_files();
}

Task undo_open_of_far_file(Syscall& call, int path_index) {
  if (call.result() < 0 || !may_meet_far_file(call)) co_return;
  const auto proxy = proxy_at(call, static_cast<int>(call.result()));
  if (!is_file(proxy)) co_return;
  auto close_it = RemoteCall::to(SYS_close, call.result());
  co_await call.inject(close_it);
  restart_knowing(call, path_index, proxy);
}

// The kernel would alter the proxy's pipe, and say that all is well.
Task alter_by_name(Syscall& call) {
  const int path_index = takes_folder(call.number()) ? 1 : 0, flags = flags_of_alteration(call);
  const int folder = path_index == 1 ? call.int_arg(0) : AT_FDCWD;
  const Address path = call.arg(path_index);
  const bool is_by_descriptor = (flags & AT_EMPTY_PATH) != 0 && call.tracee.load<char>(path) == '\0';
  if (!is_by_descriptor && (flags & AT_SYMLINK_NOFOLLOW) != 0) co_return co_await look(call);
  std::shared_ptr<Proxy> proxy = is_by_descriptor ? proxy_at(call, folder) : proxy_named_by(call, path);
  if (is_file(proxy)) {
    if (is_clients(proxy->stream())) co_await alter_at_client(call, proxy->stream(), path_index + 1);
    if (call.is_answered()) co_return;
    std::optional<OpenFileStatus> found;
    co_await describe(call, proxy->stream(), found);
    if (found) co_await run_on_own_path(call, proxy->stream(), *found, path_index, /*writes=*/true);
    if (!call.is_answered())
      co_await go_home(call, proxy->stream(), EOPNOTSUPP, "change the attributes or the size of a file");
    co_return;
  }
  co_await look(call);
  if (!may_meet_far_file(call)) co_return;
  if (proxy != nullptr || !may_lead_through_link(call, path_index - 1, path_index)) co_return;
  if (!call.is_answered()) co_await call.run();
  if (call.result() == -ENOENT || is_restart(call.result())) co_return;
  co_await find_proxy_by_opening(call, folder, path, proxy);
  if (is_file(proxy)) restart_knowing(call, path_index, proxy);
}

// The machine's own /proc gives a descriptor's link the name of its proxy. The job's does not.
Task read_link(Syscall& call) {
  const int path_index = takes_folder(call.number()) ? 1 : 0;
  Proxies& proxies = call.process.services().proxies;
  const std::string path = proxies.empty() ? "" : string_at(call, call.arg(path_index));
  if (path.empty() || std::isdigit(static_cast<unsigned char>(path.back())) == 0) co_return;
  co_await call.run();
  const Address buffer = call.arg(path_index + 1);
  std::string kernels(std::max(call.result(), 0L), '\0');
  if (!call.tracee.read(buffer, kernels) || !kernels.starts_with("pipe:")) co_return;
  const auto text = std::make_shared<std::string>();
  const auto ask = [&](const std::function<void()>& done) {
    proxies.translate_link(kernels, [text, done](std::string found) {
      *text = std::move(found);
      done();
    });
  };
  co_await call.await(ask);
  if (text->empty()) co_return call.fail(EIO);
  text->resize(std::min<std::size_t>(text->size(), call.int_arg(path_index + 2)));
  call.answer(call.tracee.write(buffer, *text) ? std::ssize(*text) : -EFAULT);
}

// A program that takes a file for one without O_APPEND may seek over a hole, and so lose it.
Task status_flags(Syscall& call) {
  constexpr int homes_flags = O_ACCMODE | O_APPEND;
  const auto proxy = proxy_for(call, S_IFREG);
  if (proxy == nullptr) co_return co_await begin_to_append(call);
  std::optional<OpenFileStatus> found;
  co_await describe(call, proxy->stream(), found);
  if (!found) co_return;
  if (call.int_arg(1) == F_SETFL) {
    if (((call.int_arg(2) ^ found->flags) & O_APPEND) == 0) co_return;
    call.may_set_aside = false;  // The call would begin again with its first question.
    if (is_clients(proxy->stream())) co_return co_await alter_at_client(call, proxy->stream(), 2);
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
  const bool is_too_large =
      kind == FileCall::Kind::truncate && call.arg(1) > file_size_limit(call).value_or(UINT64_MAX);
  std::optional<OpenFileStatus> found;
  if (is_too_large) co_await describe(call, proxy->stream(), found);
  if (call.is_answered()) co_return;
  if (found && call.arg(1) > found->file.size) co_return refuse_for_size(call);
  const FileCall what{.kind = kind, .size = call.arg(1), .maker = maker_of(call)};
  IoResult result;
  co_await on_file(call, proxy->stream(), what, result);
  call.answer(outcome_of(result));
}

Task count_rest_of_file(Syscall& call, Stream file) {
  std::optional<OpenFileStatus> found;
  co_await describe(call, file, found);
  if (call.is_answered()) co_return;
  if (!found) co_return call.fail(EIO);
  IoResult offset;
  co_await call.perform(Io::seek(file, 0, SEEK_CUR), false, offset);
  if (offset.error != 0) co_return call.answer(outcome_of(offset));
  call.answer_with(call.arg(2), static_cast<int>(found->file.size - offset.count));
}

// Advice binds nobody, but a pipe would refuse it.
Task advise(Syscall& call) {
  if (proxy_for(call, S_IFREG) != nullptr) call.answer(0);
  co_return;
}

// The proxy's pipe would say that the disk has no room.
Task file_system_status(Syscall& call) {
  const auto proxy = proxy_for(call, S_IFREG);
  if (proxy == nullptr) co_return;
  std::optional<OpenFileStatus> found;
  co_await describe(call, proxy->stream(), found);
  if (call.is_answered()) co_return;
  if (!found) co_return call.fail(EIO);
  const auto look = [file = *found, shared = call.process.services().shared_paths()] {
    struct statfs system {};
    const bool is_known = device_here(shared.get(), file) && statfs(file.path.c_str(), &system) == 0;
    return is_known ? std::optional(system) : std::nullopt;
  };
  std::optional<struct statfs> system;
  co_await on_worker(call, found->path, look, system);
  if (!system) co_return call.fail(ENOSYS);
  call.answer_with(call.arg(1), *system);
}

Task change_file(Syscall& call) {
  if (const auto proxy = proxy_for(call, S_IFREG))
    co_await reopen_or_go_home(call, proxy->stream(), 0, EOPNOTSUPP,
                               "change the attributes or the blocks of a file");
}

Task map(Syscall& call) {
  const int flags = call.int_arg(3);
  if (const auto proxy = (flags & MAP_ANONYMOUS) == 0 ? proxy_for(call, S_IFREG, 4) : nullptr) {
    if ((flags & MAP_SHARED) == 0 || call.int_arg(2) == PROT_READ)
      co_return co_await reopen_or_go_home(call, proxy->stream(), 4, ENODEV, "map a file");
    co_return co_await go_home(call, proxy->stream(), ENODEV, "map a file");
  }
  if ((flags & MAP_SHARED) != 0 && call.int_arg(2) != PROT_READ) co_await share_memory(call);
  if ((flags & (MAP_SHARED | MAP_ANONYMOUS)) == MAP_SHARED) co_await map_shared_file(call);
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

#include "native/move/furnishing.h"

#include <sys/socket.h>

#include <set>

#include "base/errnos.h"
#include "os/fd.h"

namespace vproc::native {
namespace {

constexpr std::size_t most_sent_at_once = 64;  // Well within a socket's buffer.
constexpr std::size_t most_opened_at_once = 1024;
constexpr std::string_view setting_up = "cannot set up descriptors";

// Knows which number the copy's next descriptor will get.
class Numbers {
 public:
  int lowest_free() {
    while (used_.contains(lowest_free_)) ++lowest_free_;
    return lowest_free_;
  }
  void use(int fd) { used_.insert(fd); }

 private:
  std::set<int> used_;
  int lowest_free_ = 0;
};

void add_receiving(CallTable& table, int socket) {
  using Control = std::array<char, CMSG_SPACE(sizeof(int))>;
  const iovec byte{std::bit_cast<void*>(table.put(char{})), 1};
  const msghdr message{.msg_iov = std::bit_cast<iovec*>(table.put(byte)),
                       .msg_iovlen = 1,
                       .msg_control = std::bit_cast<void*>(table.put(Control{})),
                       .msg_controllen = sizeof(Control)};
  table.add(setting_up, SYS_recvmsg, socket, table.put(message), MSG_DONTWAIT);
}

void add_opening(CallTable& table, const FileAtPath& file, int fd) {
  table.add(file.path, SYS_open, table.put_bytes(file.path), (file.flags & ~O_CLOEXEC) | O_NOCTTY);
  if (file.offset != 0) table.add(file.path, SYS_lseek, fd, file.offset, SEEK_SET);
}

void add_numbering(CallTable& table, int fd, const std::vector<int>& numbers) {
  for (const int number : numbers) table.add(setting_up, SYS_dup2, fd, number);
  if (std::ranges::count(numbers, fd) == 0) table.add(setting_up, SYS_close, fd);
}

}  // namespace

Furnishing::Furnishing(SpawnRequest& request) {
  auto [ours, copys] = os::socket_pair(SOCK_SEQPACKET);
  if (!ours) throw Refusal(fmt::format("{}: {}", setting_up, describe_errno(errno)));
  socket_ = RealFd(ours.release());
  request.opens.clear();
  request.opens.push_back({RealFd(copys.release()), {STDIN_FILENO}});
  request.traps = {.is_bare = true};
  std::erase_if(request.setting.limits, [](const ResourceLimit& limit) {
    return limit.resource == RLIMIT_NOFILE || limit.resource == RLIMIT_FSIZE;
  });
}

Task Furnishing::furnish(Tracee& copy, Injector& injector, SpawnRequest request) {
  co_await give_descriptors(copy, injector, request);
  if (request.traps.has_listener && socket_.leaves_plenty()) {
    try {
      co_await add_filter(copy, injector, request.traps);
    } catch (const Refusal&) {
      // A process can have only one listener, and a container's runtime may have taken that.
      if (listener) throw;
    }
  }
  request.traps.has_listener = false;
  if (!listener) co_await add_filter(copy, injector, request.traps);
}

// Each description arrives at the lowest free number, and goes to its own before the next one comes.
Task Furnishing::give_descriptors(Tracee& copy, Injector& injector, const SpawnRequest& request) {
  Numbers wanted, present;
  for (const SpawnRequest::Open& open : request.opens) {
    for (const int number : open.numbers) wanted.use(number);
  }
  const int socket = wanted.lowest_free();
  present.use(socket);
  CallTable table = injector.new_table();
  table.add(request.setting.directory, SYS_chdir, table.put_bytes(request.setting.directory));
  table.add("umask", SYS_umask, request.setting.umask);
  add_numbering(table, STDIN_FILENO, {socket});

  auto open = request.opens.begin();
  do {
    for (std::size_t sent = 0, opened = 0;
         open != request.opens.end() && sent < most_sent_at_once && opened < most_opened_at_once; ++open) {
      const int fd = present.lowest_free();
      if (const auto* file = std::get_if<FileAtPath>(&open->source)) {
        add_opening(table, *file, fd);
        ++opened;
      } else {
        const auto* own = std::get_if<RealFd>(&open->source);
        const std::array given{own != nullptr ? own->get() : std::get<LentFd>(open->source).fd};
        if (!os::send_parcel(socket_.get(), "1", given))
          throw Refusal(fmt::format("{}: {}", setting_up, describe_errno(errno)));
        add_receiving(table, socket);
        ++sent;
      }
      add_numbering(table, fd, open->numbers);
      for (const int number : open->numbers) present.use(number);
    }
    if (open == request.opens.end()) table.add(setting_up, SYS_close, socket);
    co_await injector.run(copy, table);
    table = injector.new_table();
  } while (open != request.opens.end());
}

Task Furnishing::add_filter(Tracee& copy, Injector& injector, Traps traps) {
  const std::vector<sock_filter>& filter = filter_for(traps);
  CallTable table = injector.new_table();
  const Address code =
      table.put_bytes({reinterpret_cast<const char*>(filter.data()), filter.size() * sizeof(sock_filter)});
  const sock_fprog program{static_cast<unsigned short>(filter.size()), std::bit_cast<sock_filter*>(code)};
  const std::size_t load = table.add("cannot load its seccomp filter", SYS_seccomp, SECCOMP_SET_MODE_FILTER,
                                     filter_flags(traps.has_listener), table.put(program));
  co_await injector.run(copy, table);
  if (!traps.has_listener) co_return;
  const auto fd = static_cast<int>(table.result(load));
  listener = RealFd::borrow(copy.tid(), fd);
  table = injector.new_table();
  table.add("close", SYS_close, fd);
  co_await injector.run(copy, table);
}

void Furnishing::add_limits(CallTable& table, pid_t copy, const std::vector<ResourceLimit>& limits) {
  for (const ResourceLimit& now : procfs::limits(copy)) {
    const auto wanted = std::ranges::find(limits, now.resource, &ResourceLimit::resource);
    if (wanted == limits.end()) continue;
    const rlimit limit{std::min(wanted->soft, now.hard), std::min(wanted->hard, now.hard)};
    table.add("its limits", SYS_prlimit64, 0, now.resource, table.put(limit), 0);
  }
}

}  // namespace vproc::native

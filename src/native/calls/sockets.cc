// What a local socket carries besides bytes: the PID of its peer, and descriptors.
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <climits>

#include "native/calls/calls.h"
#include "native/process/process.h"

namespace vproc::native::calls {
namespace {

constexpr std::size_t longest_control = 64 << 10;

// The data of one of a message's control parts.
struct Part {
  Address at = 0;
  std::string bytes;
};

std::vector<Part> parts_of(const Tracee& tracee, Address header, int type) {
  msghdr message = tracee.load<msghdr>(header).value_or(msghdr{});
  const auto at = std::bit_cast<Address>(message.msg_control);
  std::string control(std::min(message.msg_controllen, longest_control), '\0');
  std::vector<Part> parts;
  if (control.empty() || !tracee.read(at, control)) return parts;
  message.msg_control = control.data();
  message.msg_controllen = control.size();
  for (cmsghdr* part = CMSG_FIRSTHDR(&message); part != nullptr; part = CMSG_NXTHDR(&message, part)) {
    if (part->cmsg_level != SOL_SOCKET || part->cmsg_type != type || part->cmsg_len < CMSG_LEN(0)) continue;
    const std::size_t start = reinterpret_cast<char*>(part) - control.data() + CMSG_LEN(0);
    parts.push_back({at + start, control.substr(start, part->cmsg_len - CMSG_LEN(0))});
  }
  return parts;
}

bool is_batch(const Syscall& call) { return call.number() == SYS_sendmmsg || call.number() == SYS_recvmmsg; }

// Of the call's messages from `first` until `end`.
std::vector<Part> parts_of(const Syscall& call, int type, std::uint64_t first, std::uint64_t end) {
  std::vector<Part> parts;
  for (std::uint64_t i = first; i < std::min<std::uint64_t>(end, IOV_MAX); ++i)
    std::ranges::move(parts_of(call.tracee, call.arg(1) + i * sizeof(mmsghdr), type),
                      std::back_inserter(parts));
  return parts;
}

std::vector<Part> parts_to_send(const Syscall& call, int type) {
  return parts_of(call, type, 0, is_batch(call) ? static_cast<unsigned>(call.arg(2)) : 1);
}

int number_at(const Part& part, std::size_t offset) {
  int number = 0;
  part.bytes.copy(reinterpret_cast<char*>(&number), sizeof number, offset);
  return number;
}

std::vector<int> descriptors_carried(const Syscall& call) {
  std::vector<int> numbers;
  for (const Part& part : parts_to_send(call, SCM_RIGHTS)) {
    for (std::size_t at = 0; at + sizeof(int) <= part.bytes.size(); at += sizeof(int))
      numbers.push_back(number_at(part, at));
  }
  return numbers;
}

std::vector<procfs::Inode> files_carried(const Syscall& call) {
  std::vector<procfs::Inode> files;
  for (const int fd : descriptors_carried(call)) {
    if (const auto file = procfs::inode_behind(call.tracee.tid(), fd)) files.push_back(*file);
  }
  return files;
}

// A pair that has moved with its process was made again by the agent.
pid_t known_peer(const Syscall& call, pid_t real) {
  return real == getpid() ? static_cast<pid_t>(call.self.pid().number) : known_pid(call, real);
}

// Puts the PID that the program knows in place of the real one there.
Task show_peer(Syscall& call, Address at) {
  if (call.process.traits.is_in_pid_namespace) co_return;
  const pid_t real = call.tracee.load<pid_t>(at).value_or(0);
  pid_t known = known_peer(call, real);
  if (known == 0) {
    known = real;
    co_await find_known_pid(call, known);
  }
  call.tracee.store(at, std::max(known, 0));
}

// The kernel accepts only the sender's real PID.
Task send_credentials(Syscall& call) {
  const auto own = static_cast<pid_t>(call.self.pid().number);
  std::vector<Part> parts = parts_to_send(call, SCM_CREDENTIALS);
  std::erase_if(parts, [own](const Part& part) { return number_at(part, 0) != own; });
  if (parts.empty()) co_return;
  for (const Part& part : parts) call.tracee.store(part.at, call.process.real_pid());
  co_await call.run();
  for (const Part& part : parts) call.tracee.store(part.at, own);
}

// The peer of a socket pair is the process that made it, which may have ended.
bool leads_to_stranger(const Syscall& call) {
  const RealFd socket = RealFd::borrow(call.process.real_pid(), call.int_arg(0));
  ucred peer{};
  socklen_t size = sizeof peer;
  if (getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) != 0 || peer.pid == 0) return false;
  return known_peer(call, peer.pid) == 0 && procfs::status(peer.pid).state != 'X';
}

Task trap_if_given_proxy(Syscall& call) {
  if (call.process.services().proxies.empty() && call.process.services().near_logs.empty()) co_return;
  bool has_failed = false;
  const std::vector<int> given = descriptors_carried(call);
  for (const int fd : given) co_await watch_if_proxy(call, fd, has_failed);
  if (has_failed) call.self.add_notice({"a program could not be made ready for a stream that it was passed"});
}

}  // namespace

Task peer_credentials(Syscall& call) {
  co_await call.run();
  const auto size = call.tracee.load<socklen_t>(call.arg(4));
  if (call.result() == 0 && size >= sizeof(pid_t)) co_await show_peer(call, call.arg(3));
}

Task receive_message(Syscall& call) {
  if (proxy_for(call, S_IFSOCK) != nullptr) co_return co_await use_socket(call);
  const std::size_t room = call.tracee.load<msghdr>(call.arg(1)).value_or(msghdr{}).msg_controllen;
  call.thread.progress.control_room = room;
  if (room == 0 && !is_batch(call)) co_return;
  co_await call.run();
  co_await show_senders(call, 0);
}

bool has_descriptors(const Tracee& tracee, Address header) {
  return !parts_of(tracee, header, SCM_RIGHTS).empty();
}

Task show_senders(Syscall& call, std::uint64_t earlier) {
  if (call.result() < 0) co_return;
  call.process.traits.hints.semaphore |= is_batch(call) || has_descriptors(call.tracee, call.arg(1));
  co_await trap_if_given_proxy(call);
  const std::vector<Part> parts = is_batch(call)
                                      ? parts_of(call, SCM_CREDENTIALS, earlier, earlier + call.result())
                                      : parts_of(call, SCM_CREDENTIALS, 0, 1);
  for (const Part& part : parts) {
    if (part.bytes.size() >= sizeof(pid_t)) co_await show_peer(call, part.at);
  }
}

// A proxy works only for a program whose reads and writes we trap. Any other would wait on it for ever.
Task send_message(Syscall& call) {
  if (proxy_for(call, S_IFSOCK) != nullptr) co_return co_await use_socket(call);
  Services& services = call.process.services();
  const std::vector<procfs::Inode> files = files_carried(call);
  if (files.empty() || !leads_to_stranger(call)) co_return co_await send_credentials(call);
  const auto is_proxy = [&](const procfs::Inode& file) { return services.proxies.find(file) != nullptr; };
  if (std::ranges::none_of(files, is_proxy)) {
    services.given_to_strangers.insert(files.begin(), files.end());
    co_return co_await send_credentials(call);
  }
  call.refuse(EOPNOTSUPP, "cannot pass a stream of the cluster to a process outside its job or its node");
}

}  // namespace vproc::native::calls

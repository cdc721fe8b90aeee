#include "obituary/watcher.h"

#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <list>
#include <map>

#include "base/wire.h"
#include "net/socket.h"
#include "os/impatience.h"
#include "os/lifeline.h"

namespace vproc::obituary {
namespace {

// A datagram may be lost. If all are, the lease runs out as for any silent node.
constexpr int sendings = 4;
constexpr Duration sending_interval = 30ms;
constexpr int patience_ms = 5000;

struct Ward {
  os::Fd lifeline;
  Will will;
  bool is_hushed = false;
};

struct Announcement {
  Will will;
  Instant next;
  int sendings_left = sendings;
};

void send_to_all(const Will& will) {
  for (const std::string& text : will.addresses) {
    const auto address = net::Address::parse(text);
    if (!address) continue;
    const os::Fd socket(::socket(address->data()->sa_family, SOCK_DGRAM | SOCK_NONBLOCK, 0));
    ::sendto(socket.get(), will.datagram.data(), will.datagram.size(), 0, address->data(), address->size());
  }
}

class Watcher {
 public:
  void run() {
    for (accept_callers(); !callers_.empty() || !wards_.empty() || !announcements_.empty();
         accept_callers()) {
      wait_and_serve();
      announce();
    }
  }

 private:
  void accept_callers() {
    for (;;) {
      os::Fd caller(::accept4(listener_fd, nullptr, nullptr, SOCK_NONBLOCK));
      if (!caller) return;
      if (net::peer_uid(caller.get()) == Uid{::geteuid()}) {
        callers_.push_back(std::move(caller));
      } else {
        const os::Impatience impatience;
        caller = {};
      }
    }
  }

  void wait_and_serve() {
    std::vector<pollfd> watched{{listener_fd, POLLIN, 0}};
    for (const auto& [pipe, ward] : wards_) watched.push_back({ward.lifeline.get(), 0, 0});
    for (const os::Fd& caller : callers_) watched.push_back({caller.get(), POLLIN, 0});
    ::poll(watched.data(), watched.size(), announcements_.empty() ? -1 : sending_interval / 1ms);

    auto result = watched.begin() + 1;
    for (auto ward = wards_.begin(); ward != wards_.end(); ++result) {
      const auto current = ward++;
      if (result->revents != 0) bury(std::move(wards_.extract(current).mapped()));
    }
    for (auto caller = callers_.begin(); caller != callers_.end(); ++result) {
      const auto current = caller++;
      if (result->revents != 0 && !serve(*current)) callers_.erase(current);
    }
  }

  void bury(Ward ward) {
    if (ward.is_hushed || !os::Lifeline::has_ended_in_order(ward.lifeline.get())) return;
    announcements_.push_back({std::move(ward.will), net::now()});
  }

  // False if that was all.
  bool serve(const os::Fd& caller) {
    os::Parcel parcel = os::receive_parcel(caller.get());
    auto request = decode<Request>(parcel.bytes);
    if (!request) return false;
    if (auto* will = std::get_if<Will>(&*request)) {
      if (!parcel.descriptors.empty()) take(std::move(*will), std::move(parcel.descriptors.front()));
      return true;
    }
    const std::vector<NodeId>& hushed = std::get<Hush>(*request).nodes;
    for (auto& [pipe, ward] : wards_) ward.is_hushed |= std::ranges::count(hushed, ward.will.node) != 0;
    return false;
  }

  // Each will is kept with the lifeline that it came with, so no daemon's death can announce another's.
  void take(Will will, os::Fd lifeline) {
    struct stat pipe {};
    if (::fstat(lifeline.get(), &pipe) != 0) return;
    Ward& ward = wards_[pipe.st_ino];
    ward.lifeline = std::move(lifeline);
    ward.will = std::move(will);
  }

  void announce() {
    for (Announcement& announcement : announcements_) {
      if (net::now() < announcement.next) continue;
      send_to_all(announcement.will);
      announcement.next = net::now() + sending_interval;
      --announcement.sendings_left;
    }
    announcements_.remove_if(
        [](const Announcement& announcement) { return announcement.sendings_left == 0; });
  }

  std::list<os::Fd> callers_;
  std::map<ino_t, Ward> wards_;  // By lifeline.
  std::list<Announcement> announcements_;
};

void await_input(int fd) {
  pollfd input{fd, POLLIN, 0};
  ::poll(&input, 1, patience_ms);
}

}  // namespace

void run_watcher() {
  if (::fork() != 0) ::_exit(0);  // It serves every daemon, and belongs to none.
  ::setsid();
  ::prctl(PR_SET_NAME, watcher_name.data());
  ::close_range(listener_fd + 1, ~0U, 0);
  for (const int standard : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) os::blank(standard);
  // Listening again makes this the process that callers see at the other end.
  if (::chdir("/") != 0 || ::listen(listener_fd, SOMAXCONN) != 0) ::_exit(1);
  Watcher().run();
  ::_exit(0);
}

void hush(const net::Credentials& credentials, std::vector<NodeId> nodes) {
  const os::Fd watcher = connect_to_watcher(credentials);
  if (watcher && os::send_parcel(watcher.get(), {encode(Request(Hush{std::move(nodes)}))}))
    await_input(watcher.get());
}

void await_watchers_end(const net::Credentials& credentials) {
  os::Fd watcher = connect_to_watcher(credentials);
  ucred peer{};
  socklen_t size = sizeof peer;
  if (!watcher || ::getsockopt(watcher.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) != 0) return;
  const os::Fd process(static_cast<int>(::syscall(SYS_pidfd_open, peer.pid, 0)));
  watcher = os::Fd();
  if (process) await_input(process.get());
}

}  // namespace vproc::obituary

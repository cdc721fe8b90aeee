#include <linux/kcmp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <cstring>
#include <deque>
#include <set>
#include <span>

#include "native/move/descriptors.h"
#include "native/move/shell_exec.h"
#include "native/process/process.h"
#include "native/process/sharers.h"
#include "streams/marks.h"

namespace vproc::native {
namespace {

using Source = decltype(DescriptorImage::Open::source);

// One open description of the process's.
struct Held {
  std::vector<int> numbers;
  procfs::Inode inode;
  std::string name;
  int flags = 0;
  std::int64_t offset = 0;
  bool is_locked = false, is_shared = false;
  bool has_record_lock = false;  // Which is the process's own. Any other lock is the description's.
  bool closes_on_exec = false;
  bool is_seen = false;  // Otherwise the look failed, and the rest means nothing.
  bool may_go_along = false;
  bool may_be_cut = false;
  bool is_in_the_way = false;  // Of a move without which a call would fail. Another such call brings it back.
  Stream stream;               // Whose home is here, and shares it.

  int fd() const { return numbers.front(); }
  bool is_pipe() const { return inode.type == S_IFIFO && !name.starts_with('/'); }
  // Otherwise only the very description is.
  bool is_shared_by_inode() const {
    return inode.type == S_IFIFO || (may_go_along && !EventFile::is_named(name));
  }
  bool is_deleted() const { return mounts::is_removed(name); }
  // A JVM keeps looking at these. On Linux too, one that is open goes on describing the cgroup that was left.
  bool is_reading_cgroup() const {
    return name.starts_with("/sys/fs/cgroup/") && (flags & (O_ACCMODE | O_PATH)) == O_RDONLY;
  }
  // Elsewhere it can only be read, written and sought in, which is all that is asked of a redirection.
  bool may_be_left_behind() const {
    const bool may_get_name = (flags & O_TMPFILE) == O_TMPFILE;
    return fd() <= STDERR_FILENO || (is_in_the_way && is_deleted()) || is_reading_cgroup() ||
           ((flags & O_ACCMODE) == O_WRONLY && !may_get_name);
  }
};

constexpr int most_looks = 8;
constexpr std::size_t most_glanced_at = 64;
// The kernel searches all the machine's sockets to describe one, and the agent waits meanwhile.
constexpr std::ptrdiff_t most_sockets = 512;

using Descriptions = std::vector<Held*>;  // Those of one inode, in kcmp's order.
enum class Search : std::uint8_t { found, absent, failed };
constexpr long is_less = 1;

// 0 if they are the same, and negative if one is closed.
long compare_descriptions(pid_t one, int one_fd, pid_t other, int other_fd) {
  return syscall(SYS_kcmp, one, other, KCMP_FILE, one_fd, other_fd);
}

// glibc looks at these for an instant, at times that no program can foresee. They describe no process.
bool is_reading_kernel_setting(const Held& held) {
  return (held.name.starts_with("/proc/sys/") || held.name.starts_with("/sys/devices/system/")) &&
         (held.flags & O_ACCMODE) == O_RDONLY && !held.is_shared;
}

// Anybody may open anything with O_PATH, so such a descriptor proves no right to what it names.
void refuse_path_only(const Held& held) {
  if ((held.flags & O_PATH) != 0)
    throw Refusal(fmt::format("descriptor {} was opened with O_PATH", held.fd()));
}

Held look_at(const Process& process, int fd) {
  const pid_t pid = process.real_pid();
  const std::string info = procfs::read(pid, fmt::format("fdinfo/{}", fd));
  const auto flags = static_cast<int>(procfs::field(info, "flags:", 8));
  const procfs::Inode inode = procfs::inode_behind(pid, fd).value_or(procfs::Inode{});
  const UnlistedLocks& unlisted = process.services().unlisted_locks;
  const bool has_record_lock =
      info.find(" POSIX ") != info.npos || info.find(" LEASE ") != info.npos || unlisted.has(inode, pid);
  return {.numbers = {fd},
          .inode = inode,
          .name = procfs::read_link(pid, fmt::format("fd/{}", fd)),
          .flags = flags & ~O_CLOEXEC,
          .offset = static_cast<std::int64_t>(procfs::field(info, "pos:")),
          .is_locked = has_record_lock || info.find("\nlock:") != info.npos ||
                       unlisted.has(inode, UnlistedLocks::open_file),
          .has_record_lock = has_record_lock,
          .closes_on_exec = (flags & O_CLOEXEC) != 0,
          .is_seen = !info.empty() && inode != procfs::Inode{}};
}

// Why a running program cannot take this along, whoever else has it. Empty if it may be able to.
std::string obstacle_in(const Held& held) {
  if (held.is_locked) return fmt::format("{} {}", holds_lock, held.name);
  if ((held.flags & O_ASYNC) != 0) return fmt::format("it gets SIGIO from descriptor {}", held.fd());
  const bool is_kernels = !held.name.starts_with('/') || held.name.starts_with("/proc/");
  switch (held.inode.type) {
    case S_IFIFO: return {};
    case S_IFREG:
      if (held.is_deleted() && !held.may_be_left_behind())
        return fmt::format("it holds the removed file {}", held.name);
      if (is_reading_kernel_setting(held) || held.is_reading_cgroup()) return {};
      if (!is_kernels && !held.name.starts_with("/sys/")) return {};
      break;
    case S_IFDIR:
      if (!is_kernels && !held.is_deleted()) return {};
      break;
    case S_IFSOCK: return fmt::format("it holds a socket (descriptor {})", held.fd());
    case S_IFCHR:
      return is_stateless_device(held.name) ? "" : fmt::format("it holds the device {}", held.name);
    default: break;
  }
  return fmt::format("it holds {} (descriptor {})", held.name, held.fd());
}

std::string joins_to_another(const Held& socket) {
  return fmt::format("it holds a socket (descriptor {}) that joins it to another process", socket.fd());
}

// Whether it is of a kind that the destination can make again, if no other process has it.
bool may_go_along(const Process& process, const Held& held) {
  const pid_t pid = process.real_pid();
  if (held.is_locked || (held.flags & (O_ASYNC | O_PATH)) != 0) return false;
  if (held.inode.type == S_IFSOCK) return held.may_be_cut || is_end_of_pair(RealFd::borrow(pid, held.fd()));
  return EventFile::is_named(held.name) ||
         is_nameless(pid, held.fd(), held.name, process.services().local_places());
}

std::optional<FileIdentity> identity_of(const Held& held, const Identifier& files) {
  if (held.inode.type == S_IFCHR || is_reading_kernel_setting(held)) return std::nullopt;
  if (held.inode.type == S_IFDIR && held.offset != 0 && !files.keeps_offset(held.fd()))
    throw Refusal(fmt::format("it is listing {}, and its place there cannot be found again", held.name));
  return files.behind(fmt::format("fd/{}", held.fd()));
}

// No process shows what is in a socket's queue.
bool has_descriptors_on_their_way(pid_t holder, int socket) {
  return procfs::field(procfs::read(holder, fmt::format("fdinfo/{}", socket)), "scm_fds:") != 0;
}

class Capture {
 public:
  Capture(const Process& process, bool has_just_executed)
      : process_(process),
        services_(process.services()),
        pid_(process.real_pid()),
        has_just_executed_(has_just_executed) {
    const auto numbers = procfs::all_numbers_in(pid_, "fd");
    if (!numbers) throw Refusal("its descriptors cannot be listed");
    for (const int fd : *numbers) list(fd);
  }

  DescriptorImage take(const std::set<int>& cuttable, const Identifier& files, const MachinesData& data,
                       const CloseWatchers::Inodes& watched, std::vector<Stream>& streams) {
    watched_ = watched;
    if (std::ranges::count_if(held_, [](const Held& held) { return held.inode.type == S_IFSOCK; }) >
        most_sockets)
      throw Refusal(fmt::format("it holds more than {} sockets", most_sockets));
    // A program that has only just been executed is started afresh, with none of a copy's making.
    for (Held& held : held_) {
      held.is_in_the_way = process_.must_go_home;
      held.may_be_cut = cuttable.contains(held.fd());
      held.may_go_along = !has_just_executed_ && may_go_along(process_, held);
    }
    find_homes();
    find_sharers();
    for (const Held& held : held_) {
      const bool is_copied = data.takes_along(held.name, held.inode.number) && !held.is_locked &&
                             (held.flags & (O_ACCMODE | O_PATH)) == O_RDONLY;
      DescriptorImage::Open open{is_copied ? opening_of_copy(held, "/memfd:" + held.name) : source_of(held),
                                 held.numbers};
      if (std::holds_alternative<FileAtPath>(open.source)) open.identity = identity_of(held, files);
      if (open.identity && held.inode.type == S_IFDIR) open.first_opening = first_opening_of(held);
      image_.opens.push_back(std::move(open));
    }
    streams = std::move(streams_);
    return std::move(image_);
  }

  // Of a process that is running. It changes nothing, and looks only at what a stop could disturb a wait on.
  std::string obstacle_in_sight() {
    const bool may_cut = !process_.self().cuttable().empty() || process_.cut_connections.were_cut();
    bool has_pair = false;
    for (Held& held : held_) {
      const bool is_socket = held.inode.type == S_IFSOCK;
      if ((!is_socket && held.inode.type != S_IFCHR) || services_.proxies.find(held.inode) != nullptr ||
          services_.lent_outputs.stream_behind(pid_, held.fd()) != nullptr)
        continue;
      if (is_socket && (process_.connecting_socket || may_cut)) continue;
      held.may_go_along = is_socket && may_go_along(process_, held);
      has_pair |= held.may_go_along;
      if (!held.may_go_along && !obstacle_in(held).empty()) return obstacle_in(held);
    }
    if (has_pair) find_sharers();
    const auto joined =
        std::ranges::find_if(held_, [](const Held& held) { return held.may_go_along && held.is_shared; });
    return joined != held_.end() ? joins_to_another(*joined) : "";
  }

  Descriptors adopt_all() {
    find_homes();
    Descriptors all;
    for (Held& held : held_) {
      const Stream stream = stream_for(held);
      for (const int fd : held.numbers) all.set(fd, stream);
    }
    return all;
  }

 private:
  Stream stream_for(Held& held) {
    refuse_path_only(held);
    if (const auto proxy = services_.proxies.find(held.inode)) return stream_of(*proxy, held);
    if (held.has_record_lock) throw Refusal(obstacle_in(held));  // It would end with the real process.
    if (Stream output = services_.lent_outputs.stream_behind(pid_, held.fd())) return output;
    if (Stream first = process_.first_openings.behind(pid_, held.fd())) return first;
    if (held.name == "/dev/null") return granted(services_.streams.null(held.flags & O_ACCMODE), held);
    if (services_.pid_files.find(held.inode) != nullptr)  // Only this agent knows it.
      return export_description(held,
                                {"", fmt::format("it has inherited a pidfd (descriptor {})", held.fd())});
    if (held.inode.type == S_IFIFO) return export_pipe(held);
    if (is_socket_for_pipe(held)) return export_description(held, {std::string(streams::paired_socket)});
    // A description that stays here keeps its locks and its offset, and its home serves the reads and writes
    // of a file, a folder or a socket. But a socket's proxy has one direction, which only a standard
    // descriptor's number tells.
    const bool is_served = held.inode.type == S_IFDIR ||
                           (held.inode.type == S_IFSOCK && held.fd() <= STDERR_FILENO) ||
                           (held.inode.type == S_IFREG && !held.name.starts_with("/memfd:"));
    return export_description(
        held, {is_stateless_device(held.name) ? held.name : "", is_served ? "" : obstacle_to_leaving(held)});
  }

  // For a move, and for the shell that takes a program's place.
  std::string obstacle_to_leaving(const Held& held) const {
    const bool can_stay_behind =
        (held.flags & O_ASYNC) == 0 && (is_inherited_lock(held) || is_socket_for_pipe(held));
    return can_stay_behind ? "" : obstacle_in(held);
  }

  void list(int fd) {
    const Held held = look_at(process_, fd);
    if (!held.is_seen) throw Refusal(fmt::format("its descriptor {} cannot be looked at", fd));
    if (held.closes_on_exec) image_.close_on_exec.push_back(fd);
    Descriptions& known = by_inode_[held.inode];
    const auto [place, outcome] = search(known, pid_, fd);
    if (outcome == Search::failed)
      throw Refusal(fmt::format("its descriptors cannot be compared: kcmp: {}", std::strerror(errno)));
    if (outcome == Search::found) {
      (*place)->numbers.push_back(fd);
    } else {
      known.insert(place, &held_.emplace_back(held));
    }
  }

  // kcmp orders descriptions, so a binary search finds the one that `other`'s descriptor has, or its place.
  std::pair<Descriptions::iterator, Search> search(Descriptions& known, pid_t other, int fd) const {
    auto low = known.begin(), high = known.end();
    while (low != high) {
      const auto middle = low + (high - low) / 2;
      const long order = compare_descriptions(pid_, (*middle)->fd(), other, fd);
      if (order <= 0) return {middle, order == 0 ? Search::found : Search::failed};
      if (order == is_less) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return {low, Search::absent};
  }

  // What the process shares with the job's streams.
  void find_homes() {
    if (is_settled()) return;
    for (const int home : services_.streams.homes()) {
      const auto inode = procfs::inode_behind(procfs::self, home);
      const auto known = inode ? by_inode_.find(*inode) : by_inode_.end();
      if (known == by_inode_.end()) continue;
      if (known->second.front()->is_pipe()) pipe_homes_[*inode].push_back(home);
      if (std::ranges::any_of(known->second, &Held::may_go_along)) compare(getpid(), home, inode);
      if (inode->type != S_IFREG && inode->type != S_IFDIR) continue;
      const auto [place, outcome] = search(known->second, getpid(), home);
      if (outcome == Search::found) (*place)->stream = services_.streams.find_file(home, (*place)->flags);
    }
  }

  bool may_be_private(const Held& held) const {
    const bool has_state = held.inode.type == S_IFIFO || held.inode.type == S_IFREG ||
                           held.inode.type == S_IFDIR || held.may_go_along;
    return has_state && !held.is_shared && services_.proxies.find(held.inode) == nullptr &&
           services_.lent_outputs.stream_behind(pid_, held.fd()) == nullptr;
  }

  // A description that the other closes while we compare may have been shared.
  void compare(pid_t other, int fd, const std::optional<procfs::Inode>& inode) {
    const auto known = inode ? by_inode_.find(*inode) : by_inode_.end();
    if (known == by_inode_.end() || shared_wholly_.contains(*inode)) return;
    const auto [place, outcome] = search(known->second, other, fd);
    if (std::ranges::any_of(known->second, &Held::is_shared_by_inode) || outcome == Search::failed) {
      shared_wholly_.insert(*inode);
      for (Held* held : known->second) held->is_shared = true;
    } else if (outcome == Search::found) {
      (*place)->is_shared = true;
    }
  }

  // The other is running, and may renumber a descriptor under our eyes. So we look until nothing changes, and
  // failing that suppose the worst.
  void compare_with(const Process& other) {
    std::map<int, std::optional<procfs::Inode>> before, now;
    for (int look = 0; look < most_looks; ++look, before = std::exchange(now, {})) {
      bool awaits_descriptors = false;
      const bool has_seen = look_at_descriptors(other, [&](pid_t tid, int fd) {
        const auto& inode = now[fd] = procfs::inode_behind(tid, fd);
        compare(tid, fd, inode);
        awaits_descriptors |= inode && inode->type == S_IFSOCK && has_descriptors_on_their_way(tid, fd);
      });
      if (!has_seen || awaits_descriptors) break;
      if (is_settled() || (look > 0 && now == before)) return;
    }
    for (Held& held : held_) held.is_shared = true;
  }

  // kcmp would wait for the other's execve, so here it shares every description of a file that it has open.
  // No other process can begin an execve while we are looking, since that call is trapped.
  void compare_with_executing(pid_t other) {
    const auto look = [other]() -> std::optional<std::set<procfs::Inode>> {
      const auto numbers = procfs::all_numbers_in(other, "fd");
      if (!numbers) return std::nullopt;
      std::set<procfs::Inode> open;
      for (const int fd : *numbers) {
        if (const auto inode = procfs::inode_behind(other, fd)) open.insert(*inode);
      }
      return open;
    };
    const auto inodes = services_.agent.prompt_calls().attempt(other, look).value_or(std::nullopt);
    for (Held& held : held_) held.is_shared |= !inodes || inodes->contains(held.inode);
  }

  bool is_settled() const {
    return std::ranges::none_of(held_, std::bind_front(&Capture::may_be_private, this));
  }

  // Only the job can share them, unless it has passed them on. A process that is forking holds all that its
  // unseen child does.
  void find_sharers() {
    for (Held& held : held_) held.is_shared |= services_.given_to_strangers.contains(held.inode);
    for (const auto& [self, other] : services_.processes) {
      if (is_settled()) break;
      if (other == &process_ || !other->is_running()) continue;
      if (other->may_be_executing() && other->threads().size() == 1) {
        compare_with_executing(other->real_pid());
      } else if (other->may_be_executing()) {  // Its other threads may still be renumbering descriptors.
        for (Held& held : held_) held.is_shared = true;
      } else {
        compare_with(*other);
      }
    }
    for (Held& held : held_) held.is_shared |= held.stream != nullptr || pipe_homes_.contains(held.inode);
  }

  Source source_of(const Held& held) {
    if (held.inode.type == S_IFIFO || held.inode.type == S_IFCHR) refuse_path_only(held);
    if ((held.flags & O_ASYNC) == 0) {
      if (const PidFile* file = services_.pid_files.find(held.inode))
        return DescriptorImage::PidOpening{*file, held.flags};
      const auto proxy = services_.proxies.find(held.inode);
      if (proxy != nullptr && !held.is_locked)
        return stream_end(stream_of(*proxy, held), held, (held.flags & shares_mode) == 0);
      if (Stream output =
              held.has_record_lock ? nullptr : services_.lent_outputs.stream_behind(pid_, held.fd()))
        return stream_end(std::move(output), held);
      if (held.fd() == process_.connecting_socket) return new_socket(held);
    }
    if (held.may_go_along) {
      if (auto source = taken_along(held)) return std::move(*source);
    }
    if (const std::string obstacle = obstacle_to_leaving(held); !obstacle.empty()) {
      if (held.name.starts_with("/proc") || held.name.starts_with("/sys/")) throw PassingRefusal(obstacle);
      throw Refusal(obstacle);
    }
    if (held.is_locked) return stream_end(export_description(held), held);
    switch (held.inode.type) {
      case S_IFSOCK: return export_socket(held);
      case S_IFIFO: return is_private_pipe(held) ? private_pipe(held) : shared_pipe(held);
      case S_IFREG: return must_stay_open(held) ? export_file(held) : reopened(held);
      case S_IFDIR: return reopened(held);
      default: return FileAtPath{held.name, held.flags};
    }
  }

  // That we have found no other holder proves nothing of the other side, which only the kernel knows.
  bool is_private_pipe(const Held& held) const {
    if (held.is_shared || !held.is_pipe()) return false;
    const Descriptions& ends = by_inode_.at(held.inode);
    const auto has_end_but = [&](int access) {
      return std::ranges::any_of(ends, [&](const Held* end) { return (end->flags & O_ACCMODE) != access; });
    };
    if (has_end_but(O_RDONLY) && has_end_but(O_WRONLY)) return true;
    const RealFd end = RealFd::borrow(pid_, ends.front()->fd());
    pollfd state{.fd = end.get()};
    return poll(&state, 1, 0) == 1 && (state.revents & (POLLHUP | POLLERR)) != 0;
  }

  // Appends from two machines overwrite each other, so they go on being made where the file was opened.
  bool is_shared_log(const Held& held) const {
    return (held.flags & O_APPEND) != 0 && (held.flags & O_ACCMODE) != O_RDONLY && services_.places &&
           !services_.places->is_local(held.name);
  }

  bool must_stay_open(const Held& held) const {
    const bool is_written = (held.flags & O_ACCMODE) != O_RDONLY;
    return held.is_shared || held.is_deleted() || held.is_reading_cgroup() || is_shared_log(held) ||
           (is_written && services_.close_watchers.may_watch(watched_, held.name, held.inode.number));
  }

  // Empty for a nameless file that another process has, which may still become a stream.
  std::optional<Source> taken_along(const Held& held) {
    if (held.inode.type == S_IFSOCK) return held.may_be_cut ? cut_socket(held) : socket_end(held);
    if (!EventFile::is_named(held.name)) return nameless_opening(held);
    if (held.is_shared)
      throw PassingRefusal(
          fmt::format("it shares {} (descriptor {}) with another process", held.name, held.fd()));
    return EventFile::of(pid_, held.fd(), held.name, held.flags, process_.traits.hints.semaphore);
  }

  Source cut_socket(const Held& held) const {
    if (held.is_shared)
      throw PassingRefusal(
          fmt::format("it shares its licence connection (descriptor {}) with another process", held.fd()));
    return CutConnections::describe(RealFd::borrow(pid_, held.fd()), held.flags);
  }

  Source socket_end(const Held& held) {
    if (const auto known = taken_.find(held.inode); known != taken_.end())
      return DescriptorImage::SocketEnd{known->second, true, held.flags};
    const RealFd socket = RealFd::borrow(pid_, held.fd());
    const std::uint64_t peer = inode_of_peer(socket);
    const auto peers = by_inode_.find({held.inode.device, peer, S_IFSOCK});
    const Held* other = peers == by_inode_.end() ? nullptr : peers->second.front();
    if (held.is_shared || (peer != 0 && (other == nullptr || other->is_shared || !other->may_go_along)))
      throw Refusal(joins_to_another(held));
    const auto index = static_cast<std::uint32_t>(image_.socket_pairs.size());
    if (other != nullptr) taken_[other->inode] = index;
    image_.socket_pairs.push_back(
        read_socket_pair(socket, other != nullptr ? RealFd::borrow(pid_, other->fd()) : RealFd()));
    return DescriptorImage::SocketEnd{index, false, held.flags};
  }

  std::optional<Source> nameless_opening(const Held& held) {
    if (!taken_.contains(held.inode) &&
        (held.is_shared || is_mapped_elsewhere(process_, held.inode.number, held.name)))
      return std::nullopt;
    return opening_of_copy(held, held.name);
  }

  Source opening_of_copy(const Held& held, const std::string& name) {
    if (taken_.try_emplace(held.inode, image_.nameless.size()).second)
      image_.nameless.push_back({.name = name, .inode = held.inode.number});
    return DescriptorImage::NamelessOpening{taken_[held.inode], held.flags, held.offset};
  }

  // A new program has been left the descriptor by which its script holds a lock. The description stays here,
  // open and locked for as long as anybody has it. The file must have nothing that the program could map.
  bool is_inherited_lock(const Held& held) const {
    return has_just_executed_ && held.is_locked && !held.has_record_lock && held.is_shared &&
           held.inode.type == S_IFREG && ((held.flags & O_ACCMODE) == O_WRONLY || size_of(held) == 0);
  }

  // Some parents, Node.js for one, give a program socket pairs where others would give it pipes. One that is
  // both its input and its output is meant as a socket.
  bool is_socket_for_pipe(const Held& held) const {
    if (!has_just_executed_ || held.inode.type != S_IFSOCK || held.numbers.back() > STDERR_FILENO ||
        (held.fd() == STDIN_FILENO && held.numbers.size() > 1))
      return false;
    const RealFd socket = RealFd::borrow(pid_, held.fd());
    return type_if_unnamed(socket) == SOCK_STREAM && peer_of(socket) == Peer::unnamed;
  }

  Source export_socket(Held held) {
    held.flags = (held.flags & ~O_ACCMODE) | (held.fd() == STDIN_FILENO ? O_RDONLY : O_WRONLY);
    return stream_end(export_description(held, {std::string(streams::paired_socket)}), held);
  }

  Source new_socket(const Held& held) const {
    const RealFd socket = RealFd::borrow(pid_, held.fd());
    DescriptorImage::NewSocket image{type_if_unnamed(socket), held.flags, options_of(socket)};
    if (image.type == 0 || peer_of(socket) != Peer::none) throw Refusal(obstacle_in(held));
    return image;
  }

  std::uint64_t size_of(const Held& held) const {
    struct statx found {};
    statx(AT_FDCWD, link_to(held).c_str(), AT_STATX_DONT_SYNC, STATX_SIZE, &found);
    return found.stx_size;
  }

  std::optional<std::uint32_t> first_opening_of(const Held& folder) {
    Stream first = process_.first_openings.behind(pid_, folder.fd());
    if (first == nullptr && folder.is_shared && (folder.flags & O_PATH) == 0)
      first = export_description(folder);
    if (first == nullptr) return std::nullopt;
    streams_.push_back(std::move(first));
    return streams_.size() - 1;
  }

  static Source reopened(const Held& held) { return FileAtPath{held.name, held.flags, held.offset}; }

  Source export_file(const Held& held) {
    if (!held.may_be_left_behind()) {
      if (is_shared_log(held)) throw Refusal(fmt::format("it both reads and appends to {}", held.name));
      if (!held.is_shared)
        throw Refusal(fmt::format("another process may be waiting for it to close {}", held.name));
      throw PassingRefusal(fmt::format("it shares its offset in {} with another process", held.name));
    }
    return stream_end(export_description(held), held);
  }

  Stream export_description(const Held& held, const Provenance& provenance = {}) {
    Stream stream =
        held.stream != nullptr ? held.stream : adopt(RealFd::borrow(pid_, held.fd()), held, provenance);
    if (held.is_locked) {
      services_.streams.note_lock(stream);
      services_.lent_locks.try_emplace(held.inode);
    }
    return stream;
  }

  Source shared_pipe(const Held& held) {
    const auto is_another = [&](int home) {
      return ((fcntl(home, F_GETFL) ^ held.flags) & O_ACCMODE) == 0 &&
             compare_descriptions(getpid(), home, pid_, held.fd()) > 0;
    };
    const bool is_own_opening = held.is_pipe() && std::ranges::any_of(pipe_homes_[held.inode], is_another);
    return stream_end(export_pipe(held), held, is_own_opening);
  }

  // The real pipe stays the pipe, and goes on serving those who stay. Its home shares their description, but
  // may need to open another.
  Stream export_pipe(const Held& held) {
    if ((held.flags & O_DIRECT) != 0 || process_.traits.hints.packets)
      throw Refusal(fmt::format("descriptor {} may be a pipe of packets (O_DIRECT)", held.fd()));
    const int access = held.flags & O_ACCMODE;
    RealFd own = reopen_pipe(held, access) ? RealFd::borrow(pid_, held.fd()) : RealFd();
    if (!held.is_pipe()) return adopt(std::move(own), held);
    if (access == O_RDWR) throw Refusal(fmt::format("descriptor {} is both ends of a pipe", held.fd()));
    const int end = own.get();
    std::vector<int>& same_pipe = pipe_homes_[held.inode];
    const Direction side = access == O_RDONLY ? Direction::in : Direction::out;
    Stream stream = services_.streams.adopt_pipe(taken_over(std::move(own), held), side, same_pipe);
    same_pipe.push_back(end);
    return granted(std::move(stream), held);
  }

  Stream adopt(RealFd fd, const Held& held, const Provenance& provenance = {}) {
    return granted(services_.streams.adopt(taken_over(std::move(fd), held), held.inode.type,
                                           held.flags & (O_ACCMODE | O_APPEND), provenance),
                   held);
  }

  static Stream stream_of(const Proxy& proxy, const Held& held) {
    if (!proxy.undelivered->empty())
      throw PassingRefusal(
          fmt::format("a call on descriptor {} has failed, and left input on this node", held.fd()));
    return proxy.stream();
  }

  static RealFd taken_over(RealFd fd, const Held& held) {
    if (!fd) throw Refusal(fmt::format("cannot take over {}: {}", held.name, std::strerror(errno)));
    return fd;
  }

  static Stream granted(Stream stream, const Held& held) {
    if (stream == nullptr) throw Refusal(fmt::format("the daemon will not take over {}", held.name));
    return stream;
  }

  // kcmp would wait for another's execve.
  bool is_description_shared(const Held& held) const {
    return std::ranges::any_of(services_.processes, [&](const auto& entry) {
      const Process& other = *entry.second;
      if (&other == &process_ || !other.is_running()) return false;
      bool shares = false;
      const bool has_seen = look_at_descriptors(other, [&](pid_t tid, int fd) {
        shares |= procfs::inode_behind(tid, fd) == held.inode &&
                  (other.may_be_executing() || compare_descriptions(pid_, held.fd(), tid, fd) <= 0);
      });
      return shares || !has_seen;
    });
  }

  Source stream_end(Stream stream, const Held& held, bool is_own_opening = false) {
    const std::uint32_t type = RemoteStreams::type_of(stream);
    // No home keeps such an opening's O_NONBLOCK, so all its holders must be on one node.
    if (is_own_opening && type != S_IFREG && type != S_IFDIR && is_description_shared(held))
      throw PassingRefusal(fmt::format(
          "it shares descriptor {}, a new opening of a pipe or terminal, with another process", held.fd()));
    streams_.push_back(std::move(stream));
    return DescriptorImage::StreamEnd{static_cast<std::uint32_t>(streams_.size() - 1), held.flags,
                                      is_own_opening};
  }

  Source private_pipe(const Held& held) {
    const auto [entry, is_new] = taken_.try_emplace(held.inode, image_.pipes.size());
    if (is_new) image_.pipes.push_back(peek_pipe(held));
    return DescriptorImage::PipeEnd{entry->second, held.flags};
  }

  // tee copies the contents and leaves them, should the move be given up.
  DescriptorImage::PrivatePipe peek_pipe(const Held& held) const {
    const RealFd pipe = reopen_pipe(held, O_RDONLY);
    const auto [reader, writer] = RealFd::pipe();
    int size = 0;
    const int capacity = fcntl(pipe.get(), F_GETPIPE_SZ);
    bool copied = ioctl(pipe.get(), FIONREAD, &size) == 0 && writer;
    std::string contents(size, '\0');
    if (copied && size > 0) {
      fcntl(writer.get(), F_SETPIPE_SZ, capacity);
      copied = tee(pipe.get(), writer.get(), size, SPLICE_F_NONBLOCK) == size &&
               read(reader.get(), contents.data(), size) == size;
    }
    if (!copied) throw Refusal(fmt::format("cannot copy the contents of {}", held.name));
    return {std::move(contents), capacity};
  }

  RealFd reopen_pipe(const Held& held, int access) const {
    const auto reopen = [pid = pid_, fd = held.fd(), access, user = process_.self().job().uid] {
      RealFd pipe = RealFd::reopen_pipe_of(pid, fd, access, static_cast<uid_t>(user));
      return std::pair(std::move(pipe), errno);
    };
    auto opened = services_.agent.prompt_calls().attempt(held.inode.number, reopen);
    if (!opened)
      throw Refusal(fmt::format("it shares {} with a process that waits for a file server", held.name));
    errno = opened->second;
    return std::move(opened->first);
  }

  std::string link_to(const Held& held) const { return procfs::path(pid_, fmt::format("fd/{}", held.fd())); }

  const Process& process_;
  Services& services_;
  pid_t pid_;
  bool has_just_executed_;
  CloseWatchers::Inodes watched_;
  std::vector<Stream> streams_;
  std::deque<Held> held_;
  std::map<procfs::Inode, Descriptions> by_inode_;
  std::set<procfs::Inode> shared_wholly_;
  std::map<procfs::Inode, std::vector<int>> pipe_homes_;  // Our descriptors for each pipe that is a stream.
  std::map<procfs::Inode, std::uint32_t> taken_;  // Its place among the image's pipes, pairs or files.
  DescriptorImage image_;
};

}  // namespace

DescriptorImage capture_descriptors(const Process& process, bool has_just_executed, const Identifier& files,
                                    const MachinesData& data, const CloseWatchers::Inodes& watched,
                                    std::vector<Stream>& streams) {
  // This may wait for a name server, during which the job's other processes run on. So it comes first.
  const std::set<int> cuttable =
      process.cut_connections.find(process.real_pid(), process.self().cuttable(), process.self().strand());
  return Capture(process, has_just_executed).take(cuttable, files, data, watched, streams);
}

std::string obstacle_among_descriptors(const Process& process) {
  const pid_t pid = process.real_pid();
  const std::vector<int> numbers = procfs::numbers_in(pid, "fd");
  for (const int fd : std::span(numbers).first(std::min(numbers.size(), most_glanced_at))) {
    const auto inode = procfs::inode_behind(pid, fd);
    if (!inode || inode->type == S_IFIFO || process.services().proxies.find(*inode) != nullptr) continue;
    const Held held = look_at(process, fd);
    if (held.inode != *inode || held.name.empty()) continue;  // It has been closed meanwhile.
    std::string obstacle = obstacle_in(held);
    if (!obstacle.empty() && !may_go_along(process, held)) return obstacle;
  }
  return {};
}

std::string obstacle_before_stop(const Process& process) {
  try {
    return Capture(process, /*has_just_executed=*/false).obstacle_in_sight();
  } catch (const Refusal&) {  // It has changed its descriptors under our eyes.
    return {};
  }
}

Descriptors adopt_descriptors(const Process& process) {
  return Capture(process, /*has_just_executed=*/true).adopt_all();
}

}  // namespace vproc::native

#include "procview/server.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cstring>

#include "agent/orders.h"
#include "procview/real_proc.h"

namespace vproc::procview {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration review_period = 100ms;
constexpr Duration walk_time = 50ms;           // At most, for one path.
constexpr Duration scan_time = 1s;             // At most, for one process of a listing.
constexpr int most_retries = 100;              // For a process that keeps leaving as it is looked at.
constexpr std::uint64_t forever = 1ULL << 31;  // In seconds.

template <class T>
T take(std::string_view& bytes) {
  T value{};
  const std::size_t size = std::min(sizeof value, bytes.size());
  std::memcpy(&value, bytes.data(), size);
  bytes.remove_prefix(size);
  return value;
}

template <class T>
std::string_view bytes_of(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

fuse_attr attributes_of(std::uint64_t inode, const Item& item) {
  const auto now = static_cast<std::uint64_t>(time(nullptr));
  return {.ino = inode,
          .atime = now,
          .mtime = now,
          .ctime = now,
          .mode = item.mode,
          .nlink = 1,
          .uid = static_cast<std::uint32_t>(item.owner),
          .gid = item.owner == root_uid ? 0 : getgid(),
          .blksize = 1024};
}

std::string folder_entries(const Item& folder, const fuse_read_in& read) {
  std::string bytes;
  for (std::uint64_t i = read.offset; i < folder.names.size(); ++i) {
    const auto& [name, type] = folder.names[i];
    const std::size_t size = FUSE_DIRENT_ALIGN(FUSE_NAME_OFFSET + name.size());
    if (bytes.size() + size > read.size) break;
    constexpr std::uint64_t unknown_inode = 0xffffffff;
    const fuse_dirent entry{unknown_inode, i + 1, static_cast<std::uint32_t>(name.size()), type >> 12};
    const std::size_t end = bytes.size() + size;
    bytes.append(reinterpret_cast<const char*>(&entry), FUSE_NAME_OFFSET).append(name).resize(end);
  }
  return bytes;
}

// A folder is listed when it is first read, as "fd" must show the descriptor that reads it. But /proc itself
// is listed when it is opened, since ps takes a failed read for the end of the list.
Depth depth_of(std::uint32_t opcode, const Path& path) {
  const bool is_shallow = opcode == FUSE_LOOKUP || (opcode == FUSE_OPENDIR && !path.empty());
  return is_shallow ? Depth::attributes : Depth::contents;
}

// A listing has only the start of a long command line.
bool is_enough(const Path& path, const Entry& recalled) {
  return path.back() != "cmdline" || !recalled.portrait || !recalled.portrait->is_cmdline_cut;
}

}  // namespace

Server::Server(os::Fd device, os::Fd doorbell, Mail& mail, const Directory& directory)
    : device_(std::move(device)),
      doorbell_(std::move(doorbell)),
      mail_(mail),
      directory_(directory),
      last_id_(agent::real_proc_inode) {
  const Path real{std::string(agent::real_proc_name)};
  for (const auto& [id, path] :
       {std::pair<std::uint64_t, Path>(FUSE_ROOT_ID, {}), {agent::real_proc_inode, real}}) {
    inodes_[id] = {path, attributes_of(id, {S_IFDIR | 0555}), 1};
    inode_at_[path] = id;
  }
}

void Server::run() {
  Instant next_review;
  for (;;) {
    std::array<pollfd, 2> watched{{{device_.get(), POLLIN, 0}, {doorbell_.get(), POLLIN, 0}}};
    poll(watched.data(), watched.size(), waiting_.empty() && walks_.empty() ? -1 : review_period / 1ms);
    if (watched[0].revents != 0 && !take_request()) return;
    if (watched[1].revents != 0) take_answers();
    send_asks();
    if (Clock::now() < next_review) continue;
    next_review = Clock::now() + review_period;
    review();
  }
}

bool Server::take_request() {
  std::array<char, FUSE_MIN_READ_BUFFER> buffer{};
  const ssize_t size = ::read(device_.get(), buffer.data(), buffer.size());
  if (size < 0) return errno == EAGAIN || errno == EINTR || errno == ENOENT;
  std::string_view body(buffer.data(), size);
  Request request{take<fuse_in_header>(body)};
  const fuse_in_header header = request.header;
  const auto thread = static_cast<std::int32_t>(header.pid);
  request.caller = {thread, Uid{header.uid}, directory_.with_thread(thread), directory_.jobs_boot_time};
  const auto inode = inodes_.find(header.nodeid);
  if (inode != inodes_.end()) request.path = inode->second.path;
  const fuse_attr attributes = inode == inodes_.end() ? fuse_attr{} : inode->second.attributes;

  switch (header.opcode) {
    case FUSE_INTERRUPT: break;  // A signal that is not fatal waits, as it does for a file on a disk.
    case FUSE_FORGET: forget(header.nodeid, take<fuse_forget_in>(body).nlookup); break;
    case FUSE_BATCH_FORGET:
      for (auto left = take<fuse_batch_forget_in>(body).count; left > 0; --left) {
        const auto one = take<fuse_forget_one>(body);
        forget(one.nodeid, one.nlookup);
      }
      break;
    case FUSE_GETATTR:
      reply(header, 0, bytes_of(fuse_attr_out{.attr_valid = forever, .attr = attributes}));
      break;
    case FUSE_STATFS:
      reply(header, 0, bytes_of(fuse_statfs_out{{.bsize = 4096, .namelen = NAME_MAX}}));
      break;
    case FUSE_ACCESS:
      reply(header, (take<fuse_access_in>(body).mask & ~(attributes.mode >> 6) & 7) == 0 ? 0 : EACCES);
      break;
    case FUSE_LOOKUP:
      request.path.emplace_back(body.substr(0, body.find('\0')));
      look(std::move(request));
      break;
    case FUSE_OPEN:
      if ((take<fuse_open_in>(body).flags & O_ACCMODE) == O_RDONLY) {
        look(std::move(request));
      } else {
        reply(header, EACCES);
      }
      break;
    case FUSE_OPENDIR:
    case FUSE_READLINK: look(std::move(request)); break;
    case FUSE_READ:
    case FUSE_READDIR:
      request.read = take<fuse_read_in>(body);
      request.caller.has_it_open = true;
      read(std::move(request));
      break;
    case FUSE_RELEASE:
    case FUSE_RELEASEDIR:
      release(take<fuse_release_in>(body).fh);
      reply(header, 0);
      break;
    case FUSE_CREATE:
    case FUSE_MKDIR:
    case FUSE_MKNOD: reply(header, ENOENT); break;
    case FUSE_IOCTL: reply(header, ENOTTY); break;
    default: reply(header, ENOSYS);
  }
  return true;
}

void Server::forget(std::uint64_t inode, std::uint64_t lookups) {
  const auto found = inodes_.find(inode);
  if (found == inodes_.end()) return;
  found->second.lookups -= std::min(lookups, found->second.lookups);
  if (found->second.lookups > 0) return;
  const auto current = inode_at_.find(found->second.path);
  if (current != inode_at_.end() && current->second == inode) inode_at_.erase(current);
  inodes_.erase(found);
}

void Server::release(std::uint64_t handle) {
  handles_.erase(handle);
  std::erase_if(scans_, [handle](const auto& scan) { return scan.second.handle == handle; });
}

// A monitor keeps a file open, and reads it again from the start.
void Server::read(Request request) {
  Handle& handle = handles_[request.read.fh];
  if (!handle.item || (handle.has_been_read && request.read.offset == 0)) return look(std::move(request));
  answer_read(request, handle);
}

void Server::look(Request request) {
  const auto needed = needs_of(request.path, depth_of(request.header.opcode, request.path), request.caller);
  if (!needed) return answer(request, std::make_shared<const Entries>());
  request.needed = *needed;
  const Known known = recall(request);
  if (known != nullptr && is_enough(request.path, known->at(request.needed))) return answer(request, known);
  ask(std::move(request));
}

void Server::ask(Request request) {
  if (request.caller.thread == getpid()) {  // The agent's loop, which would have to bring its own answer.
    reply(request.header, EDEADLK);
    return;
  }
  ++last_id_;
  unsent_.push_back({.id = last_id_, .pid = request.needed, .link = request.link});
  waiting_[last_id_] = std::move(request);
}

Server::Known Server::recall(const Request& request) {
  const Instant now = Clock::now();
  if (const auto scan = scans_.find(request.caller.thread);
      scan != scans_.end() && scan->second.listing->contains(request.needed)) {
    const Instant first_used = scan->second.first_used.try_emplace(request.needed, now).first->second;
    if (now < first_used + scan_time) return scan->second.listing;
  }
  const bool begins_walk = request.header.opcode == FUSE_LOOKUP && request.path.size() == 1;
  const auto walk = walks_.find(request.caller.thread);
  if (begins_walk || walk == walks_.end() || now >= walk->second.ends_at) return nullptr;
  return walk->second.known->contains(request.needed) ? walk->second.known : nullptr;
}

void Server::send_asks() {
  if (unsent_.empty() || outstanding_ == Ask::most_outstanding) return;
  for (; !unsent_.empty() && outstanding_ < Ask::most_outstanding; unsent_.pop_front()) {
    if (!waiting_.contains(unsent_.front().id)) continue;
    mail_.asks.put(unsent_.front());
    ++outstanding_;
  }
  send(doorbell_.get(), "", 1, MSG_DONTWAIT | MSG_NOSIGNAL);
}

void Server::take_answers() {
  std::array<char, 256> rings{};
  recv(doorbell_.get(), rings.data(), rings.size(), MSG_DONTWAIT);
  for (const HeldLink& link : mail_.released_links.take_all()) reply({.unique = link.request}, 0, link.text);
  for (Told& told : mail_.answers.take_all()) {
    if (told.is_last) --outstanding_;
    const auto waiting = waiting_.find(told.id);
    if (waiting == waiting_.end()) continue;
    for (Entry& entry : told.entries) waiting->second.told.emplace(entry.row.pid.number, std::move(entry));
    if (!told.is_last) continue;
    Request request = std::move(waiting_.extract(waiting).mapped());
    // Many programs take any error in /proc for the absence of a process. So they wait on, until they are
    // killed.
    if (told.has_failed && request.caller.program) {
      request.told.clear();
      ask(std::move(request));
      continue;
    }
    if (told.has_failed) {
      reply(request.header, node_unreachable);
      continue;
    }
    const Known known = std::make_shared<const Entries>(std::move(request.told));
    walks_[request.caller.thread] = {known, Clock::now() + walk_time};
    answer(request, known);
  }
}

// Not even SIGKILL ends a thread whose request we have taken.
void Server::review() {
  std::erase_if(walks_, [](const auto& walk) { return Clock::now() >= walk.second.ends_at; });
  std::vector<std::uint64_t> killed;
  for (const auto& [id, request] : waiting_) {
    if (is_killed(request.caller.thread)) killed.push_back(id);
  }
  for (const std::uint64_t id : killed) reply(waiting_.extract(id).mapped().header, EINTR);
}

void Server::answer(const Request& request, const Known& known) {
  const std::uint32_t opcode = request.header.opcode;
  const Depth depth = depth_of(opcode, request.path);
  OrErrno<Item> item = find(request.path, depth, request.caller, *known);
  if (depth == Depth::contents) walks_.erase(request.caller.thread);
  const bool lacks_path = item && item->names_proxy;
  const bool is_out_of_date = !item && item.error() == EAGAIN && request.needed != 0;
  if ((lacks_path || is_out_of_date) && request.retries < most_retries) {
    Request again = request;
    if (lacks_path) {
      again.needed = std::stoul(request.path.front());
      again.link = item->text;
    }
    ++again.retries;
    again.told.clear();
    ask(std::move(again));
  } else if (lacks_path) {
    reply(request.header, EAGAIN);
  } else if (!item && item.error() == hidden_descriptors) {
    // A search of all processes passes over those that refuse it. Whoever asks about one is told by the
    // error.
    if (scans_.contains(request.caller.thread)) mail_.has_hidden_descriptors = true;
    send(doorbell_.get(), "", 1, MSG_DONTWAIT | MSG_NOSIGNAL);
    reply(request.header, EACCES);
  } else if (!item) {
    reply(request.header, opcode == FUSE_READ && item.error() == ENOENT ? ESRCH : item.error());
  } else if (opcode == FUSE_LOOKUP) {
    answer_lookup(request, *item);
  } else if (opcode == FUSE_READLINK && item->may_lead_to_stream) {
    mail_.held_links.put({request.caller.thread, request.header.unique, std::move(item->text)});
    send(doorbell_.get(), "", 1, MSG_DONTWAIT | MSG_NOSIGNAL);
  } else if (opcode == FUSE_READLINK) {
    reply(request.header, S_ISLNK(item->mode) ? 0 : ESTALE, item->text);
  } else if (opcode == FUSE_OPEN || opcode == FUSE_OPENDIR) {
    answer_open(request, std::move(*item), known);
  } else {
    Handle& handle = handles_[request.read.fh];
    handle = {std::move(*item), known};
    answer_read(request, handle);
  }
}

// One path may be a link for one caller and a file for the next, and an inode cannot change its type.
void Server::answer_lookup(const Request& request, const Item& item) {
  std::uint64_t& id = inode_at_[request.path];
  if (id == 0 || (inodes_.at(id).attributes.mode & S_IFMT) != (item.mode & S_IFMT)) id = ++last_id_;
  Inode& inode = inodes_[id];
  inode = {request.path, attributes_of(id, item), inode.lookups + 1};
  const fuse_entry_out entry{.nodeid = id,
                             .entry_valid = is_constant(request.path) ? forever : 0,
                             .attr_valid = forever,
                             .attr = inode.attributes};
  if (!reply(request.header, 0, bytes_of(entry))) forget(id, 1);
}

void Server::answer_open(const Request& request, Item item, const Known& known) {
  const std::uint64_t id = ++last_id_;
  const bool is_file = request.header.opcode == FUSE_OPEN;
  if (is_file && !S_ISREG(item.mode)) {
    reply(request.header, ESTALE);  // The kernel looks the path up again.
    return;
  }
  Handle& handle = handles_[id];
  if (is_file || request.path.empty()) handle = {std::move(item), known};
  const fuse_open_out opened{.fh = id, .open_flags = is_file ? FOPEN_DIRECT_IO | FOPEN_NOFLUSH : 0U};
  if (!reply(request.header, 0, bytes_of(opened))) release(id);
}

void Server::answer_read(const Request& request, Handle& handle) {
  const fuse_read_in& read = request.read;
  handle.has_been_read = true;
  if (request.header.opcode == FUSE_READ) {
    const std::string_view text = handle.item->text;
    reply(request.header, 0, text.substr(std::min<std::size_t>(read.offset, text.size()), read.size));
    return;
  }
  const std::string entries = folder_entries(*handle.item, read);
  if (request.path.empty() && read.offset == 0) scans_[request.caller.thread] = {read.fh, handle.listing};
  if (request.path.empty() && entries.empty()) scans_.erase(request.caller.thread);
  reply(request.header, 0, entries);
}

// False if the caller has gone.
bool Server::reply(const fuse_in_header& request, int error, std::string_view bytes) const {
  if (error != 0) bytes = {};
  fuse_out_header header{static_cast<std::uint32_t>(sizeof header + bytes.size()), -error, request.unique};
  const std::array<iovec, 2> pieces{
      {{&header, sizeof header}, {const_cast<char*>(bytes.data()), bytes.size()}}};
  return writev(device_.get(), pieces.data(), pieces.size()) >= 0;
}

}  // namespace vproc::procview

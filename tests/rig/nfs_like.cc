// nfs-like [-o OPTION,...] FOLDER: mounts over FOLDER one machine's view of it, which behaves as an NFS 4
// client does.
//
// - Present and missing names, and attributes, are trusted for a minute. A folder's names are looked up again
// once its
//   attributes have been fetched, as by statx(AT_STATX_FORCE_SYNC), by opening it, or by changing it.
// - Opening or locking a file fetches its attributes and forgets its data.
// - What is written stays on this machine until the file is closed, synced, locked or unlocked.
// - Locks on files are at the server, where flock is a record lock on the whole file. Locks on folders are
// local.
// - A file that is removed while it is open here is renamed to .nfs*. One that another machine has removed is
// stale,
//   unless it is open here.
// - Sockets and FIFOs join only the processes of one mount.
// - SIGSTOP stalls the mount, as when the server of a hard mount is away.
//
// It takes NFS's options actimeo=SECONDS, lookupcache=none, noac and local_lock=all|posix, and these:
//   server=DIR    shows DIR, and not what lies under the mount
//   address=IP    changes nothing at the server until UDP port 2049 there has echoed a datagram, so that a
//   cut
//                 or a firewall holds its writes up. A forced unmount then discards them, and it mounts again
//   coarse_times  gives times in whole seconds
//   uncounted     knows that another machine has changed a folder only by its ctime's seconds
//   own_locks     takes locks, and keeps them to this mount
//   own_numbers   numbers the inodes itself
//   prompt_locks  refuses a lock at once, for programs that hold no flock and no lock of an open file
//   staged        runs /tmp/at-flush during the next flush, and fails the next lookup if there is a /tmp/deny
// Its type is fuse.nfs4, or with local locks fuse.nfs. It prints "mounted" when it is ready.
#define FUSE_USE_VERSION 312
#include <arpa/inet.h>
#include <dirent.h>
#include <fcntl.h>
#include <fuse_lowlevel.h>
#include <linux/securebits.h>
#include <poll.h>
#include <sys/file.h>
#include <sys/fsuid.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <chrono>
#include <condition_variable>
#include <cstddef>
#include <cstdio>
#include <cstring>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <thread>
#include <vector>

namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
using Guard = std::unique_lock<std::mutex>;

constexpr std::size_t most_unflushed_bytes = 32 << 20;  // Of one file.
constexpr auto release_delay = 100ms;  // FUSE tells of a file's last close only after that call has returned.

struct Options {
  const char* server = nullptr;
  const char* address = nullptr;
  int trusted_seconds = 60;
  int no_names = 0;
  int no_cache = 0;
  int local_flocks = 0;
  int local_record_locks = 0;
  int coarse_times = 0;
  int uncounted = 0;
  int own_locks = 0;
  int own_numbers = 0;
  int prompt_locks = 0;
  int staged = 0;
} options;

struct Refusal {
  int error;
};

template <class Number>
Number must(Number result) {
  if (result < 0) throw Refusal{errno};
  return result;
}

struct Descriptor {
  explicit Descriptor(int opened) : fd(must(opened)) {}
  Descriptor(const Descriptor&) = delete;
  ~Descriptor() { close(fd); }
  operator int() const { return fd; }
  std::string path() const { return "/proc/self/fd/" + std::to_string(fd); }
  const int fd;
};

struct stat status_of(int fd) {
  struct stat status {};
  must(fstat(fd, &status));
  return status;
}

fuse_session* session = nullptr;
char** command_line = nullptr;
const char* mount_point = nullptr;

// The kernel ends a FUSE connection where NFS would only fail its requests. All that we have cached goes.
[[noreturn]] void mount_again() {
  static std::mutex once;
  once.lock();
  umount2(mount_point, MNT_DETACH);
  close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC);
  execv("/proc/self/exe", command_line);
  _exit(1);
}

// As on a hard mount, it waits for as long as that takes. Only an answer to a new datagram counts.
void reach_server() {
  constexpr int resend_ms = 50;
  if (options.address == nullptr) return;
  const sockaddr_in server{AF_INET, htons(2049), {inet_addr(options.address)}, {}};
  for (;;) {
    const Descriptor line(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
    sendto(line, "?", 1, 0, reinterpret_cast<const sockaddr*>(&server), sizeof server);
    pollfd events[] = {{line, POLLIN, 0}, {fuse_session_fd(session), 0, 0}};
    poll(events, std::size(events), resend_ms);
    if (events[1].revents != 0) mount_again();
    if (events[0].revents == POLLIN) return;
  }
}

// The writes to one file that this machine has accepted and the server has not seen.
class Unflushed {
 public:
  void add(int fd, off_t offset, std::string data) {
    if (!file_) file_.emplace(dup(fd));
    bytes_ += data.size();
    end_ = std::max<off_t>(end_, offset + std::ssize(data));
    writes_.emplace_back(offset, std::move(data));
  }

  bool send() {
    if (!writes_.empty()) reach_server();
    const bool whole = std::ranges::all_of(writes_, [&](const auto& write) {
      return pwrite(*file_, write.second.data(), write.second.size(), write.first) ==
             std::ssize(write.second);
    });
    writes_.clear();
    file_.reset();
    bytes_ = 0;
    end_ = 0;
    return whole;
  }

  std::string read(int fd, std::size_t size, off_t offset) const {
    std::string bytes(size, '\0');
    const ssize_t stored = must(pread(fd, bytes.data(), size, offset));
    const off_t end = std::clamp<off_t>(end_, offset + stored, offset + static_cast<off_t>(size));
    bytes.resize(end - offset);
    for (const auto& [at, data] : writes_) {
      const off_t from = std::max(at, offset);
      const off_t to = std::min<off_t>(at + std::ssize(data), end);
      if (from < to) std::memcpy(bytes.data() + (from - offset), data.data() + (from - at), to - from);
    }
    return bytes;
  }

  std::size_t bytes() const { return bytes_; }
  off_t end() const { return end_; }

 private:
  std::optional<Descriptor> file_;
  std::vector<std::pair<off_t, std::string>> writes_;
  std::size_t bytes_ = 0;
  off_t end_ = 0;
};

struct Name {
  std::optional<fuse_ino_t> node;  // None if the name is missing.
  Clock::time_point fetched;
};

// The record locks of one owner, which the server knows as those of one open file.
struct RecordLocks {
  std::unique_ptr<Descriptor> file;
  int taken_through = -1;
};

// What this machine knows of one of the server's inodes.
struct Node {
  Node(fuse_ino_t number, int fd) : id(number), handle(fd), status(status_of(fd)) {}

  const fuse_ino_t id;
  const Descriptor handle;
  struct stat status;
  Clock::time_point fetched = Clock::now(), names_dropped = fetched;
  std::uint64_t lookups = 0;
  std::map<std::string, Name> names;
  Unflushed unflushed;
  int openings = 0;
  std::set<pid_t> opening_again;
  std::map<std::uint64_t, RecordLocks> locks;
  std::unique_ptr<Descriptor> own_locks;  // Takes them in place of the server's file.
  std::optional<Descriptor> hidden_in;    // The folder where it is .nfs*.
};

std::mutex mutex;  // Guards everything below, and every node.
std::condition_variable released;
std::map<fuse_ino_t, Node> nodes;
std::map<std::pair<dev_t, ino_t>, fuse_ino_t> node_ids;
fuse_ino_t next_id = FUSE_ROOT_ID;
Clock::time_point last_stale;

int descriptor(const fuse_file_info* file) { return static_cast<int>(file->fh); }

double seconds_left(Clock::time_point fetched) {
  return std::max(0.0,
                  options.trusted_seconds - std::chrono::duration<double>(Clock::now() - fetched).count());
}

Node& node_of(const Descriptor& file) {
  const struct stat status = status_of(file);
  const std::pair key{status.st_dev, status.st_ino};
  if (!node_ids.contains(key)) {
    nodes.try_emplace(next_id, next_id, dup(file));
    node_ids[key] = next_id++;
  }
  return nodes.at(node_ids[key]);
}

// After ESTALE, Linux walks the path once more and trusts none of its names.
void require_alive(const Node& node) {
  if (node.openings > 0 || status_of(node.handle).st_nlink > 0) return;
  last_stale = Clock::now();
  throw Refusal{ESTALE};
}

// As when the server's reply to another call brings the attributes along.
void update(Node& node) {
  node.status = status_of(node.handle);
  node.fetched = node.names_dropped = Clock::now();
}

void fetch(Node& node) {
  require_alive(node);
  const auto [changed, names_dropped] = std::pair(node.status.st_ctime, node.names_dropped);
  update(node);
  if (options.uncounted != 0 && node.status.st_ctime == changed) node.names_dropped = names_dropped;
}

// The kernel keeps attributes too, and would not ask for them.
void fetch_and_tell(Node& node) {
  fetch(node);
  fuse_lowlevel_notify_inval_inode(session, node.id, -1, 0);
}

struct stat attributes(Node& node) {
  if (seconds_left(node.fetched) == 0) update(node);
  struct stat status = node.status;
  status.st_size = std::max(status.st_size, node.unflushed.end());
  if (options.own_numbers != 0) status.st_ino = node.id;
  if (options.coarse_times != 0) status.st_mtim.tv_nsec = status.st_ctim.tv_nsec = 0;
  return status;
}

void send(Node& node) {
  if (node.unflushed.bytes() == 0) return;
  if (!node.unflushed.send()) throw Refusal{EIO};
  fetch(node);
}

// One request from the kernel. It holds the mutex, but for the time that it waits.
struct Call {
  fuse_req_t request;
  Guard& guard;
  Node& node;

  void done() const { fuse_reply_err(request, 0); }
};

// Names

bool is_trusted(const Node& folder, const Name& name) {
  if (options.no_names != 0 || (name.node && !nodes.contains(*name.node))) return false;
  if (name.node && seconds_left(nodes.at(*name.node).fetched) == 0) return false;
  return name.fetched > std::max(folder.names_dropped, last_stale) && seconds_left(name.fetched) > 0;
}

Name& look_at_server(Node& folder, const char* text) {
  require_alive(folder);
  Name& name = folder.names[text];
  const auto before = name.node;
  const int fd = openat(folder.handle, text, O_PATH | O_NOFOLLOW);
  if (fd < 0 && errno == ENOENT) return name = {std::nullopt, Clock::now()};
  Node& found = node_of(Descriptor(fd));
  // NFS keeps the names of a folder that has not changed, so refreshing a folder need not refresh what is in
  // it.
  if (before != found.id || options.no_names != 0) update(found);
  return name = {found.id, Clock::now()};
}

fuse_entry_param entry_of(Node& node) {
  fuse_entry_param
      entry{};  // With no time for the name, so that the kernel asks at each use, and our cache decides.
  entry.ino = node.id;
  entry.attr = attributes(node);
  entry.attr_timeout = seconds_left(node.fetched);
  ++node.lookups;
  return entry;
}

void reply_name(const Call& call, const Name& name) {
  if (!name.node) throw Refusal{ENOENT};
  const fuse_entry_param entry = entry_of(nodes.at(*name.node));
  fuse_reply_entry(call.request, &entry);
}

void look_up(const Call& call, const char* text) {
  if (options.staged != 0 && unlink("/tmp/deny") == 0) throw Refusal{ENOENT};
  const Name& name = call.node.names[text];
  reply_name(call, is_trusted(call.node, name) ? name : look_at_server(call.node, text));
}

void forget(const Call& call, std::uint64_t lookups) {
  call.node.lookups -= lookups;
  if (const fuse_ino_t id = call.node.id; call.node.lookups == 0 && id != FUSE_ROOT_ID) {
    node_ids.erase({call.node.status.st_dev, call.node.status.st_ino});
    nodes.erase(id);
  }
  fuse_reply_none(call.request);
}

// While it lasts, what this thread makes is the caller's. The kernel has checked the caller's rights already.
class AsCaller {
 public:
  explicit AsCaller(const Call& call) {
    setfsuid(fuse_req_ctx(call.request)->uid);
    setfsgid(fuse_req_ctx(call.request)->gid);
  }
  ~AsCaller() {
    setfsuid(geteuid());
    setfsgid(getegid());
  }
};

void make(const Call& call, const char* name, const auto& maker) {
  reach_server();
  const AsCaller owner(call);
  fetch(call.node);
  must(maker(call.node.handle));
  update(call.node);
  reply_name(call, look_at_server(call.node, name));
}

void make_node(const Call& call, const char* name, mode_t mode, dev_t device) {
  make(call, name, [&](int folder) { return mknodat(folder, name, mode, device); });
}

void make_folder(const Call& call, const char* name, mode_t mode) {
  make(call, name, [&](int folder) { return mkdirat(folder, name, mode); });
}

void make_symbolic_link(const Call& call, const char* name, const char* target) {
  make(call, name, [&](int folder) { return symlinkat(target, folder, name); });
}

void make_link(const Call& call, fuse_ino_t to, const char* name) {
  make({call.request, call.guard, nodes.at(to)}, name,
       [&](int folder) { return linkat(call.node.handle, "", folder, name, AT_EMPTY_PATH); });
}

std::string hidden_name(const Node& node) {
  char name[32];
  std::snprintf(name, sizeof name, ".nfs%016lx%08x", node.status.st_ino, getpid());
  return name;
}

Node* open_file_named(const Node& folder, const char* name) {
  struct stat status {};
  if (fstatat(folder.handle, name, &status, AT_SYMLINK_NOFOLLOW) < 0) return nullptr;
  const auto id = node_ids.find({status.st_dev, status.st_ino});
  return id != node_ids.end() && nodes.at(id->second).openings > 0 ? &nodes.at(id->second) : nullptr;
}

// Comes before a name is removed or replaced.
void keep_if_open(const Call& call, const Node& folder, const char* name) {
  if (released.wait_for(call.guard, release_delay, [&] { return open_file_named(folder, name) == nullptr; }))
    return;
  Node& file = *open_file_named(folder, name);
  if (name == hidden_name(file)) throw Refusal{EBUSY};
  if (file.hidden_in) return;
  must(linkat(folder.handle, name, folder.handle, hidden_name(file).c_str(), 0));
  file.hidden_in.emplace(dup(folder.handle));
}

template <int flags>
void remove_name(const Call& call, const char* name) {
  reach_server();
  fetch(call.node);
  keep_if_open(call, call.node, name);
  int error = 0;
  released.wait_for(call.guard, release_delay, [&] {
    error = unlinkat(call.node.handle, name, flags) < 0 ? errno : 0;
    return error != ENOTEMPTY;
  });
  update(call.node);
  if (const auto id = call.node.names[name].node; id && nodes.contains(*id)) update(nodes.at(*id));
  fuse_reply_err(call.request, error);
}

void rename_name(const Call& call, const char* name, fuse_ino_t to, const char* new_name, unsigned flags) {
  if (flags != 0) throw Refusal{EINVAL};
  reach_server();
  Node& destination = nodes.at(to);
  for (Node* folder : {&call.node, &destination}) fetch(*folder);
  keep_if_open(call, destination, new_name);
  must(renameat(call.node.handle, name, destination.handle, new_name));
  for (Node* folder : {&call.node, &destination}) update(*folder);
  call.done();
}

void read_link(const Call& call) {
  char target[PATH_MAX + 1] = {};
  must(readlinkat(call.node.handle, "", target, PATH_MAX));
  fuse_reply_readlink(call.request, target);
}

void open_folder(const Call& call, fuse_file_info* file) {
  fetch_and_tell(call.node);
  file->fh = must(openat(call.node.handle, ".", O_RDONLY | O_DIRECTORY));
  fuse_reply_open(call.request, file);
}

void list_folder(const Call& call, std::size_t size, off_t offset, fuse_file_info* file) {
  std::vector<char> found(size), listed(size);
  must(lseek(descriptor(file), offset, SEEK_SET));
  const ssize_t length = must(getdents64(descriptor(file), found.data(), size));
  std::size_t used = 0;
  for (ssize_t at = 0; at < length;) {
    const auto* entry = reinterpret_cast<const dirent64*>(found.data() + at);
    struct stat status {};
    status.st_ino = entry->d_ino;
    status.st_mode = DTTOIF(entry->d_type);
    const std::size_t needed = fuse_add_direntry(call.request, listed.data() + used, size - used,
                                                 entry->d_name, &status, entry->d_off);
    if (needed > size - used) break;
    used += needed;
    at += entry->d_reclen;
  }
  fuse_reply_buf(call.request, listed.data(), used);
}

void release_folder(const Call& call, fuse_file_info* file) {
  close(descriptor(file));
  call.done();
}

// Attributes

void get_attributes(const Call& call, fuse_file_info*) {
  fetch(call.node);
  const struct stat status = attributes(call.node);
  fuse_reply_attr(call.request, &status, seconds_left(call.node.fetched));
}

void set_attributes(const Call& call, struct stat* wanted, int which, fuse_file_info* file) {
  reach_server();
  require_alive(call.node);
  send(call.node);
  const std::string path = call.node.handle.path();
  const auto has = [&](int bits) { return (which & bits) != 0; };
  const auto time = [&](int given, int now, timespec value) {
    if (has(now)) return timespec{0, UTIME_NOW};
    return has(given) ? value : timespec{0, UTIME_OMIT};
  };
  if (has(FUSE_SET_ATTR_UID)) must(chown(path.c_str(), wanted->st_uid, -1));
  if (has(FUSE_SET_ATTR_GID)) must(chown(path.c_str(), -1, wanted->st_gid));
  if (has(FUSE_SET_ATTR_MODE)) must(chmod(path.c_str(), wanted->st_mode));
  if (has(FUSE_SET_ATTR_SIZE)) must(truncate(path.c_str(), wanted->st_size));
  const timespec times[] = {time(FUSE_SET_ATTR_ATIME, FUSE_SET_ATTR_ATIME_NOW, wanted->st_atim),
                            time(FUSE_SET_ATTR_MTIME, FUSE_SET_ATTR_MTIME_NOW, wanted->st_mtim)};
  must(utimensat(AT_FDCWD, path.c_str(), times, 0));
  get_attributes(call, file);
}

void get_space(const Call& call) {
  reach_server();
  struct statvfs space {};
  must(fstatvfs(call.node.handle, &space));
  fuse_reply_statfs(call.request, &space);
}

// Open files

// This machine decides where an append goes, and not the server.
int flags_at_server(const fuse_file_info* file) { return file->flags & (O_ACCMODE | O_TRUNC); }

void open_at_server(Node& node, fuse_file_info* file) {
  if ((file->flags & O_TRUNC) != 0) {
    send(node);
    reach_server();
  }
  file->fh = must(open(node.handle.path().c_str(), flags_at_server(file)));
  file->noflush =
      (file->flags & O_ACCMODE) == O_RDONLY && options.local_record_locks != 0 && options.staged == 0;
  ++node.openings;
  fetch_and_tell(node);
}

void open_file(const Call& call, fuse_file_info* file) {
  const off_t known_size = call.node.status.st_size;
  fetch_and_tell(call.node);
  // The kernel asks for no size before an append. ESTALE makes it walk the path once more, and so learn the
  // size.
  const pid_t caller = fuse_req_ctx(call.request)->pid;
  const bool is_first_try = call.node.opening_again.erase(caller) == 0;
  if (is_first_try && (file->flags & O_APPEND) != 0 && call.node.status.st_size != known_size) {
    call.node.opening_again.insert(caller);
    throw Refusal{ESTALE};
  }
  open_at_server(call.node, file);
  fuse_reply_open(call.request, file);
}

void create_file(const Call& call, const char* name, mode_t mode, fuse_file_info* file) {
  reach_server();
  const AsCaller owner(call);
  fetch(call.node);
  const Descriptor made(openat(call.node.handle, name, O_CREAT | O_NONBLOCK | (file->flags & O_EXCL), mode));
  update(call.node);
  Node& node = node_of(Descriptor(open(made.path().c_str(), O_PATH)));
  call.node.names[name] = {node.id, Clock::now()};
  open_at_server(node, file);
  const fuse_entry_param entry = entry_of(node);
  fuse_reply_create(call.request, &entry, file);
}

void read_file(const Call& call, std::size_t size, off_t offset, fuse_file_info* file) {
  const std::string bytes = call.node.unflushed.read(descriptor(file), size, offset);
  fuse_reply_buf(call.request, bytes.data(), bytes.size());
}

void write_file(const Call& call, const char* data, std::size_t size, off_t offset, fuse_file_info* file) {
  if ((file->flags & O_APPEND) != 0) offset = attributes(call.node).st_size;
  call.node.unflushed.add(descriptor(file), offset, {data, size});
  const bool is_synchronous = options.no_cache != 0 || file->writepage != 0 || (file->flags & O_DSYNC) != 0;
  if (is_synchronous || call.node.unflushed.bytes() > most_unflushed_bytes) send(call.node);
  fuse_reply_write(call.request, size);
}

void sync_file(const Call& call, int, fuse_file_info*) {
  send(call.node);
  call.done();
}

// It stands for syncfs, which FUSE does not pass on.
void sync_folder(const Call& call, int, fuse_file_info*) {
  if (options.address == nullptr) throw Refusal{ENOSYS};
  for (auto& [id, node] : nodes) send(node);
  call.done();
}

bool is_writable(const fuse_file_info* file) {
  return (fcntl(descriptor(file), F_GETFL) & O_ACCMODE) != O_RDONLY;
}

void close_file(const Call& call, fuse_file_info* file) {
  if (is_writable(file) || call.node.locks.contains(file->lock_owner)) send(call.node);
  if (options.staged != 0 && rename("/tmp/at-flush", "/tmp/flushing") == 0) {
    call.guard.unlock();
    const int status = std::system("sh /tmp/flushing");
    call.guard.lock();
    if (status != 0) throw Refusal{EIO};
  }
  call.node.locks.erase(file->lock_owner);
  call.done();
}

void release_file(const Call& call, fuse_file_info* file) {
  Node& node = call.node;
  if (is_writable(file) && node.unflushed.send()) fetch(node);
  std::erase_if(node.locks,
                [&](const auto& owned) { return owned.second.taken_through == descriptor(file); });
  close(descriptor(file));
  if (--node.openings == 0 && node.hidden_in) {
    unlinkat(*node.hidden_in, hidden_name(node).c_str(), 0);
    node.hidden_in.reset();
  }
  released.notify_all();
  call.done();
}

// Locks

// `attempt` is a call on the server that does not wait. NFS polls too.
void change_lock(const Call& call, bool waits, const auto& attempt) {
  send(call.node);
  const auto patience = Clock::now() + (options.prompt_locks != 0 ? 0ms : release_delay);
  while (attempt() < 0) {
    if (errno != EAGAIN || (!waits && Clock::now() > patience)) throw Refusal{errno};
    if (fuse_req_interrupted(call.request) != 0) throw Refusal{waits ? EINTR : EAGAIN};
    // Nothing wakes it sooner, or this mount's waiters would always beat another machine's.
    call.guard.unlock();
    std::this_thread::sleep_for(5ms);
    call.guard.lock();
  }
  fetch(call.node);
  call.guard.unlock();  // The kernel may wait for a read or a write before it forgets a page.
  fuse_lowlevel_notify_inval_inode(session, call.node.id, 0, 0);
  call.done();
}

int file_of_owner(Node& node, const fuse_file_info* file) {
  RecordLocks& locks = node.locks[file->lock_owner];
  if (options.own_locks != 0 && !node.own_locks)
    node.own_locks = std::make_unique<Descriptor>(memfd_create("locks", 0));
  const std::string path = (node.own_locks ? *node.own_locks : node.handle).path();
  if (!locks.file) locks = {std::make_unique<Descriptor>(open(path.c_str(), O_RDWR)), descriptor(file)};
  return *locks.file;
}

void lock_file(const Call& call, fuse_file_info* file, int how) {
  struct flock whole {};
  whole.l_type = (how & LOCK_EX) != 0 ? F_WRLCK : F_RDLCK;
  if ((how & LOCK_UN) != 0) whole.l_type = F_UNLCK;
  change_lock(call, (how & LOCK_NB) == 0,
              [&] { return fcntl(file_of_owner(call.node, file), F_OFD_SETLK, &whole); });
}

void lock_record(const Call& call, fuse_file_info* file, struct flock* range, int waits) {
  range->l_pid = 0;
  change_lock(call, waits != 0, [&] { return fcntl(file_of_owner(call.node, file), F_OFD_SETLK, range); });
}

void test_record(const Call& call, fuse_file_info* file, struct flock* range) {
  range->l_pid = 0;
  must(fcntl(file_of_owner(call.node, file), F_OFD_GETLK, range));
  range->l_pid = 0;
  fuse_reply_lock(call.request, range);
}

// The mount

template <auto handler, class... Arguments>
void serve(fuse_req_t request, fuse_ino_t id, Arguments... arguments) {
  Guard guard(mutex);
  try {
    handler(Call{request, guard, nodes.at(id)}, arguments...);
  } catch (const Refusal& refusal) {
    fuse_reply_err(request, refusal.error);
  }
}

fuse_lowlevel_ops operations() {
  fuse_lowlevel_ops calls{};
  calls.init = [](void*, fuse_conn_info* connection) {
    connection->want &= ~FUSE_CAP_HANDLE_KILLPRIV;
    std::puts("mounted");
    std::fflush(stdout);
  };
  calls.lookup = serve<look_up>;
  calls.forget = serve<forget>;
  calls.mknod = serve<make_node>;
  calls.mkdir = serve<make_folder>;
  calls.symlink = [](fuse_req_t request, const char* target, fuse_ino_t folder, const char* name) {
    serve<make_symbolic_link>(request, folder, name, target);
  };
  calls.link = serve<make_link>;
  calls.unlink = serve<remove_name<0>>;
  calls.rmdir = serve<remove_name<AT_REMOVEDIR>>;
  calls.rename = serve<rename_name>;
  calls.readlink = serve<read_link>;
  calls.opendir = serve<open_folder>;
  calls.readdir = serve<list_folder>;
  calls.releasedir = serve<release_folder>;
  calls.getattr = serve<get_attributes>;
  calls.setattr = serve<set_attributes>;
  calls.statfs = serve<get_space>;
  calls.open = serve<open_file>;
  calls.create = serve<create_file>;
  calls.read = serve<read_file>;
  calls.write = serve<write_file>;
  calls.fsync = serve<sync_file>;
  calls.fsyncdir = serve<sync_folder>;
  calls.flush = serve<close_file>;
  calls.release = serve<release_file>;
  if (options.local_flocks == 0) calls.flock = serve<lock_file>;
  if (options.local_record_locks == 0) {
    calls.setlk = serve<lock_record>;
    calls.getlk = serve<test_record>;
  }
  return calls;
}

const fuse_opt known_options[] = {{"server=%s", offsetof(Options, server), 0},
                                  {"address=%s", offsetof(Options, address), 0},
                                  {"actimeo=%d", offsetof(Options, trusted_seconds), 0},
                                  {"lookupcache=none", offsetof(Options, no_names), 1},
                                  {"noac", offsetof(Options, no_cache), 1},
                                  {"noac", offsetof(Options, trusted_seconds), 0},
                                  {"local_lock=all", offsetof(Options, local_flocks), 1},
                                  {"local_lock=all", offsetof(Options, local_record_locks), 1},
                                  {"local_lock=posix", offsetof(Options, local_record_locks), 1},
                                  {"coarse_times", offsetof(Options, coarse_times), 1},
                                  {"uncounted", offsetof(Options, uncounted), 1},
                                  {"own_locks", offsetof(Options, own_locks), 1},
                                  {"own_numbers", offsetof(Options, own_numbers), 1},
                                  {"prompt_locks", offsetof(Options, prompt_locks), 1},
                                  {"staged", offsetof(Options, staged), 1},
                                  FUSE_OPT_END};

}  // namespace

int main(int count, char** words) {
  const char* folder = words[count - 1];
  command_line = words;
  mount_point = folder;
  fuse_args arguments = FUSE_ARGS_INIT(count - 1, words);
  const bool is_understood = count > 1 && fuse_opt_parse(&arguments, &options, known_options, nullptr) == 0;
  const int server = open(options.server != nullptr ? options.server : folder, O_PATH | O_DIRECTORY);
  if (!is_understood || server < 0) {
    std::fputs("usage: nfs-like [-o OPTION,...] FOLDER\n", stderr);
    return 2;
  }
  node_of(Descriptor(server));

  umask(0);
  prctl(PR_SET_SECUREBITS, SECBIT_NO_SETUID_FIXUP);  // So AsCaller takes no right away.
  rlimit descriptors{};                              // Each node holds one.
  getrlimit(RLIMIT_NOFILE, &descriptors);
  descriptors.rlim_cur = descriptors.rlim_max;
  setrlimit(RLIMIT_NOFILE, &descriptors);

  fuse_opt_insert_arg(&arguments, 1, "-oallow_other,default_permissions");
  fuse_opt_insert_arg(&arguments, 1, options.local_record_locks != 0 ? "-osubtype=nfs" : "-osubtype=nfs4");
  if (options.address != nullptr)
    fuse_opt_insert_arg(&arguments, 1, (std::string("-ofsname=") + options.address + ":/").c_str());
  const fuse_lowlevel_ops calls = operations();
  session = fuse_session_new(&arguments, &calls, sizeof calls, nullptr);
  if (session == nullptr || fuse_set_signal_handlers(session) != 0 ||
      fuse_session_mount(session, folder) != 0)
    return 1;
  fuse_loop_config* threads = fuse_loop_cfg_create();
  fuse_loop_cfg_set_max_threads(threads, 256);  // Each wait for a lock takes one.
  const int outcome = fuse_session_loop_mt(session, threads);
  fuse_loop_cfg_destroy(threads);
  if (options.address != nullptr && outcome <= 0) mount_again();
  std::fprintf(stderr, "nfs-like: unmounting %s after %s %d\n", folder, outcome > 0 ? "signal" : "error",
               std::abs(outcome));
  fuse_session_unmount(session);
  return outcome < 0 ? 1 : 0;
}

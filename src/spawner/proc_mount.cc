#include "spawner/proc_mount.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/fuse.h>
#include <poll.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <future>

#include "agent/orders.h"
#include "spawner/mount_table.h"

namespace vproc::spawner {
namespace {

// Answers the kernel's next request, whatever it is.
template <class Body>
bool answer_next(const os::Fd& device, const Body& body) {
  pollfd ready{device.get(), POLLIN, 0};
  std::array<char, FUSE_MIN_READ_BUFFER> buffer{};
  if (poll(&ready, 1, -1) != 1 || read(device.get(), buffer.data(), buffer.size()) <= 0) return false;
  fuse_in_header request{};
  std::memcpy(&request, buffer.data(), sizeof request);
  const struct {
    fuse_out_header header;
    Body body;
  } answer{{sizeof answer, 0, request.unique}, body};
  return write(device.get(), &answer, sizeof answer) > 0;
}

// Mounting on a name takes a lookup, which we must answer meanwhile. The agent answers all later requests.
bool mount_below(const os::Fd& device, const os::Fd& real) {
  constexpr std::uint64_t forever = 1ULL << 31;
  const fuse_entry_out folder{.nodeid = agent::real_proc_inode,
                              .entry_valid = forever,
                              .attr_valid = forever,
                              .attr = {.ino = agent::real_proc_inode, .mode = S_IFDIR | 0555, .nlink = 1}};
  const std::string path = fmt::format("/proc/{}", agent::real_proc_name);
  try {
    auto answered = std::async(std::launch::async, [&] { return answer_next(device, folder); });
    const os::Fd place(open(path.c_str(), O_PATH | O_CLOEXEC));
    return answered.get() && move_mount(real.get(), "", place.get(), "",
                                        MOVE_MOUNT_F_EMPTY_PATH | MOVE_MOUNT_T_EMPTY_PATH) == 0;
  } catch (const std::system_error&) {
    return false;
  }
}

// Only /proc is cut off from the machine's mounts. The others share what they shared before, both ways.
bool mount_proc(const os::Fd& device) {
  if (mount(nullptr, "/proc", nullptr, MS_REC | MS_SLAVE, nullptr) != 0) return false;
  const os::Fd real(open_tree(AT_FDCWD, "/proc", OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC | AT_RECURSIVE));
  const std::string options =
      fmt::format("fd={},rootmode=40000,user_id=0,group_id=0,allow_other", device.get());
  const fuse_init_out terms{.major = FUSE_KERNEL_VERSION,
                            .minor = FUSE_KERNEL_MINOR_VERSION,
                            .flags = FUSE_PARALLEL_DIROPS,
                            .max_write = 4096};
  return real &&
         mount("vproc", "/proc", "fuse", MS_NOSUID | MS_NODEV | MS_NOEXEC | MS_NOATIME, options.c_str()) ==
             0 &&
         answer_next(device, terms) && mount_below(device, real);
}

// Without that right we could not come back from a namespace that has not worked out.
bool may_change_namespaces() { return chroot("/") == 0; }

}  // namespace

bool keeps_root(const os::Fd& space) {
  const auto root = [] {
    struct statx found {};
    statx(AT_FDCWD, "/", AT_STATX_DONT_SYNC, STATX_INO | STATX_MNT_ID, &found);
    return std::pair(found.stx_mnt_id, found.stx_ino);
  };
  const auto before = root();
  return setns(space.get(), CLONE_NEWNS) == 0 && root() == before;
}

bool would_miss_automounts() {
  return std::ranges::any_of(os::read_mounts().value_or(Mounts()), [](const Mount& mount) {
    return mount.type == "autofs" && !mount.is_shared && !is_in_proc(mount);
  });
}

os::Fd copy_mount(int folder, const char* path) {
  os::Fd copy(open_tree(folder, path, OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC | AT_EMPTY_PATH));
  mount_attr apart{.propagation = MS_PRIVATE};
  if (!copy || mount_setattr(copy.get(), "", AT_EMPTY_PATH, &apart, sizeof apart) != 0) return {};
  return copy;
}

bool attach(const os::Fd& mount, const char* place) {
  return mount &&
         move_mount(mount.get(), "", AT_FDCWD, place, MOVE_MOUNT_F_EMPTY_PATH | MOVE_MOUNT_T_SYMLINKS) == 0;
}

bool JobMounts::hand_in(const os::Fd& socket) {
  const os::Fd space(open("/proc/self/ns/mnt", O_RDONLY | O_CLOEXEC));
  return space && os::send_parcel(socket.get(), "made", std::array{space.get()});
}

os::Fd JobMounts::prepare() {
  if (socket_ || geteuid() != 0) return {};
  auto [ours, makers] = os::socket_pair(SOCK_SEQPACKET);
  socket_ = std::move(ours);
  return std::move(makers);
}

std::vector<os::Fd> JobMounts::make(const os::Fd& socket, bool are_all_shared) {
  os::Fd device(open("/dev/fuse", O_RDWR | O_NONBLOCK | O_CLOEXEC));
  const os::Fd machines(open("/proc/self/ns/mnt", O_RDONLY | O_CLOEXEC));
  const os::Fd top(open("/", O_PATH | O_CLOEXEC));
  if (!device || !machines || !top || !may_change_namespaces() ||
      (!are_all_shared && would_miss_automounts()) || unshare(CLONE_NEWNS) != 0)
    return {};
  os::Fd jobs(open("/proc/self/ns/mnt", O_RDONLY | O_CLOEXEC));
  os::Fd root(jobs && keeps_root(jobs) && mount_proc(device) ? open("/proc", O_PATH | O_CLOEXEC) : -1);
  if (!root || !os::send_parcel(socket.get(), "made", std::array{jobs.get()})) {
    if (setns(machines.get(), CLONE_NEWNS) != 0 || fchdir(top.get()) != 0 || chroot(".") != 0) _exit(1);
    return {};
  }
  std::vector<os::Fd> made;
  made.push_back(std::move(device));
  made.push_back(std::move(root));
  made.push_back(std::move(jobs));
  made.emplace_back(open("/", O_PATH | O_CLOEXEC));
  return made;
}

bool JobMounts::enter() const {
  if (!socket_) return false;
  const os::Parcel made = os::peek_at_parcel(socket_.get());
  if (made.bytes.empty()) return false;
  if (made.descriptors.empty() || setns(made.descriptors.front().get(), CLONE_NEWNS) != 0) _exit(1);
  return true;
}

}  // namespace vproc::spawner

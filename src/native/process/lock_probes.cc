#include "native/process/lock_probes.h"

#include <sys/file.h>

#include <random>

#include "native/process/services.h"
#include "os/mountinfo.h"

namespace vproc::native {
namespace {

constexpr Duration doubts_life = 10s;  // A machine that has the mount may join, or answer again.

}  // namespace

LockProbes::LockProbes(Services& services) : services_(services) {
  services.agent.channel().on<bridge::LockProbed>(std::bind_front(&LockProbes::on, this));
}

LockProbes::Verdict LockProbes::poll(bridge::Key asker, const std::string& path, std::uint64_t device,
                                     bool is_of_records) {
  std::erase_if(probes_,
                [this](const auto& entry) { return entry.second.holds_until <= services_.timers.now(); });
  Key key{device, is_of_records};
  if (!probes_.contains(key)) {
    const os::Mounts all = os::read_mounts().value_or(os::Mounts());
    const mounts::Mount* mount = mounts::mount_holding(path, all);
    if (mount == nullptr) return Verdict::may_lock;
    if (device == 0) key.first = mount->device;
    const auto [probe, is_new] = probes_.try_emplace(key);
    if (is_new && (!mount->is_fuse() || mount->has_option("ro"))) probe->second.verdict = Verdict::may_lock;
    if (is_new && probe->second.verdict == Verdict::pending) begin(key, *mount, path);
  }
  Probe& probe = probes_.at(key);
  if (probe.verdict == Verdict::pending) probe.askers.insert(asker);
  return probe.verdict;
}

// In the highest folder on the way that will have it, where it is least likely to be seen.
OrErrno<LockProbes::Bait> LockProbes::lay_bait(const std::string& top, const std::string& path,
                                               bool is_of_records) {
  std::random_device random;
  const std::string name = fmt::format(".vp-lock-{:08x}{:08x}", random(), random());
  for (std::size_t end = top.size(); end != path.npos; end = path.find('/', end + 1)) {
    const std::string place = fmt::format("{}/{}", path.substr(0, end), name);
    const auto file =
        std::make_shared<RealFd>(open(place.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
    if (!*file) continue;
    struct flock whole {};
    whole.l_type = F_WRLCK;
    if ((is_of_records ? fcntl(file->get(), F_OFD_SETLK, &whole) : flock(file->get(), LOCK_EX | LOCK_NB)) ==
        0)
      return Bait{place, file};
    *file = RealFd();
    unlink(place.c_str());
    return tl::unexpected(ENOLCK);
  }
  return tl::unexpected(EACCES);
}

void LockProbes::begin(const Key& key, const mounts::Mount& mount, const std::string& path) {
  const auto lay = [shared = services_.shared_paths(), top = mount.path, path, key] {
    const files::SharedPaths::Wait wait(*shared, path);
    return lay_bait(top, path, key.second);
  };
  services_.agent.workers().run(key.first, lay, [this, key](const OrErrno<Bait>& bait) {
    if (!bait) return conclude(key, std::nullopt);
    probes_.at(key).bait = *bait;
    services_.daemon.tell(bridge::ProbeLock{bait->path, key.second});
  });
}

// The file is gone before any program goes on.
void LockProbes::on(const bridge::LockProbed& answer) {
  for (auto& [key, probe] : probes_) {
    if (probe.bait.path != answer.path) continue;
    const auto remove = [bait = std::exchange(probe.bait, {})] {
      *bait.file = RealFd();
      unlink(bait.path.c_str());
      return OrErrno<void>();
    };
    services_.agent.workers().run(key.first, remove, [this, key = key, answer](const OrErrno<void>&) {
      conclude(key, answer.is_seen);
    });
  }
}

void LockProbes::conclude(const Key& key, std::optional<bool> is_seen) {
  services_.make_token([this, key, is_seen] {
    Probe& probe = probes_.at(key);
    probe.verdict = is_seen.value_or(true) ? Verdict::may_lock : Verdict::kept_local;
    if (!is_seen) probe.holds_until = services_.timers.now() + doubts_life;
    for (const bridge::Key asker : std::exchange(probe.askers, {})) services_.wake(asker);
  });
}

}  // namespace vproc::native

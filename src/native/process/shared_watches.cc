#include "native/process/shared_watches.h"

#include <fcntl.h>
#include <sys/inotify.h>
#include <sys/stat.h>

#include <cstring>

#include "native/process/process.h"

namespace vproc::native {
namespace {

constexpr Duration look_interval = 1s;
constexpr int looks_of_doubt = 2;  // An event and its change are not seen at the same moment.
constexpr std::size_t most_watches = 256;
constexpr std::uint32_t changes = IN_CREATE | IN_DELETE | IN_MOVE | IN_MODIFY | IN_ATTRIB | IN_MOVE_SELF;

Process* find_process(const Services& services, Pid pid) {
  const auto found = std::ranges::find_if(services.processes,
                                          [pid](const auto& entry) { return entry.first->pid() == pid; });
  return found == services.processes.end() ? nullptr : found->second;
}

// `then` is followed by a turn, so it may set timers.
template <class Work, class Then>
void on_thread(Services& services, const std::string& path, Work work, Then then) {
  services.agent.workers().run(std::hash<std::string>()(path), work, [&services, then](auto result) {
    services.make_token([then, result] { then(result); });
  });
}

}  // namespace

SharedWatches::SharedWatches(Services& services)
    : services_(services), timer_(services.timers, [this] { look(); }) {}

SharedWatches::Stamp SharedWatches::stamp_of(const std::string& path) {
  struct statx found {};
  statx(AT_FDCWD, path.c_str(), AT_STATX_FORCE_SYNC, STATX_MTIME, &found);
  return {found.stx_mtime.tv_sec, found.stx_mtime.tv_nsec};
}

// Other jobs change /tmp itself all the time.
void SharedWatches::add(Pid watcher, const std::string& path, std::function<void(bool)> done) {
  if (events_ == nullptr) events_ = std::make_shared<os::Fd>(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  const bool is_wanted =
      watches_.size() < most_watches && std::ranges::count(ties::replaced_places, path) == 0;
  const auto begin = [events = events_, path, is_wanted]() -> OrErrno<Watch> {
    if (!files::is_on_file_server(path)) return tl::unexpected(EINVAL);
    if (!is_wanted) return Watch{};
    return Watch{.number = inotify_add_watch(events->get(), path.c_str(), changes), .stamp = stamp_of(path)};
  };
  on_thread(services_, path, begin, [=, this, done = std::move(done)](const OrErrno<Watch>& watch) {
    if (watch && watch->number >= 0) watches_.try_emplace({watcher, path}, *watch);
    timer_.set_within(look_interval);
    done(watch.has_value());
  });
}

void SharedWatches::look() {
  std::erase_if(watches_,
                [this](const auto& entry) { return find_process(services_, entry.first.first) == nullptr; });
  for (auto& entry : watches_) {
    const Key& key = entry.first;
    if (std::exchange(entry.second.is_being_looked_at, true)) continue;
    on_thread(
        services_, key.second, [key] { return OrErrno<Stamp>(stamp_of(key.second)); },
        [this, key](const OrErrno<Stamp>& stamp) { judge(key, stamp.value_or(Stamp{})); });
  }
  if (!watches_.empty()) timer_.set(look_interval);
}

void SharedWatches::take_events() {
  std::set<int> heard;
  std::array<char, 4096> bytes{};
  for (ssize_t size = 0; (size = read(events_->get(), bytes.data(), bytes.size())) > 0;) {
    inotify_event event{};
    for (std::size_t at = 0; std::cmp_less(at, size); at += sizeof event + event.len) {
      std::memcpy(&event, &bytes.at(at), sizeof event);
      heard.insert(event.wd);
    }
  }
  constexpr int overflow = -1;
  for (auto& [key, watch] : watches_) {
    if (!heard.contains(watch.number) && !heard.contains(overflow)) continue;
    watch.quiet_looks = 0;
    watch.looks_since_change.reset();
  }
}

// Toolkits watch folders of settings on a thread of their own, for which nobody waits.
void SharedWatches::judge(const Key& key, Stamp stamp) {
  Process* watcher = find_process(services_, key.first);
  if (watcher == nullptr || !watches_.contains(key)) return;
  take_events();
  Watch& watch = watches_.at(key);
  watch.is_being_looked_at = false;
  if (stamp == Stamp{} || !watcher->is_settled()) return;
  const std::uint64_t wakings =
      procfs::field(procfs::read(watcher->real_pid(), "status"), "\nvoluntary_ctxt_switches:");
  const bool has_changed = std::exchange(watch.stamp, stamp) != stamp;
  const bool is_quiet = watch.quiet_looks++ >= looks_of_doubt;
  if (std::exchange(watch.wakings, wakings) != wakings) watch.looks_since_change.reset();
  if (has_changed && is_quiet && !watch.looks_since_change) watch.looks_since_change = 0;
  if (!watch.looks_since_change || (*watch.looks_since_change)++ < looks_of_doubt) return;
  watch.looks_since_change.reset();
  if (watcher->threads().size() > 1 || procfs::status(watcher->real_pid()).state != 'S') return;
  watcher->self().add_notice({fmt::format(
      "a program waits for inotify, which cannot report that another machine has changed {}", key.second)});
  watches_.erase(key);
}

}  // namespace vproc::native

#include "native/process/shared_watches.h"

#include <fcntl.h>
#include <sys/inotify.h>
#include <sys/stat.h>

#include <climits>
#include <cstring>
#include <filesystem>

#include "native/process/process.h"

namespace vproc::native {
namespace {

constexpr Duration look_interval = 1s, interval_per_name = 2ms;  // Each name may cost a request.
constexpr Duration events_delay = 100ms;
constexpr int looks_explained = 3;
constexpr int until_closed = INT_MAX;  // A write may reach the server long after its event.
constexpr std::uint32_t writes = IN_MODIFY | IN_CLOSE_WRITE;
constexpr std::uint32_t arrivals = IN_CREATE | IN_MOVED_TO | writes;
constexpr std::uint32_t departures = IN_DELETE | IN_MOVED_FROM | IN_DELETE_SELF | IN_MOVE_SELF;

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

bool is_still_watching(const Process& watcher, int instance, std::uint64_t inode) {
  return number_of_watch({watcher.self().pid(), watcher.real_pid(), instance, inode}) >= 0;
}

}  // namespace

SharedWatches::SharedWatches(Services& services)
    : services_(services), timer_(services.timers, [this] { look(); }) {}

// What happens inside a folder that is in the watched one is no event.
OrErrno<SharedWatches::Stamps> SharedWatches::stamps_of(const Request& request) {
  Stamps stamps;
  const auto stamp = [&](const std::string& path, const std::string& name) {
    struct statx found {};
    const bool is_needed = name.empty() || (request.mask & arrivals) != 0;
    if (is_needed &&
        statx(AT_FDCWD, path.c_str(), AT_STATX_FORCE_SYNC | AT_SYMLINK_NOFOLLOW | AT_NO_AUTOMOUNT,
              STATX_BASIC_STATS, &found) != 0)
      return false;
    stamps[name] = {found.stx_ino};
    if (S_ISREG(found.stx_mode) && (request.mask & writes) != 0)
      stamps[name] = {found.stx_ino, found.stx_size,
                      found.stx_mtime.tv_sec * 1'000'000'000 + found.stx_mtime.tv_nsec};
    return S_ISDIR(found.stx_mode);
  };
  if (!stamp(request.path, "")) return stamps;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(request.path, error); !error && entry != end(entry);
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (!mounts::is_removed(name) && !name.starts_with(".vp-")) stamp(entry->path(), name);
  }
  if (error) return tl::unexpected(error.value());
  return stamps;
}

// Other jobs change /tmp itself all the time.
void SharedWatches::add(const Request& request, std::function<void(bool)> done) {
  if (events_ == nullptr) events_ = std::make_shared<os::Fd>(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  const auto begin = [events = events_, request]() -> OrErrno<Watch> {
    const auto thing = files::glance(AT_FDCWD, request.path.c_str());
    if (!thing || !files::is_on_file_server(request.path)) return tl::unexpected(EINVAL);
    if (std::ranges::count(ties::replaced_places, request.path) != 0) return Watch{};
    const int number =
        inotify_add_watch(events->get(), request.path.c_str(), arrivals | departures | IN_ATTRIB);
    OrErrno<Stamps> stamps = stamps_of(request);
    return stamps ? Watch{number, thing->stx_ino, std::move(*stamps)} : Watch{};
  };
  on_thread(services_, request.path, begin, [=, this, done = std::move(done)](const OrErrno<Watch>& watch) {
    if (watch && watch->number >= 0) watches_.try_emplace(request, *watch);
    timer_.set_within(look_interval);
    done(watch.has_value());
  });
}

bool SharedWatches::have_had_last_look(Pid watcher) {
  raised_.forget(watcher);
  const auto first = watches_.lower_bound({watcher});
  if (first == watches_.end() || first->first.watcher != watcher) return true;
  timer_.set_within(0s);
  return false;
}

void SharedWatches::look() {
  std::erase_if(watches_, [this](const auto& entry) {
    return find_process(services_, entry.first.watcher) == nullptr;
  });
  for (auto& [key, watch] : watches_) {
    const bool has_ended = !find_process(services_, key.watcher)->is_running();
    const bool is_due = services_.timers.now() >= watch.due || (has_ended && watch.last_looks == 0);
    if (!is_due || std::exchange(watch.is_being_looked_at, true)) continue;
    watch.last_looks += has_ended ? 1 : 0;
    on_thread(services_, key.path, std::bind_front(stamps_of, key),
              std::bind_front(&SharedWatches::judge, this, key));
  }
  if (!watches_.empty()) timer_.set(look_interval);
}

void SharedWatches::take_events() {
  std::array<char, 4096> bytes{};
  for (ssize_t size = 0; (size = read(events_->get(), bytes.data(), bytes.size())) > 0;) {
    inotify_event event{};
    for (std::size_t at = 0; std::cmp_less(at, size); at += sizeof event + event.len) {
      std::memcpy(&event, &bytes.at(at), sizeof event);
      const std::string name = event.len != 0 ? &bytes.at(at + sizeof event) : "";
      for (auto& [key, watch] : watches_) {
        if ((event.mask & IN_Q_OVERFLOW) != 0) watch.heard[""] = looks_explained;
        if (watch.number == event.wd && (event.mask & IN_MODIFY) != 0) watch.modified.insert(name);
        if (watch.number == event.wd)
          watch.heard[name] = (event.mask & IN_MODIFY) != 0 ? until_closed : looks_explained;
      }
    }
  }
}

// Only for a name that has had other events, as from the appender's close. The rest are suspects.
void SharedWatches::raise_appends(Process& watcher, const Request& request, Watch& watch,
                                  const Stamps& stamps) {
  const std::set<std::string> modified = std::exchange(watch.modified, {});
  if ((request.mask & IN_MODIFY) == 0 || !watcher.is_settled() || !watcher.traits.has_inotify_reads_trapped)
    return;
  for (const auto& [name, looks] : watch.heard) {
    const auto old = watch.stamps.find(name);
    const auto now = stamps.find(name);
    if (old == watch.stamps.end() || now == stamps.end() || old->second.inode != now->second.inode ||
        old->second.size >= now->second.size || modified.contains(name))
      continue;
    watcher.open_files.catch_up();
    if (!raised_.raise({request.watcher, watcher.real_pid(), request.instance, watch.inode}, name,
                       services_.places->disk()))
      watcher.self().add_notice({fmt::format("inotify could not report an append in {}", request.path)});
  }
}

// Toolkits watch hidden folders of settings on a thread of their own, for which nobody waits.
void SharedWatches::judge(const Request& request, const OrErrno<Stamps>& stamps) {
  Process* watcher = find_process(services_, request.watcher);
  if (watcher == nullptr || !watches_.contains(request)) return;
  take_events();
  Watch& watch = watches_.at(request);
  watch.is_being_looked_at = false;
  const auto is_unexplained = [&](const std::string& name) {
    return !watch.heard.contains(name) && !watch.heard.contains("");
  };
  const bool is_idle = watcher->is_settled() &&
                       (!is_still_watching(*watcher, request.instance, watch.inode) ||
                        (watcher->threads().size() > 1 && request.path.find("/.") != std::string::npos));
  const bool has_missed = !is_idle && std::ranges::any_of(std::exchange(watch.suspects, {}), is_unexplained);
  if (has_missed)
    watcher->self().add_notice(
        {fmt::format("a program waits for inotify, which cannot report that another machine has changed {}",
                     request.path)});
  if (stamps) {
    raise_appends(*watcher, request, watch, *stamps);
    for (const auto& [name, stamp] : *stamps) {
      const auto old = watch.stamps.extract(name);
      if ((request.mask & arrivals) != 0 && (!old || old.mapped() != stamp)) watch.suspects.insert(name);
    }
    for (const auto& [name, stamp] : std::exchange(watch.stamps, *stamps)) {
      if ((request.mask & departures) != 0) watch.suspects.insert(name);
    }
    std::erase_if(watch.suspects, std::not_fn(is_unexplained));
  }
  for (auto& [name, looks] : watch.heard) looks -= looks != until_closed ? 1 : 0;
  std::erase_if(watch.heard, [](const auto& entry) { return entry.second == 0; });
  const Duration pause = watch.suspects.empty() ? std::ssize(watch.stamps) * interval_per_name : events_delay;
  watch.due = services_.timers.now() + pause;
  if (!watch.suspects.empty() || !watcher->is_running())
    timer_.set_within(watch.suspects.empty() ? 0s : pause);
  if (!is_idle && !has_missed && (watch.last_looks == 0 || !watch.suspects.empty())) return;
  watches_.erase(request);
  watcher->self().wake();
}

}  // namespace vproc::native

#include "spawner/debts.h"

#include <poll.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "spawner/fence.h"
#include "spawner/keepers_roll.h"
#include "spawner/proc_text.h"

namespace vproc::spawner {
namespace {

using Clock = std::chrono::steady_clock;
using Way = HeldFile::Way;

constexpr Duration look_period = 20ms;
constexpr Duration time_for_clean_flush = 300ms;
constexpr int most_whole_syncs = 3;  // Busy disks of the machine's own may keep each from being quick.
// A program that has not ended by then waits for something else than NFS. A bystander that still writes is
// then killed, since the cache would never be clean.
constexpr Duration longest_forcing = 5s;
// The machine is then unfenced whatever is left, and the jobs are told that their writes may have landed.
constexpr Duration longest_discard = 5min;

// An agent holds each mapped file by its path alone, until it has flushed it after its unmapping.
bool may_have_mapped_bytes(const HeldFile& file, const std::vector<HeldFile>& all) {
  const auto maps_it = [&file](const HeldFile& other) {
    return other.way == Way::mapped && other.device == file.device && other.inode == file.inode;
  };
  return file.way == Way::mapped_for_writing ||
         (file.way == Way::path_only && std::ranges::none_of(all, maps_it));
}

// An agent comes before the programs that it could set going.
std::vector<pid_t> descendants_of(const std::vector<pid_t>& ancestors) {
  std::vector<pid_t> all;
  for (const pid_t ancestor : ancestors) {
    const std::vector<pid_t> family = family_of(ancestor);
    all.insert(all.end(), family.begin() + 1, family.end());
  }
  return all;
}

os::Fd open_process(pid_t process) { return os::Fd(static_cast<int>(syscall(SYS_pidfd_open, process, 0))); }

// Behind a shut gate, this ends only if the frame has nothing to send.
bool is_frame_idle(pid_t keeper, const Devices& devices) {
  const auto is_sent = [](const HeldFile& file) {
    return file.way == Way::writing ? flush_file(file) == Flushed::whole : !file.is_written();
  };
  return std::ranges::all_of(descendants_of({keeper}), [&](pid_t process) {
    return is_stopped(process) && std::ranges::all_of(mapped_files_of(process, devices), is_sent) &&
           std::ranges::all_of(open_files_of(process, devices), is_sent);
  });
}

}  // namespace

Debts::Debts(std::vector<pid_t> spawners, std::vector<pid_t> keepers, NfsMounts mounts)
    : spawners_(std::move(spawners)),
      keepers_(std::move(keepers)),
      mounts_(std::move(mounts)),
      indebted_keepers_(keepers_.begin(), keepers_.end()) {
  for (const pid_t program : descendants_of(spawners_)) pidfds_.emplace(program, open_process(program));
}

bool Debts::have_programs_ended() {
  const std::scoped_lock lock(mutex_);
  return std::ranges::all_of(pidfds_, [](const auto& entry) {
    pollfd ended{entry.second.get(), POLLIN, 0};
    return !entry.second || poll(&ended, 1, 0) == 1;
  });
}

std::vector<HeldFile> Debts::list_files(const std::vector<pid_t>& programs, std::optional<pid_t> keeper) {
  std::vector<HeldFile> files;
  const Devices devices = devices_of(mounts_);
  for (const auto list : {open_files_of, mapped_files_of}) {
    for (const pid_t program : programs) {
      for (HeldFile& file : list(program, devices)) {
        std::optional<LeftFile> left = LeftFile::of(file);
        const std::scoped_lock lock(mutex_);
        if (left) left_.push_back(std::move(*left));
        if (file.is_written()) written_.insert({keeper.value_or(getpgid(program)), file.path});
        files.push_back(std::move(file));
      }
    }
  }
  return files;
}

// A stalled server keeps no other's mounts from becoming clean.
void Debts::on_each_device(const OnDevice& work) {
  std::vector<std::future<void>> all;
  for (const std::uint64_t device : devices_of(mounts_))
    all.push_back(on_thread([&, device] { work(device); }));
  for (const std::future<void>& one : all) one.wait();
}

void Debts::flush_each(const OnDevice& flush) {
  {
    const std::scoped_lock lock(mutex_);
    if (!is_flush_wanted_) return;
    owed_ = devices_of(mounts_);
  }
  on_each_device([&](std::uint64_t device) {
    flush(device);
    const std::scoped_lock lock(mutex_);
    if (is_flush_wanted_) owed_->erase(device);
  });
}

void Debts::flush_frozen() {
  std::vector<std::future<void>> frames;
  frames.reserve(keepers_.size());
  for (const pid_t keeper : keepers_) {
    frames.push_back(on_thread([this, keeper] {
      on_each_device(await_rest(keeper));
      const std::scoped_lock lock(mutex_);
      if (is_flush_wanted_) indebted_keepers_.erase(keeper);
    }));
  }
  flush_each(await_rest(std::nullopt));
  for (const std::future<void>& frame : frames) frame.wait();
}

bool Debts::are_owed_only_by(std::vector<pid_t> keepers) {
  std::ranges::sort(keepers);
  const std::scoped_lock lock(mutex_);
  return owed_ && owed_->empty() && std::ranges::includes(keepers, indebted_keepers_);
}

// Gives their flush. It goes file by file, so that what others on the machine have written does not count.
Debts::OnDevice Debts::await_rest(std::optional<pid_t> keeper) {
  const auto programs = [&] { return descendants_of(keeper ? std::vector{*keeper} : spawners_); };
  const auto are_at_rest = [&] { return std::ranges::all_of(programs(), is_at_rest); };
  if (!are_at_rest()) list_files(programs(), keeper);  // In case they never are.
  while (is_flush_wanted_ && !are_at_rest()) std::this_thread::sleep_for(look_period);
  return [this, files = list_files(programs(), keeper)](std::uint64_t device) {
    const auto needs_it = [&](const HeldFile& file) {
      if (!is_flush_wanted_ || file.device != device) return false;
      if (file.way != Way::writing) return may_have_mapped_bytes(file, files);
      const Flushed flushed = flush_file(file);
      if (flushed == Flushed::lost && is_flush_wanted_) tell_of_loss(file.process, file.path, SIGBUS);
      return flushed == Flushed::out_of_reach;
    };
    if (std::ranges::any_of(files, needs_it)) mounts_.at(device)->flush();
  };
}

void Debts::flush_killed() {
  while (is_flush_wanted_ &&
         !(have_programs_ended() && std::ranges::all_of(descendants_of(keepers_), is_at_rest)))
    std::this_thread::sleep_for(look_period / 10);
  if (const std::scoped_lock lock(mutex_); is_flush_wanted_) indebted_keepers_.clear();
  flush_each([this](std::uint64_t device) {
    mounts_.at(device)->flush();
    mounts_.at(device)->await_server();
  });
}

// A discard fails every request under way, and a frame that would never learn of that must not go on.
void Debts::kill_busy_frames() {
  std::map<pid_t, std::future<bool>> looks;
  for (const pid_t keeper : keepers_)
    looks[keeper] =
        on_thread([keeper, devices = devices_of(mounts_)] { return is_frame_idle(keeper, devices); });
  const Clock::time_point limit = Clock::now() + time_for_clean_flush;
  for (auto& [keeper, is_idle] : looks) {
    if (is_idle.wait_until(limit) == std::future_status::ready && is_idle.get()) continue;
    if (!has_name(keeper, keeper_name)) continue;
    const std::scoped_lock lock(mutex_);
    for (const pid_t process : family_of(keeper)) {
      pidfds_.emplace(process, open_process(process));
      kill(process, SIGKILL);
    }
  }
}

bool Debts::discard() {
  if (geteuid() != 0) return false;
  kill_busy_frames();
  std::unique_lock lock(mutex_);
  std::optional<Devices> owed = indebted_keepers_.empty() ? owed_ : std::nullopt;
  lock.unlock();
  const auto is_open = [this](std::uint64_t device) { return mounts_.at(device)->is_open(); };
  if (owed && !std::ranges::all_of(*owed, is_open)) owed.reset();
  std::vector<std::future<bool>> discards;
  for (const std::uint64_t device : owed.value_or(devices_of(mounts_))) {
    if (mounts_.at(device)->is_ours())
      discards.push_back(on_thread([&, device] { return discard_on(mounts_.at(device), !owed); }));
  }
  bool are_all_clean = true;
  for (std::future<bool>& one : discards) are_all_clean &= one.get();
  return destroy_connections_to(ports_of(mounts_)) && are_all_clean;
}

// The proof: behind a shut gate, a flush can end unforced only if nothing is left to send.
bool Debts::discard_on(const std::shared_ptr<const NfsMount>& owed, bool awaits_programs) {
  const NfsMount& mount = *owed;
  const auto begin_flush = [&owed] { return on_thread([owed] { owed->flush(); }); };
  const std::function<void()> fail_requests = mount.prepare_to_fail_requests();
  if (!fail_requests) return is_ready(begin_flush(), longest_forcing);
  const Clock::time_point limit = Clock::now() + longest_discard;
  const Clock::time_point late = Clock::now() + longest_forcing;
  const auto force = [&](bool are_all_asked) {
    tell_bystanders(mount.mount().device, Clock::now() < late ? SIGBUS : SIGKILL, are_all_asked);
    fail_requests();
    std::this_thread::sleep_for(look_period);
  };
  force(true);
  while (awaits_programs && !have_programs_ended() && Clock::now() < late) force(false);
  for (int round = 0; mount.is_open() || round < most_whole_syncs; ++round) {
    const std::future<void> flush = begin_flush();
    const bool is_clean = is_ready(flush, time_for_clean_flush);
    force(!is_clean);
    if (is_clean) break;
    while (!is_ready(flush) && Clock::now() < limit) force(false);
    if (Clock::now() >= limit) return false;
  }
  tell_bystanders(mount.mount().device, SIGBUS, true);
  return true;
}

// The machine has one cache for each file system, and so their unsent bytes go with ours. Asking each of
// their files finds exactly those that have lost any. One that is closed or mapped cannot be asked.
void Debts::tell_bystanders(std::uint64_t device, int signal, bool are_all_asked) {
  const auto tell = [&](pid_t process, std::string_view path) {
    const std::scoped_lock lock(mutex_);
    if (told_.emplace(process, signal).second) tell_of_loss(process, path, signal);
  };
  const auto ask = [device, signal](pid_t process) {
    for (const HeldFile& file : open_files_of(process, {device})) {
      if (!file.is_written()) continue;
      on_thread([file, signal] {
        if (flush_file(file) == Flushed::lost) tell_of_loss(file.process, file.path, signal);
      });
    }
    for (const HeldFile& file : mapped_files_of(process, {device})) {
      if (file.is_written()) return tell_of_loss(process, file.path, signal);
    }
  };
  std::vector<std::future<void>> asked;
  for (const pid_t process : numbers_in("/proc")) {
    if (process == getpid() || process == getppid() || pidfds_.contains(process)) continue;
    if (is_closing_nfs_file(process)) tell(process, "");
    if (are_all_asked) asked.push_back(on_thread([=] { ask(process); }));
  }
  const Clock::time_point limit = Clock::now() + time_for_clean_flush;
  for (const std::future<void>& one : asked) one.wait_until(limit);
}

std::vector<WrittenFile> Debts::written_files() {
  const std::scoped_lock lock(mutex_);
  return {written_.begin(), written_.end()};
}

// Only once the programs have closed theirs can ours be the last.
void Debts::release_files() {
  on_thread([this, self = shared_from_this()] {
    const Clock::time_point late = Clock::now() + 12 * longest_forcing;
    while (!have_programs_ended() && Clock::now() < late) std::this_thread::sleep_for(look_period);
    const std::scoped_lock lock(mutex_);
    for (LeftFile& file : std::exchange(left_, {})) on_thread([file = std::move(file)] { file.release(); });
  });
}

}  // namespace vproc::spawner

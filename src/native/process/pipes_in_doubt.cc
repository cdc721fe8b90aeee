#include "native/process/pipes_in_doubt.h"

#include <algorithm>

#include "native/process/process.h"
#include "procview/real_proc.h"

namespace vproc::native {
namespace {

constexpr Duration review_interval = 20ms, patience_with_leaver = 1s;
constexpr std::size_t most_unchecked = 64;

std::uint64_t start_time_of(pid_t tid) {
  return procview::StatLine(procfs::read(tid, "stat")).number(procview::StatLine::start_time);
}

}  // namespace

PipesInDoubt::PipesInDoubt(Services& services)
    : services_(services), timer_(services.timers, [this] { review(); }) {}

void PipesInDoubt::add(const std::vector<int>& descriptors) {
  const bool was_empty = empty();
  for (const int end : descriptors) {
    if (const auto pipe = procfs::inode_behind(procfs::self, end)) pipes_[*pipe] = {end};
  }
  if (empty()) return;
  timer_.set_within(review_interval);
  if (!was_empty) return;
  for (const auto& [self, process] : services_.processes) {
    if (process->is_starting()) continue;
    for (const auto& thread : process->threads()) {
      if (!thread->is_in_hand()) thread->hold();
    }
  }
}

bool PipesInDoubt::has(pid_t tid, int fd) const {
  const auto file = empty() ? std::nullopt : procfs::inode_behind(tid, fd);
  return file && pipes_.contains(*file);
}

// The daemon's answer may overtake its order to close our end, so a doubt ends only at the next review.
void PipesInDoubt::review() {
  const auto is_over = [this](const auto& entry) {
    const auto& [pipe, doubt] = entry;
    const bool is_being_closed =
        !services_.serves(doubt.descriptor) && procfs::inode_behind(procfs::self, doubt.descriptor) == pipe;
    return !doubt.is_named && !is_being_closed;
  };
  if (!has_leavers()) std::erase_if(pipes_, is_over);
  if (empty()) return;
  for (auto& [pipe, doubt] : pipes_) doubt.is_named = false;
  add(services_.daemon.ask(bridge::ListHomes{.only_in_doubt = true}));
}

void PipesInDoubt::note_leaver(Process& process) {
  if (leaving_threads_.size() >= most_unchecked) forget_ended_leavers();
  for (const auto& thread : process.threads()) {
    const pid_t tid = thread->tracee.tid();
    leaving_threads_.push_back({tid, start_time_of(tid), services_.timers.now(), services_.timers.now(),
                                process.holds_kernel_pipe()});
  }
}

bool PipesInDoubt::has_leaver_with_pipe(Instant left_by) {
  forget_ended_leavers();
  return std::ranges::any_of(leaving_threads_, [&](const LeavingThread& thread) {
    return thread.has_pipe && thread.left_at <= left_by &&
           services_.timers.now() - thread.runnable_at < patience_with_leaver;
  });
}

bool PipesInDoubt::has_leavers() {
  forget_ended_leavers();
  return !leaving_threads_.empty() || std::ranges::any_of(services_.processes, [](const auto& entry) {
    return entry.second->self().is_to_be_forgotten();
  });
}

void PipesInDoubt::forget_ended_leavers() {
  std::vector<LeavingThread> left;
  for (LeavingThread& thread : leaving_threads_) {
    const char state = procfs::status(thread.tid).state;
    if (state == 'R') thread.runnable_at = services_.timers.now();
    if (state != 'Z' && state != 'X' && start_time_of(thread.tid) == thread.start_time)
      left.push_back(thread);
  }
  leaving_threads_ = std::move(left);
}

}  // namespace vproc::native

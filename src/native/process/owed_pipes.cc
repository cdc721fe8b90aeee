#include "native/process/owed_pipes.h"

#include <algorithm>

#include "files/pipe_room.h"
#include "native/process/process.h"

namespace vproc::native {
namespace {

// A filter cannot be taken away, and slows whatever has those numbers later.
constexpr std::uint32_t most_steps = 2000;

void begin_stepping(Process& process) {
  process.owed.steps = 0;
  process.owed.needs_steps = true;
  for (const auto& thread : process.threads()) {
    process.services().regulars->dismiss(thread->tracee.tid());
    if (!thread->is_in_hand()) thread->hold();
  }
}

}  // namespace

bool OwedReader::wants_filter() const { return needs_steps && steps > most_steps; }

void OwedPipes::on(const bridge::OwePipe& news) {
  const auto inode = procfs::inode_behind(procfs::self, news.descriptor);
  if (!inode) return;
  if (!news.is_owed) return void(pipes_.erase(*inode));
  Pipe& pipe = pipes_[*inode] = {news.descriptor};
  for (const auto& [self, process] : services_.processes) {
    if (reads(*process, *inode, pipe)) begin_stepping(*process);
  }
}

bool OwedPipes::reads(const Process& process, const procfs::Inode& inode, Pipe& pipe) {
  if (process.is_starting()) return false;
  const auto [known, is_new] = pipe.is_read_by.try_emplace(process.self().key());
  if (is_new) known->second = process.ends_held_of(inode).contains(Direction::in);
  return known->second;
}

bool OwedPipes::must_step(const Process& process) {
  return process.owed.needs_steps &&
         std::ranges::any_of(pipes_, [&](auto& pipe) { return reads(process, pipe.first, pipe.second); });
}

// The daemon closes our end without a word if it takes the pipe out of the kernel, or loses it.
bool OwedPipes::holds_up(const Process& process) {
  std::erase_if(pipes_, [](const auto& pipe) {
    return procfs::inode_behind(procfs::self, pipe.second.write_end) != pipe.first;
  });
  return std::ranges::any_of(pipes_, [&](auto& pipe) {
    return reads(process, pipe.first, pipe.second) && !files::is_well_filled(pipe.second.write_end);
  });
}

void OwedPipes::note_copy(Process& process, pid_t tid, int fd) const {
  const auto file = pipes_.empty() ? std::nullopt : procfs::inode_behind(tid, fd);
  if (file && has(*file)) begin_stepping(process);
}

void OwedPipes::on_executed(Process& process) {
  begin_stepping(process);
  for (auto& [inode, pipe] : pipes_) pipe.is_read_by.erase(process.self().key());
}

}  // namespace vproc::native

#include "procview/directory.h"

#include <algorithm>

namespace vproc::procview {

void Directory::add_thread(const Program& program, std::int32_t real_pid, ThreadIds thread) {
  const std::scoped_lock lock(mutex_);
  if (thread.real == real_pid) programs_[real_pid] = program;
  programs_[real_pid].threads.push_back(thread);
  leaders_[thread.real] = real_pid;
}

void Directory::remove_thread(std::int32_t real) {
  const std::scoped_lock lock(mutex_);
  const auto leader = leaders_.extract(real);
  const auto program = leader ? programs_.find(leader.mapped()) : programs_.end();
  if (program == programs_.end()) return;
  std::erase_if(program->second.threads, [real](const ThreadIds& thread) { return thread.real == real; });
  if (program->first == real) programs_.erase(program);
}

void Directory::confine(std::int32_t real_pid) {
  const std::scoped_lock lock(mutex_);
  if (const auto found = programs_.find(real_pid); found != programs_.end()) found->second.is_confined = true;
}

std::optional<Program> Directory::with_thread(std::int32_t real) const {
  const std::scoped_lock lock(mutex_);
  const auto leader = leaders_.find(real);
  const auto program = leader == leaders_.end() ? programs_.end() : programs_.find(leader->second);
  if (program == programs_.end()) return std::nullopt;
  return program->second;
}

std::vector<Program> Directory::with_pids(std::vector<std::uint32_t> pids) const {
  std::ranges::sort(pids);
  std::vector<Program> found;
  const std::scoped_lock lock(mutex_);
  for (const auto& [real_pid, program] : programs_) {
    if (std::ranges::binary_search(pids, program.pid)) found.push_back(program);
  }
  return found;
}

}  // namespace vproc::procview

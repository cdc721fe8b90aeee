#include "native/process/unseen_looks.h"

#include <algorithm>

#include "likeness/shared_folders.h"
#include "likeness/sighting.h"
#include "native/process/process.h"

namespace vproc::native {

bool UnseenLooks::allow() {
  review();
  const auto& shared = services_.shared_paths();
  if (shared == nullptr || !services_.places || !are_harmless() || !shared->tmpdir().is_surely_there())
    return false;
  may_exist_ = true;
  return true;
}

// A FIFO that leads to another node of this machine carries news, so its opening must be seen.
bool UnseenLooks::are_harmless() const {
  const bool compares = !services_.is_on_jobs_model && likeness::is_anything_compared(*services_.places);
  return !are_forbidden_ && !compares && services_.shared_paths()->covered.empty() &&
         !services_.has_neighbours() && !services_.proxies.has_files() && !services_.proxies.has_folders();
}

void UnseenLooks::review() {
  if (services_.shared_paths() == nullptr || !services_.places) return;
  if (mount_changes_.take()) look_at_mounts();
  if (!may_exist_ || are_harmless()) return;
  may_exist_ = false;
  for (const auto& [self, process] : services_.processes) want(*process);
}

void UnseenLooks::forbid() {
  are_forbidden_ = true;
  review();
}

void UnseenLooks::look_at_mounts() {
  const mounts::Declarations& declared = services_.shared_paths()->mounts().declared();
  const OrErrno<os::Mounts> all = os::read_mounts();
  const auto needs_screen = [&](const mounts::Mount& mount) { return mounts::needs_screen(mount, declared); };
  are_forbidden_ |= !all || all->empty() || std::ranges::any_of(*all, needs_screen) ||
                    services_.shared_paths()->mounts().has_bare_folder();
  if (!all) return;
  const std::set<std::string> before =
      std::exchange(shared_mounts_, likeness::undeclared_mounts(*all, declared, *services_.places));
  has_lost_mount_ |=
      std::ranges::any_of(before, [&](const std::string& path) { return likeness::lacks_mount(*all, path); });
  services_.note_if_on_model(services_.is_on_jobs_model);
}

void UnseenLooks::want(Process& process) {
  if (process.traits.looks != LookState::unseen) return;
  process.traits.looks = LookState::wanted;
  if (process.is_starting() || !process.is_running()) return;
  for (const auto& thread : process.threads()) {
    if (!thread->is_in_hand()) thread->hold();
  }
  process.open_files.note_opening(/*is_for_writing=*/false);
  if (!process.may_be_executing()) services_.circles.join_by_pipes(process);
}

void UnseenLooks::look_for_wait_at_fifo(Process& process) {
  const auto waits = [](const auto& thread) {
    return !thread->is_in_hand() && procfs::waits_at_fifo(thread->tracee.tid());
  };
  if (process.traits.looks == LookState::unseen && !process.is_starting() &&
      std::ranges::any_of(process.threads(), waits))
    want(process);
}

}  // namespace vproc::native

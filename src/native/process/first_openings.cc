#include "native/process/first_openings.h"

#include <linux/kcmp.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include "native/process/process.h"
#include "native/process/sharers.h"

namespace vproc::native {
namespace {

constexpr Duration closes_noticed_within = 100ms;

bool is_same_opening(const RealFd& ours, pid_t tid, int fd) {
  return syscall(SYS_kcmp, getpid(), tid, KCMP_FILE, ours.get(), fd) == 0;
}

}  // namespace

void FirstOpenings::add(int fd, Stream first) {
  RealFd opening = RealFd::borrow(process_.real_pid(), fd);
  if (!opening || first == nullptr) throw Refusal("a folder that it shares cannot be set up");
  held_.push_back({std::make_shared<Folder>(Folder{std::move(opening), std::move(first)}), fd});
  review_later();
}

void FirstOpenings::inherit(const FirstOpenings& parents) {
  held_ = parents.held_;
  review_later();
}

Stream FirstOpenings::behind(pid_t tid, int fd) const {
  for (const Held& held : held_) {
    if (is_same_opening(held.folder->opening, tid, fd)) return held.folder->first;
  }
  return nullptr;
}

// One look can miss a descriptor that is getting another number.
bool FirstOpenings::is_open(Held& held) const {
  bool is_found = is_same_opening(held.folder->opening, process_.real_pid(), held.fd);
  const auto look = [&](pid_t tid, int fd) {
    if (is_found || !is_same_opening(held.folder->opening, tid, fd)) return;
    is_found = true;
    held.fd = fd;
  };
  for (int looks = 0; looks < 2 && !is_found; ++looks) is_found |= !look_at_descriptors(process_, look);
  return is_found;
}

// kcmp would wait for an execve.
void FirstOpenings::drop_closed() {
  if (process_.is_running() && !process_.is_starting() && !process_.may_be_executing()) {
    for (auto held = held_.begin(); held != held_.end();)
      held = is_open(*held) ? held + 1 : held_.erase(held);
  }
  review_later();
}

void FirstOpenings::review_later() {
  if (held_.empty()) return;
  if (timer_ == nullptr)
    timer_ = std::make_unique<Timer>(process_.services().timers, [this] { drop_closed(); });
  timer_->set_within(closes_noticed_within);
}

}  // namespace vproc::native

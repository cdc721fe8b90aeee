#include "native/process/circles.h"

#include "native/process/process.h"
#include "native/process/sharers.h"

namespace vproc::native {

// Some runtimes give their children sockets for pipes.
void Circles::join_by_pipes(Process& process) {
  if (services_.shared_paths() == nullptr) return;
  if (by_pipe_.size() > most_pipes_) forget_closed_pipes();
  look_at_descriptors(process, [&](pid_t tid, int fd) {
    const auto inode = procfs::inode_behind(tid, fd);
    if (inode && (inode->type == S_IFIFO || inode->type == S_IFSOCK)) join(process, *inode);
  });
}

void Circles::join(Process& process, const procfs::Inode& pipe) {
  // A proxy is a pipe too, whatever it stands for.
  if (const auto proxy = services_.proxies.find(pipe);
      proxy != nullptr && proxy->carrier() != Carrier::channel)
    return;
  const Circle former = process.circle;
  const Circle circle =
      by_pipe_.try_emplace(pipe, former != Circle::none ? former : Circle{++circles_}).first->second;
  if (circle == former) return;
  process.circle = circle;
  if (former != Circle::none) {
    for (auto& [inode, its] : by_pipe_) its = its == former ? circle : its;
    for (const auto& [self, other] : services_.processes)
      other->circle = other->circle == former ? circle : other->circle;
  }
  if (is_due(process, Sweep::flush)) services_.outflow.forget_pipes_allowances();
}

void Circles::forget_closed_pipes() {
  std::set<procfs::Inode> open = services_.open_files();
  open.merge(services_.open_files());  // One look can miss a descriptor that is getting another number.
  std::erase_if(by_pipe_, [&](const auto& entry) {
    return !open.contains(entry.first) && services_.proxies.find(entry.first) == nullptr;
  });
  most_pipes_ = std::max(most_pipes_, 2 * by_pipe_.size());
}

Circle Circles::circle_of(const procfs::Inode& pipe) const {
  const auto known = by_pipe_.find(pipe);
  return known == by_pipe_.end() ? Circle::none : known->second;
}

std::vector<Process*> Circles::due_in(Circle circle, Sweep sweep) const {
  std::vector<Process*> due;
  if (circle == Circle::none) return due;
  for (const auto& [self, process] : services_.processes) {
    if (process->circle == circle && process->open_files.is_due(sweep)) due.push_back(process);
  }
  return due;
}

bool Circles::is_due(const Process& process, Sweep sweep) const {
  return process.open_files.is_due(sweep) || !due_in(process.circle, sweep).empty();
}

bool Circles::is_due(const procfs::Inode& pipe, Sweep sweep) const {
  return !due_in(circle_of(pipe), sweep).empty();
}

bool Circles::is_due_for_file(Process& process, Sweep sweep, std::optional<std::uint64_t> inode) const {
  const auto may_have_it = [inode](Process* member) { return !inode || member->open_files.may_have(*inode); };
  if (process.circle == Circle::none) return process.open_files.is_due(sweep) && may_have_it(&process);
  return std::ranges::any_of(due_in(process.circle, sweep), may_have_it);
}

std::weak_ptr<void> Circles::sweep_for(Process& process, Sweep sweep) {
  if (!is_due(process, sweep)) return {};
  const auto token = services_.make_token([this, key = process.self().key()] { services_.wake(key); });
  if (process.circle == Circle::none) process.open_files.request(sweep, token);
  for (Process* member : due_in(process.circle, sweep)) member->open_files.request(sweep, token);
  return token;
}

void Circles::after(Sweep sweep, const procfs::Inode& pipe, std::function<void()> then) {
  const std::vector<Process*> due = due_in(circle_of(pipe), sweep);
  if (due.empty() && waiting_ == 0) return then();
  ++waiting_;
  const auto token = services_.make_token([this, then = std::move(then)] {
    --waiting_;
    then();
  });
  for (Process* member : due) member->open_files.request(sweep, token);
}

}  // namespace vproc::native

#include "native/process/seats.h"

#include <poll.h>
#include <sys/stat.h>

#include "native/process/process.h"
#include "native/process/surroundings.h"

namespace vproc::native {
namespace {

bool writes_to(pid_t pid, const procfs::Inode& pipe) {
  return std::ranges::any_of(procfs::numbers_in(pid, "fd"), [&](int fd) {
    return procfs::inode_behind(pid, fd) == pipe && is_written(pid, fd);
  });
}

// As the pipe has which make gives to all its children but one.
bool has_input_ended(const Process& process) {
  const RealFd pipe = RealFd::borrow(process.real_pid(), STDIN_FILENO);
  pollfd state{.fd = pipe.get(), .events = POLLIN};
  return poll(&state, 1, 0) != 0 && state.revents == POLLHUP;
}

}  // namespace

NodeId Seats::own() const { return own_ != no_node ? own_ : process_.self().node(); }

std::string Seats::why_here() const {
  return has_given_up_node_ ? "it began beside the stage that feeds it, in a pipeline" : "";
}

// An input that it merely inherits, or that its parent feeds, does not make it a stage.
void Seats::look_at_input() {
  if (process_.self().job().place != PlacePolicy::automatic) return;
  const auto input = procfs::inode_behind(process_.real_pid(), STDIN_FILENO);
  if (!input || input->type != S_IFIFO || input == parents_input_ ||
      process_.services().proxies.find(*input) != nullptr)
    return;
  const Pid pid = process_.self().pid();
  const std::shared_ptr<Table> family = parents_.lock();
  if (family != nullptr && writes_to(family->parent, *input)) {
    if (family->in_own_seat == pid) family->its_input = input;
    return;
  }
  if (has_input_ended(process_)) return;
  has_given_up_node_ |= own() != process_.self().node();
  own_ = no_node;
  if (family != nullptr) family->vacate(pid);
}

void Seats::before_fork() {
  if (childrens_ == nullptr) {
    if (process_.lineage.is_forked) look_at_input();
    childrens_ = std::make_shared<Table>(Table{.parent = process_.real_pid()});
  }
  // After `exec > >(tee log)`, that child is a later stage of its parent's.
  Table& table = *childrens_;
  const auto goes_to_child = [&](int fd) {
    return procfs::inode_behind(table.parent, fd) == table.its_input;
  };
  if (table.in_own_seat && table.its_input && (goes_to_child(STDOUT_FILENO) || goes_to_child(STDERR_FILENO)))
    table.vacate(*table.in_own_seat);
}

NodeId Seats::offer() const {
  if (!childrens_->in_own_seat) return own();
  return childrens_->vacant.empty() ? no_node : childrens_->vacant.back();
}

void Seats::give(Process& child, NodeId seat, bool is_ours) {
  child.seats.own_ = seat;
  child.seats.parents_ = childrens_;
  child.seats.parents_input_ = procfs::inode_behind(process_.real_pid(), STDIN_FILENO);
  Table& table = *childrens_;
  const Pid pid = child.self().pid();
  if (!table.in_own_seat) {
    if (is_ours) table.in_own_seat = pid;
    if (own_ != no_node && process_.self().job().place == PlacePolicy::automatic) own_ = seat;
    return;
  }
  if (!table.vacant.empty()) table.vacant.pop_back();
  // A child that leaves no zombie is never seen to end.
  const ChildHandling& handling = process_.traits.children;
  if (is_ours && !handling.ignored && !handling.no_zombies) table.taken[pid] = seat;
}

void Seats::vacate(Pid child) {
  if (childrens_ != nullptr) childrens_->vacate(child);
}

void Seats::Table::vacate(Pid child) {
  if (in_own_seat == child) {
    in_own_seat.reset();
    its_input.reset();
  } else if (const auto seat = taken.extract(child)) {
    vacant.push_back(seat.mapped());
  }
}

}  // namespace vproc::native

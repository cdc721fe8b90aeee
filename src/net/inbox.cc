#include "net/inbox.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <algorithm>

namespace vproc::net {

Outcome<std::unique_ptr<Inbox>> Inbox::open(Poller& poller) {
  Fd bell(::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC));
  if (!bell) return system_failure("cannot make an eventfd");
  return std::unique_ptr<Inbox>(new Inbox(poller, std::move(bell)));
}

Inbox::Inbox(Poller& poller, Fd bell) : poller_(poller), bell_(std::move(bell)) {
  poller_.watch(bell_.get(), EPOLLIN, *this);
}

Inbox::~Inbox() {
  poller_.forget(bell_.get());
  take_all();
}

void Inbox::post(Task task) {
  leave(std::move(task));
  ::eventfd_write(bell_.get(), 1);
}

void Inbox::leave(Task task) {
  auto* const letter = new Letter{std::move(task), latest_};
  while (!latest_.compare_exchange_weak(letter->earlier, letter)) {
  }
}

void Inbox::run_all() {
  for (const Task& task : take_all()) task();
}

void Inbox::on_ready(std::uint32_t) {
  eventfd_t rings = 0;
  ::eventfd_read(bell_.get(), &rings);
  run_all();
}

std::vector<Inbox::Task> Inbox::take_all() {
  std::vector<Task> tasks;
  for (std::unique_ptr<Letter> letter(latest_.exchange(nullptr)); letter; letter.reset(letter->earlier))
    tasks.push_back(std::move(letter->task));
  std::ranges::reverse(tasks);
  return tasks;
}

}  // namespace vproc::net

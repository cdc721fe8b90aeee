#include "daemon/fault_injector.h"

namespace vproc {

FaultInjector::FaultInjector(Timers& timers, std::shared_ptr<net::Faults> faults, NodeId self)
    : timers_(timers),
      self_(self),
      faults_(std::move(faults)),
      ours_(faults_ ? &faults_->of(self) : nullptr),
      random_(number_of(self)),
      timer_(timers, [this] { release(); }) {}

void FaultInjector::delay(std::function<void()> send) {
  const Duration delay = 1ms * ours_->delay_ms;
  delayed_.emplace_back(timers_.now() + delay, std::move(send));
  timer_.set_within(delay);
}

void FaultInjector::release() {
  for (; !delayed_.empty() && delayed_.front().first <= timers_.now(); delayed_.pop_front())
    delayed_.front().second();
  if (!delayed_.empty()) timer_.set(delayed_.front().first - timers_.now());
}

}  // namespace vproc

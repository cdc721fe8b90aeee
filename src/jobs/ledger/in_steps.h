// Work for each of many jobs, done a few at a time, so that it holds up no client.
#pragma once

#include <set>

#include "base/timers.h"

namespace vproc::ledger {

inline constexpr std::size_t jobs_in_a_step = 200;
inline constexpr Duration between_steps = 5ms;

template <class Key>
class InSteps {
 public:
  InSteps(Timers& timers, std::function<void(Key)> work)
      : work_(std::move(work)), timer_(timers, [this] { step(); }) {}

  void add(Key key) {
    waiting_.insert(waiting_.end(), key);
    if (!timer_.is_set()) timer_.set(0s);
  }
  void add_all(const std::set<Key>& keys) {
    for (const Key key : keys) add(key);
  }
  bool remove(Key key) { return waiting_.erase(key) != 0; }
  std::size_t size() const { return waiting_.size(); }

 private:
  // It goes round, so that every key has its turn however often others are added again.
  void step() {
    for (std::size_t left = jobs_in_a_step; left > 0 && !waiting_.empty(); --left) {
      const auto next = waiting_.upper_bound(last_);
      last_ = waiting_.extract(next == waiting_.end() ? waiting_.begin() : next).value();
      work_(last_);
    }
    if (!waiting_.empty()) timer_.set(between_steps);
  }

  std::function<void(Key)> work_;
  std::set<Key> waiting_;
  Key last_{};
  Timer timer_;
};

}  // namespace vproc::ledger

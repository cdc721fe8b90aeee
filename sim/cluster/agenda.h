// True time in a simulation, and what is to happen next.
#pragma once

#include <algorithm>
#include <functional>
#include <vector>

#include "base/timers.h"

namespace vproc::sim {

class Agenda {
 public:
  using Action = std::function<void()>;

  Duration now() const { return now_; }

  // Actions that are due together run in the order they were added.
  void after(Duration delay, Action action) {
    heap_.push_back({now_ + delay, next_order_++, std::move(action)});
    std::ranges::push_heap(heap_, later);
  }

  // Runs the next action, unless it is due after `limit`, in which case time moves to `limit`.
  bool step(Duration limit) {
    if (heap_.empty() || heap_.front().at > limit) {
      now_ = std::max(now_, limit);
      return false;
    }
    std::ranges::pop_heap(heap_, later);
    const Entry entry = std::move(heap_.back());
    heap_.pop_back();
    now_ = entry.at;
    entry.action();
    return true;
  }

 private:
  struct Entry {
    Duration at;
    std::uint64_t order;
    Action action;
  };
  static constexpr auto later = [](const Entry& a, const Entry& b) {
    return a.at != b.at ? a.at > b.at : a.order > b.order;
  };

  std::vector<Entry> heap_;
  Duration now_{};
  std::uint64_t next_order_ = 0;
};

}  // namespace vproc::sim

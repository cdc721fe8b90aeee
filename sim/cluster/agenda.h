// True time in a simulation, and what is to happen next.
#pragma once

#include <algorithm>
#include <functional>
#include <utility>
#include <vector>

#include "base/timers.h"

namespace vproc::sim {

class Agenda {
 public:
  using Action = std::function<void()>;

  Duration now() const { return now_; }

  // Actions that are due together run in the order they were added.
  void after(Duration delay, Action action) {
    if (free_slots_.empty()) {
      free_slots_.push_back(actions_.size());
      actions_.emplace_back();
    }
    actions_[free_slots_.back()] = std::move(action);
    heap_.push_back({now_ + delay, next_order_++, free_slots_.back()});
    free_slots_.pop_back();
    std::ranges::push_heap(heap_, later);
  }

  // Runs the next action, unless it is due after `limit`, in which case time moves to `limit`.
  bool step(Duration limit) {
    if (heap_.empty() || heap_.front().at > limit) {
      now_ = std::max(now_, limit);
      return false;
    }
    std::ranges::pop_heap(heap_, later);
    const Entry entry = heap_.back();
    heap_.pop_back();
    free_slots_.push_back(entry.slot);
    now_ = entry.at;
    std::exchange(actions_[entry.slot], nullptr)();
    return true;
  }

 private:
  struct Entry {
    Duration at;
    std::uint64_t order;
    std::size_t slot;
  };
  static constexpr auto later = [](const Entry& a, const Entry& b) {
    return a.at != b.at ? a.at > b.at : a.order > b.order;
  };

  std::vector<Entry> heap_;
  std::vector<Action> actions_;  // Apart from the heap, whose entries move at every step.
  std::vector<std::size_t> free_slots_;
  Duration now_{};
  std::uint64_t next_order_ = 0;
};

}  // namespace vproc::sim

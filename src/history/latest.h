// The last few things that concern one other node, which are those that its death may put in question.
#pragma once

#include <deque>
#include <utility>

#include "base/timers.h"

namespace vproc::history {

template <class Item>
class Latest {
 public:
  // A node whose messages do not arrive has its verdict well within this time, and is granted nothing more.
  static constexpr Duration span = 30s;
  static constexpr std::size_t most = 1024;

  void add(Instant now, Item item) {
    while (items_.size() == most || (!items_.empty() && now - items_.front().first > span))
      items_.pop_front();
    items_.emplace_back(now, std::move(item));
  }
  bool is_stale(Instant now) const { return items_.empty() || now - items_.back().first > span; }
  auto begin() const { return items_.begin(); }
  auto end() const { return items_.end(); }

 private:
  std::deque<std::pair<Instant, Item>> items_;
};

}  // namespace vproc::history

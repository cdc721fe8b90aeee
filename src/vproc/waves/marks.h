// The calls that a process or a group has already had, which is what makes repeating one harmless.
#pragma once

#include <algorithm>
#include <vector>

#include "base/timers.h"
#include "base/wire.h"
#include "vproc/types.h"

namespace vproc {

// A caller has one call outstanding, so its highest sequence number stands for all its calls.
class Marks {
 public:
  // Marks age by ticks of a running node, so that a pause of any length expires none.
  static constexpr Duration tick = 60s;
  static constexpr std::uint8_t lifetime = 10;

  bool covers(RequestId id) const {
    const auto mark = std::ranges::lower_bound(marks_, id.caller, {}, &Mark::caller);
    return mark != marks_.end() && mark->caller == id.caller && mark->sequence >= id.sequence;
  }
  void add(RequestId id) { put({id.caller, id.sequence, lifetime}); }
  void merge(const Marks& other) {
    for (const Mark& mark : other.marks_) {
      if (!covers({mark.caller, mark.sequence})) put(mark);
    }
  }
  void age() {
    for (Mark& mark : marks_) mark.ticks_left -= mark.ticks_left > 0 ? 1 : 0;
    std::erase_if(marks_, [](const Mark& mark) { return mark.ticks_left == 0; });
  }
  std::size_t size() const { return marks_.size(); }

  void write(Writer& out) const { out(marks_); }
  void read(Reader& in) {
    in(marks_);
    if (!std::ranges::is_sorted(marks_, {}, &Mark::caller)) in.reject();
  }

 private:
  struct Mark {
    std::uint64_t caller;
    std::uint64_t sequence;
    std::uint8_t ticks_left;
  };

  void put(const Mark& mark) {
    const auto place = std::ranges::lower_bound(marks_, mark.caller, {}, &Mark::caller);
    if (place == marks_.end() || place->caller != mark.caller) {
      marks_.insert(place, mark);
    } else if (place->sequence <= mark.sequence) {
      *place = mark;
    }
  }

  std::vector<Mark> marks_;  // In order of caller.
};

}  // namespace vproc

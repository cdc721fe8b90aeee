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
  bool covers(RequestId id, ViewNumber begun_in) const { return begun_in < founded_in_ || covers(id); }
  // The group was empty at some time in this view, once that had settled. So no member has been one
  // throughout a call that began earlier, of which a new tracker may know nothing.
  void found_in(ViewNumber view) { founded_in_ = std::max(founded_in_, view); }
  void add(RequestId id) { put({id.caller, id.sequence, lifetime}); }
  void merge(const Marks& other) {
    found_in(other.founded_in_);
    merge_calls(other);
  }
  // All that holds for another group too.
  void merge_calls(const Marks& other) {
    for (const Mark& mark : other.marks_) {
      if (!covers({mark.caller, mark.sequence})) put(mark);
    }
  }
  void age() {
    for (Mark& mark : marks_) mark.ticks_left -= mark.ticks_left > 0 ? 1 : 0;
    std::erase_if(marks_, [](const Mark& mark) { return mark.ticks_left == 0; });
  }
  std::size_t size() const { return marks_.size(); }
  bool empty() const { return marks_.empty() && founded_in_ == 0; }

  void write(Writer& out) const { out(marks_, founded_in_); }
  void read(Reader& in) {
    in(marks_, founded_in_);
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
  ViewNumber founded_in_ = 0;
};

}  // namespace vproc

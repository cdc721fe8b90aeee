// The calls that a process or a group has already had, which is what makes repeating one harmless.
#pragma once

#include <algorithm>
#include <vector>

#include "base/memory_account.h"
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
  // A user may repeat a client's call at any time, so its mark outlasts that. Only this many do.
  static constexpr std::size_t most_lasting = 4096;

  bool covers(RequestId id) const {
    const Mark* mark = find(id.caller);
    return mark != nullptr && mark->sequence >= id.sequence;
  }
  // Whether a member's queue was full, so that the call is covered although it was not delivered to all.
  bool was_refused(RequestId id) const {
    const Mark* mark = find(id.caller);
    return mark != nullptr && mark->sequence == id.sequence && mark->was_refused;
  }
  void note_refusal(RequestId id) { put({id.caller, id.sequence, 0, true}); }
  bool covers(RequestId id, ViewNumber begun_in) const { return begun_in < founded_in_ || covers(id); }
  // The group was empty at some time in this view, once that had settled. So no member has been one
  // throughout a call that began earlier, of which a new tracker may know nothing.
  void found_in(ViewNumber view) { founded_in_ = std::max(founded_in_, view); }
  void add(RequestId id) { put({id.caller, id.sequence}); }
  void merge(const Marks& other) {
    found_in(other.founded_in_);
    merge_calls(other);
  }
  // All that holds for another group too.
  void merge_calls(const Marks& other) {
    for (const Mark& mark : other.marks_) {
      if (mark.was_refused || !covers({mark.caller, mark.sequence})) put(mark);
    }
  }
  void age() {
    std::vector<std::uint32_t> lasting;
    for (Mark& mark : marks_) {
      if (++mark.ticks >= lifetime && mark.is_lasting()) lasting.push_back(mark.ticks);
    }
    std::ranges::sort(lasting);
    const std::uint32_t too_old = lasting.size() > most_lasting ? lasting[most_lasting] : UINT32_MAX;
    std::erase_if(marks_,
                  [&](const Mark& mark) { return mark.ticks >= (mark.is_lasting() ? too_old : lifetime); });
    marks_.shrink_to_fit();
    recharge();
  }
  // A copy is charged to nobody until it is given an account too.
  void charge_to(MemoryAccount& account) {
    if (!bill_.charge.has_account()) bill_.charge = Charge(&account);
    recharge();
  }
  // If so, whoever would add to them or copy them should be refused.
  bool is_swollen() const { return marks_.size() > uncharged && bill_.charge.is_account_full(); }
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
    std::uint32_t ticks = 0;
    bool was_refused = false;

    // A caller outside any process has the top bit, and a name that a user gives stands for a single call.
    bool is_lasting() const { return caller >> 63 != 0 && sequence == 1; }
  };

  struct Bill {  // Stays with its Marks.
    Bill() = default;
    Bill(const Bill& /*other*/) noexcept {}
    Bill& operator=(const Bill& /*other*/) noexcept { return *this; }
    Charge charge;
  };
  static constexpr std::size_t uncharged = 32;

  void recharge() { bill_.charge.set(marks_.size() > uncharged ? marks_.capacity() * sizeof(Mark) : 0); }

  const Mark* find(std::uint64_t caller) const {
    const auto mark = std::ranges::lower_bound(marks_, caller, {}, &Mark::caller);
    return mark != marks_.end() && mark->caller == caller ? &*mark : nullptr;
  }

  void put(const Mark& mark) {
    const auto place = std::ranges::lower_bound(marks_, mark.caller, {}, &Mark::caller);
    if (place == marks_.end() || place->caller != mark.caller) {
      marks_.insert(place, mark);
      recharge();
    } else if (place->sequence <= mark.sequence) {
      const bool was_refused = place->sequence == mark.sequence && place->was_refused;
      *place = mark;
      place->was_refused |= was_refused;
    }
  }

  std::vector<Mark> marks_;  // In order of caller.
  ViewNumber founded_in_ = 0;
  Bill bill_;
};

}  // namespace vproc

// The calls that a process or a group has already had, which is what makes repeating one harmless.
#pragma once

#include <algorithm>
#include <array>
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
  // The sequence number of a call that a user has named. When its mark goes it leaves a trace, by which a
  // repeat is refused. Other calls' traces may add up to the same, so a trace cannot prove a delivery.
  static constexpr std::uint64_t named_call = UINT32_MAX;

  bool covers(RequestId id) const {
    const Mark* mark = find(id.caller);
    return mark != nullptr ? mark->sequence >= id.sequence : has_trace_of(id);
  }
  // Whether the call is covered although it may not have reached all: a member's queue was full, or only a
  // trace of it is left.
  bool was_refused(RequestId id) const {
    const Mark* mark = find(id.caller);
    return mark != nullptr ? mark->sequence == id.sequence && mark->was_refused : has_trace_of(id);
  }
  void note_refusal(RequestId id) { put({id.caller, id.sequence, 0, true}); }
  bool covers(RequestId id, ViewNumber begun_in) const { return begun_in < founded_in_ || covers(id); }
  // The group was empty at some time after every node had this view. So no member has been one
  // throughout a call that began earlier, of which a new tracker may know nothing.
  void found_in(ViewNumber view) { founded_in_ = std::max(founded_in_, view); }
  void add(RequestId id) { put({id.caller, id.sequence, 0, was_refused(id)}); }
  void merge(const Marks& other) {
    found_in(other.founded_in_);
    merge_calls(other);
  }
  // All that holds for another group too.
  void merge_calls(const Marks& other) {
    for (const Mark& mark : other.marks_) {
      if (mark.was_refused || !covers({mark.caller, mark.sequence})) put(mark);
    }
    if (!other.traces_.empty()) traces_.resize(trace_bytes);
    for (std::size_t at = 0; at < other.traces_.size(); ++at) traces_[at] |= other.traces_[at];
  }
  void age() {
    std::vector<std::uint32_t> lasting;
    for (Mark& mark : marks_) {
      if (++mark.ticks >= lifetime && mark.is_lasting()) lasting.push_back(mark.ticks);
    }
    std::ranges::sort(lasting);
    const std::uint32_t too_old = lasting.size() > most_lasting ? lasting[most_lasting] : UINT32_MAX;
    for (const Mark& mark : marks_) {
      if (mark.sequence == named_call && mark.ticks >= too_old) leave_trace(mark.caller);
    }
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
  bool empty() const { return marks_.empty() && traces_.empty() && founded_in_ == 0; }

  void write(Writer& out) const { out(marks_, traces_, founded_in_); }
  void read(Reader& in) {
    in(marks_, traces_, founded_in_);
    if (!traces_.empty() && traces_.size() != trace_bytes) in.reject();
    if (!std::ranges::is_sorted(marks_, {}, &Mark::caller)) in.reject();
  }

 private:
  struct Mark {
    std::uint64_t caller;
    std::uint64_t sequence;
    std::uint32_t ticks = 0;
    bool was_refused = false;

    // A caller outside any process has the top bit, and a name that a user gives stands for a single call.
    bool is_lasting() const { return caller >> 63 != 0 && (sequence == 1 || sequence == named_call); }
  };

  struct Bill {  // Stays with its Marks.
    Bill() = default;
    Bill(const Bill& /*other*/) noexcept {}
    Bill& operator=(const Bill& /*other*/) noexcept { return *this; }
    Charge charge;
  };
  static constexpr std::size_t uncharged = 32;

  void recharge() {
    bill_.charge.set(traces_.size() + (marks_.size() > uncharged ? marks_.capacity() * sizeof(Mark) : 0));
  }

  // The traces are a Bloom filter. A caller is a hash already, so its parts choose the bits.
  static constexpr std::size_t trace_bytes = 64 << 10;
  static std::array<std::size_t, 3> bits_of(std::uint64_t caller) {
    constexpr std::size_t bits = 8 * trace_bytes;
    return {caller % bits, caller / bits % bits, caller / bits / bits % bits};
  }
  void leave_trace(std::uint64_t caller) {
    traces_.resize(trace_bytes);
    for (const std::size_t bit : bits_of(caller))
      traces_[bit / 8] |= static_cast<std::uint8_t>(1U << bit % 8);
  }
  bool has_trace_of(RequestId id) const {
    const auto is_set = [this](std::size_t bit) { return (traces_[bit / 8] >> bit % 8 & 1) != 0; };
    return id.sequence == named_call && !traces_.empty() && std::ranges::all_of(bits_of(id.caller), is_set);
  }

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

  std::vector<Mark> marks_;           // In order of caller.
  std::vector<std::uint8_t> traces_;  // Empty until there is one.
  ViewNumber founded_in_ = 0;
  Bill bill_;
};

}  // namespace vproc

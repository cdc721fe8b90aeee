// The signals that a process has received and not yet taken, in order of arrival. They never merge.
#pragma once

#include <array>
#include <deque>
#include <optional>

#include "base/memory_account.h"
#include "vproc/signal.h"

namespace vproc {

class PendingSignals {
 public:
  // A queue of up to this many is part of what any process costs.
  static constexpr std::size_t uncharged = 16;

  explicit PendingSignals(MemoryAccount& account) : charge_(&account) {}

  SignalMask mask() const { return mask_; }
  const std::deque<SignalInfo>& all() const { return queue_; }

  SignalMask mask_after_first() const {
    const int first = queue_.front().signal;
    return counts_.at(first - 1) > 1 ? mask_ : mask_ & ~bit_of(first);
  }

  void push(const SignalInfo& info) {
    queue_.push_back(info);
    ++count(info.signal);
    mask_ |= bit_of(info.signal);
    recharge();
  }

  void put_back(const SignalInfo& info) {
    push(info);
    queue_.pop_back();
    queue_.push_front(info);
  }

  const SignalInfo* first_in(SignalMask wanted) const {
    return (mask_ & wanted) == 0 ? nullptr : &*find(wanted);
  }

  std::optional<SignalInfo> take_first_in(SignalMask wanted) {
    if ((mask_ & wanted) == 0) return std::nullopt;
    const auto first = find(wanted);
    const SignalInfo info = *first;
    queue_.erase(first);
    if (--count(info.signal) == 0) mask_ &= ~bit_of(info.signal);
    ticks_waited = 0;
    recharge();
    return info;
  }

  void discard(SignalMask unwanted) {
    if ((mask_ & unwanted) == 0) return;
    std::erase_if(queue_, [&](const SignalInfo& info) {
      if ((bit_of(info.signal) & unwanted) == 0) return false;
      count(info.signal) = 0;
      return true;
    });
    mask_ &= ~unwanted;
    recharge();
  }

  // How long a default action has waited for the handlers ahead of it. Taking a signal is progress.
  std::uint8_t ticks_waited = 0;

 private:
  void recharge() {
    if (queue_.size() >= uncharged) charge_.set((queue_.size() - uncharged) * sizeof(SignalInfo));
    if (queue_.size() < uncharged && charge_.bytes() != 0) charge_.set(0);
  }
  std::uint32_t& count(int signal) { return counts_.at(signal - 1); }
  std::deque<SignalInfo>::const_iterator find(SignalMask wanted) const {
    return std::ranges::find_if(queue_,
                                [&](const SignalInfo& info) { return (bit_of(info.signal) & wanted) != 0; });
  }

  std::deque<SignalInfo> queue_;
  std::array<std::uint32_t, max_signal> counts_{};
  SignalMask mask_ = 0;
  Charge charge_;
};

}  // namespace vproc

#include "sim/model/inbox.h"

#include <algorithm>

namespace vproc::sim {

Inbox Inbox::forked() const {
  Inbox child;
  child.arrivals_ = arrivals_;  // A group signal that found its parent's queue full passes the child by too.
  child.blocked_ = blocked_;
  child.caught_ = caught_;
  child.ignored_ = ignored_;
  child.background_ = background_;
  return child;
}

void Inbox::arrive(const SignalInfo& info) {
  const int signal = info.signal;
  ++arrivals_;
  if (signal == SIGKILL) {
    fatal_ |= bit_of(signal);
  } else if (signal == SIGCONT) {
    stopped_ = Stopped::no;
  } else if (is_ignored(signal) && (blocked_ & bit_of(signal)) == 0) {
    return;
  } else if (default_action(signal) == DefaultAction::stop) {
    stopped_ = std::max(stopped_, signal == SIGSTOP ? Stopped::yes : Stopped::maybe);
    ++stop_signals_;
  } else {
    pending_.push_back(info);
    if (can_take(signal)) return;
  }
  take_default_actions();
}

void Inbox::set_disposition(int signal, Disposition disposition) {
  const auto set_if = [&](SignalMask& mask, Disposition wanted) {
    mask = disposition == wanted ? mask | bit_of(signal) : mask & ~bit_of(signal);
  };
  set_if(caught_, Disposition::caught);
  set_if(ignored_, Disposition::ignored);
  set_if(background_, Disposition::ignored_in_background);
  if (is_ignored(signal)) {
    std::erase_if(pending_, [&](const SignalInfo& info) { return info.signal == signal; });
  }
  take_default_actions();
}

void Inbox::set_blocked(SignalMask mask) {
  blocked_ = mask;
  take_default_actions();
}

void Inbox::exec() {
  caught_ = 0;
  take_default_actions();
}

bool Inbox::take(const SignalInfo& info) {
  const auto first = std::ranges::find_if(pending_, [&](const auto& next) { return can_take(next.signal); });
  if (first == pending_.end() || first->signal != info.signal || first->value != info.value) return false;
  pending_.erase(first);
  --before_fatal_;
  return true;
}

Disposition Inbox::disposition(int signal) const {
  if ((caught_ & bit_of(signal)) != 0) return Disposition::caught;
  if ((ignored_ & bit_of(signal)) != 0) return Disposition::ignored;
  if ((background_ & bit_of(signal)) != 0) return Disposition::ignored_in_background;
  return Disposition::default_action;
}

bool Inbox::has_signal() const {
  return std::ranges::any_of(pending_, [&](const SignalInfo& info) { return can_take(info.signal); });
}

bool Inbox::is_ignored(int signal) const {
  if (((ignored_ | background_) & bit_of(signal)) != 0) return true;
  return (caught_ & bit_of(signal)) == 0 && default_action(signal) == DefaultAction::ignore;
}

bool Inbox::can_take(int signal) const { return (caught_ & ~blocked_ & bit_of(signal)) != 0; }

void Inbox::take_default_actions() {
  int takeable = 0;
  std::erase_if(pending_, [&](const SignalInfo& info) {
    takeable += can_take(info.signal) ? 1 : 0;
    if (((blocked_ | caught_) & bit_of(info.signal)) != 0) return false;
    if (is_ignored(info.signal)) return true;
    if (fatal_ == 0) before_fatal_ = takeable;
    fatal_ |= bit_of(info.signal);
    return true;
  });
}

}  // namespace vproc::sim

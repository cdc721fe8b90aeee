#include "vproc/tracking/claims.h"

#include <algorithm>

#include "base/invariant.h"

namespace vproc {

// Post keeps order, so an answer to this covers every claim sent before it.
struct Claims::Confirm {
  static constexpr std::string_view name = "ConfirmClaims";
  NodeId origin;
  Sequence sequence;
  ViewNumber view;
};
struct Claims::Confirmed {
  static constexpr std::string_view name = "ClaimsConfirmed";
  Confirm request;
};

Claims::Claims(const Roster& roster, Post& post, Barrier& barrier, Tracker& tracker)
    : roster_(roster), post_(post), tracker_(tracker) {
  post.on<Confirm>([this](Incarnation from, const Confirm& request) {
    // A tracker whose term began after the request has dropped the claims. The claimant will repeat them.
    if (request.view >= tracker_.term_of(request.origin))
      post_.send(from, Confirmed{request}, Urgency::prompt, Bearing::of_ids_from(request.origin));
  });
  post.on<Confirmed>([this](Incarnation, const Confirmed& reply) {
    const auto& [origin, sequence, view] = reply.request;
    if (view >= tracker_.term_of(origin)) on_confirmed(origin, sequence);
  });

  barrier.add_participant([this](Barrier::Done done) { await_receipt(std::move(done)); });
}

void Claims::hold(const Claim& claim) {
  if (counts_[claim]++ == 0) tell(claim, ClaimChange::Op::add, Urgency::lazy);
}

void Claims::release(const Claim& claim, Urgency urgency) {
  if (count_down(claim)) tell(claim, ClaimChange::Op::drop, urgency);
}

// If this release is not the last, a frozen copy of the process still holds the claim, and drops it soon.
void Claims::release_reaped(const Claim& claim) {
  if (count_down(claim)) tell(claim, ClaimChange::Op::reap, Urgency::lazy);
}

bool Claims::count_down(const Claim& claim) {
  const auto count = counts_.find(claim);
  INVARIANT(count != counts_.end(), "claim on {} released twice", claim.id.number);
  if (--count->second != 0) return false;
  counts_.erase(count);
  return true;
}

void Claims::tell(const Claim& claim, ClaimChange::Op op, Urgency urgency) {
  const NodeId origin = claim.id.origin();
  const ClaimChange change{claim, op, roster_.view().number};
  if (origin == roster_.here()) return tracker_.apply(origin, change);
  if (op == ClaimChange::Op::add) ++accounts_[origin].claimed;
  post_.send(tracker_.tracker_of(origin), change, urgency, Bearing::none());
}

Claims::Sequence Claims::sequence(NodeId origin) const {
  const auto account = accounts_.find(origin);
  return account == accounts_.end() ? 0 : account->second.claimed;
}

bool Claims::is_confirmed(NodeId origin, Sequence sequence) const {
  return sequence == 0 || accounts_.at(origin).confirmed >= sequence;
}

void Claims::confirm(const NodeSet& origins, std::function<void()> done) {
  const auto waiter = std::make_shared<Waiter>(Waiter{0, std::move(done)});
  for (auto& [origin, account] : accounts_) {
    if (account.confirmed == account.claimed || !origins.test(number_of(origin))) continue;
    ++waiter->origins_left;
    account.waiters.emplace_back(account.claimed, waiter);
    if (account.asked < account.claimed) ask(origin, account);
  }
  if (waiter->origins_left == 0) waiter->done();
}

void Claims::confirm(NodeId origin, std::function<void()> done) {
  confirm(NodeSet().set(number_of(origin)), std::move(done));
}

// Most claims are never confirmed, and to ask about them all at each view would cost a large farm a million
// messages. An origin that is up keeps every claim that reaches it, so the link's acknowledgement will do.
void Claims::await_receipt(std::function<void()> done) {
  NodeSet doubtful;
  for (const auto& [origin, account] : accounts_) {
    if (account.confirmed != account.claimed)
      doubtful[number_of(origin)] = !roster_.is_up(origin) || !post_.has_all_arrived(origin);
  }
  confirm(doubtful, std::move(done));
}

void Claims::ask(NodeId origin, Account& account) {
  account.asked = account.claimed;
  post_.send(tracker_.tracker_of(origin), Confirm{origin, account.asked, roster_.view().number},
             Urgency::prompt, Bearing::none());
}

void Claims::on_confirmed(NodeId origin, Sequence sequence) {
  const auto found = accounts_.find(origin);
  if (found == accounts_.end() || sequence > found->second.asked) return;
  Account& account = found->second;
  account.confirmed = std::max(account.confirmed, sequence);
  const auto rest = std::ranges::find_if(account.waiters, [&](const auto& w) { return w.first > sequence; });
  const std::vector ready(account.waiters.begin(), rest);
  account.waiters.erase(account.waiters.begin(), rest);
  for (const auto& [unused, waiter] : ready) {
    if (--waiter->origins_left == 0) waiter->done();
  }
}

// Repeats our claims to each tracker whose term has begun since the last view that we saw.
void Claims::on_view() {
  const ViewNumber seen = std::exchange(last_view_, roster_.view().number);
  NodeSet moved;
  for (const auto& [origin, account] : accounts_) moved[number_of(origin)] = tracker_.term_of(origin) > seen;
  if (moved.none()) return;

  std::vector<Claim> claims;
  for (const auto& [claim, count] : counts_) {
    if (moved.test(number_of(claim.id.origin()))) claims.push_back(claim);
  }
  std::ranges::sort(claims);
  for (const Claim& claim : claims) {
    RARE("claim repeated to a new tracker");
    tell(claim, ClaimChange::Op::add, Urgency::prompt);
  }
  for (auto& [origin, account] : accounts_) {
    if (moved.test(number_of(origin)) && account.confirmed < account.claimed) ask(origin, account);
  }
}

}  // namespace vproc

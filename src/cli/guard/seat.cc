#include "cli/guard/seat.h"

#include <algorithm>

#include "etcd/messages.h"

namespace vproc::guard {
namespace {

using Seats = std::vector<etcd::Seat>;

// A member answers a write once it has applied it, and so all that was committed before. A read would not do:
// a member of etcd 3.4 that was paused can answer one from the past.
bool brings_up_to_date(const std::string& helper) {
  return call(helper, etcd::barrier_request("/vproc-guard/")).has_value();
}

std::optional<Seats> list_seats(const std::string& helper) {
  return etcd::parse_member_list(call(helper, etcd::member_list_request()).value_or(""));
}

const etcd::Seat* find(const Seats& seats, const std::string& peer_url) {
  const auto found = std::ranges::find(seats, peer_url, &etcd::Seat::peer_url);
  return found == seats.end() ? nullptr : &*found;
}

Outcome<bool> become_learner(const Member& member, const etcd::LogEnd& log, const etcd::Seat* seat) {
  if (auto begun = member.begin_joining(); !begun) return net::failure(begun.error());
  if (seat == nullptr || !seat->is_learner || seat->has_run || seat->id == log.member) {
    call(member.others[0], seat == nullptr ? etcd::add_learner_request(member.peer_url)
                                           : etcd::remove_member_request(seat->id));
    return false;
  }
  return member.remove_data().map([] { return true; });
}

}  // namespace

Outcome<bool> prepare_seat(const Member& member, const etcd::LogEnd& log) {
  if (!std::ranges::all_of(member.others, brings_up_to_date)) return false;
  const std::string list = call(member.others[0], etcd::member_list_request()).value_or("");
  const auto seats = etcd::parse_member_list(list);
  const bool is_restored = log.is_just_restored() && log.cluster == member.restored_cluster;
  if (!seats || (is_restored && etcd::parse_cluster(list) != log.cluster)) return false;
  return become_learner(member, log, find(*seats, member.peer_url));
}

// A learner takes no write. And one that follows the promotion makes every log that has it record that the
// promotion was committed: if all stopped without that, the two that start first could elect nobody.
bool win_vote(const Member& member) {
  for (const std::string& helper : member.others) {
    const auto seats = list_seats(helper);
    const etcd::Seat* seat = seats ? find(*seats, member.peer_url) : nullptr;
    if (seat != nullptr && seat->is_learner) call(helper, etcd::promote_member_request(seat->id));
  }
  return brings_up_to_date(member.peer_url);
}

// A learner gives no list.
bool knows_it_votes(const Member& member) { return list_seats(member.peer_url).has_value(); }

}  // namespace vproc::guard

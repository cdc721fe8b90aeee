#include "streams/home/account.h"

#include <algorithm>

namespace vproc::streams {

bool Account::has_gap_before(Incarnation from, const Deliver& delivery) const {
  const auto known = delivered.find(from);
  return delivery.follows > (known == delivered.end() ? 0 : known->second);
}

Account::Effect Account::enter(Incarnation from, const Deliver& delivery) {
  Effect effect;
  delivered[from] = std::max(delivered[from], delivery.last);
  for (const Deferred& call : delivery.calls) {
    Token& last = last_deferred[call.name.node];
    if (call.name.token <= last) continue;
    last = call.name.token;
    if (!call.output.empty() && call.ends_loan) effect.unread = call.output;
    if (!call.output.empty() && !call.ends_loan) effect.output.push_back({call.output, call.is_paged});
    if (!loan || loan->read.node != call.name.node) continue;
    const std::uint64_t count = std::min(call.bytes_read, loan->left);
    loan->left -= count;
    effect.bytes_read += count;
    const bool is_intake = loan->taken.has_value();
    if (call.shares_loan && !is_intake) loan->is_exclusive = false;
    if (call.ends_loan) loan.reset();
  }
  return effect;
}

}  // namespace vproc::streams

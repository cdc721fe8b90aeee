#include "daemon/drain_rights.h"

namespace vproc {
namespace {

// A reason outlasts the daemon, so it says itself whose it is.
constexpr std::string_view owners_reason = "its owner says: ";

}  // namespace

Result<balance::DrainWish> DrainRights::permit(balance::DrainWish wish, std::optional<Uid> user) const {
  if (!user) return wish;
  if (user != rules_.owner) return fail(Error::not_permitted);
  const std::string reason = reason_();
  const bool is_operators = is_closed_by_operator_ || (!reason.empty() && !reason.starts_with(owners_reason));
  if (is_operators && !wish.draining) return fail(Error::not_permitted);
  if (!wish.reason.empty()) wish.reason = is_operators ? "" : std::string(owners_reason) + wish.reason;
  return wish;
}

void DrainRights::note_order(const balance::DrainWish& wish, std::optional<Uid> user) {
  if (!user) is_closed_by_operator_ = wish.draining;
}

}  // namespace vproc

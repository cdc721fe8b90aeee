#include "vproc/process/users.h"

namespace vproc {

Users::Users(std::size_t user_memory, std::size_t max_residents)
    : memory_(new MemoryAccount(nullptr, 2 * user_memory)),
      max_residents_(max_residents),
      most_for_past_waves_(user_memory / 2) {}

User& Users::of(Uid uid) {
  User& user = users_[uid];
  if (user.memory == nullptr) user.memory = new MemoryAccount(memory_, uid);
  return user;
}

std::optional<Error> Users::refusal(const User& user, std::size_t residents) const {
  // A user may take nine tenths of the places that the others leave, so a newcomer always finds some.
  const std::size_t free = max_residents_ - std::min(residents, max_residents_);
  if (user.processes >= 9 * free) return Error::limit_reached;
  if (user.memory->is_full()) return Error::out_of_memory;
  return std::nullopt;
}

}  // namespace vproc

#include "daemon/present_rights.h"

#include <algorithm>
#include <thread>

namespace vproc {
namespace {

constexpr Duration lookups_life = 2s;  // Longer than Reruns takes to ask again.

}  // namespace

bool PresentRights::are_known(const JobRecord& ended) {
  if (!needs_lookup(ended)) return true;
  const Instant now = timers_.now();
  std::erase_if(lookups_,
                [now](const auto& entry) { return entry.second.stale_at < now && entry.second.is_over(); });
  if (!lookups_.contains(ended.uid)) {
    std::packaged_task task(
        [user = ended.uid] { return os::memberships_of(static_cast<std::uint32_t>(user)); });
    Lookup lookup{task.get_future()};
    try {
      std::thread(std::move(task)).detach();
    } catch (const std::system_error&) {
      return false;  // There is no thread to spare just now.
    }
    lookups_[ended.uid] = std::move(lookup);
    lookups_[ended.uid].stale_at = now + lookups_life;
  }
  Lookup& lookup = lookups_.at(ended.uid);
  if (lookup.is_over()) return lookup.found.get().has_value();
  lookup.stale_at = now + lookups_life;
  return false;
}

PresentRights::Standing PresentRights::bring_up_to_date(Caller& user, const JobRecord& ended) const {
  if (needs_lookup(ended)) {
    if (const std::optional<os::Memberships>& known = *lookups_.at(ended.uid).found.get()) {
      std::erase_if(user.groups, [&](std::uint32_t group) { return !known->all.contains(group); });
      if (!known->all.contains(user.gid)) user.gid = known->first;
    }
  } else if (ended.is_being_resumed() && ended.resumers_groups) {
    user.gid = ended.resumers_groups->gid;
    user.groups = ended.resumers_groups->groups;
  }
  if (rules_ == nullptr) return {user.uid == root_uid};
  const net::Identity identity{user.uid, user.gid, user.groups};
  return {rules_->is_operator(identity), rules_->ban_on(identity)};
}

}  // namespace vproc

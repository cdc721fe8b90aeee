#include "keeper/claims.h"

#include <algorithm>

namespace vproc::keeper {
namespace {

constexpr Duration claims_period = 20ms;
constexpr Duration patience_with_rivals = 10s;

}  // namespace

Claims::Standing Claims::follow(Vproc& self, const std::vector<SharedFile>& files) {
  std::erase_if(claims_, [&](const Claim& claim) { return std::ranges::count(files, claim.file) == 0; });
  for (const SharedFile& file : files) {
    if (std::ranges::count(claims_, file, &Claim::file) != 0) continue;
    Claim& claim = claims_.emplace_back(timers_, file);
    claim.seek = [this, &self, &claim] { seek(self, claim); };
    claim.seek();
  }
  Standing standing;
  for (const Claim& claim : claims_) {
    standing.has_all &= claim.hold != nullptr;
    if (claim.is_refused) standing.refused = &claim.file;
  }
  return standing;
}

void Claims::seek(Vproc& self, Claim& claim) {
  const auto found = [this, &self, &claim](std::shared_ptr<void> hold) {
    claim.hold = std::move(hold);
    claim.is_refused = claim.hold == nullptr && timers_.now() >= claim.since + patience_with_rivals;
    if (claim.hold == nullptr && !claim.is_refused) return claim.retry.set(claims_period);
    self.wake();
  };
  streams_.hold_log(self.job(), {claim.file.inode, claim.file.mount, claim.file.birth},
                    claim.lifetime.guard(found));
}

}  // namespace vproc::keeper

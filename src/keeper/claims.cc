#include "keeper/claims.h"

#include <algorithm>

namespace vproc::keeper {
namespace {

constexpr Duration claims_period = 20ms;
constexpr Duration patience_with_rivals = 10s;

}  // namespace

Claims::Standing Claims::follow(Vproc& self, const std::vector<SharedFile>& files, Duration patience) {
  // A file keeps its claim if it becomes a log, or is opened under another name.
  const auto name_of = [](const SharedFile& file) { return std::tuple(file.inode, file.mount, file.birth); };
  const auto name_in = [&](const Claim& claim) { return name_of(claim.file); };
  std::erase_if(claims_,
                [&](const Claim& claim) { return std::ranges::count(files, name_in(claim), name_of) == 0; });
  for (const SharedFile& file : files) {
    if (std::ranges::count(claims_, name_of(file), name_in) != 0) continue;
    Claim& claim = claims_.emplace_back(timers_, file, std::max(patience, patience_with_rivals));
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
    claim.is_refused = claim.hold == nullptr && timers_.now() >= claim.until;
    if (claim.hold == nullptr && !claim.is_refused) return claim.retry.set(claims_period);
    self.wake();
  };
  streams_.hold_log(self.job(), {claim.file.inode, claim.file.mount, claim.file.birth},
                    claim.lifetime.guard(found));
}

}  // namespace vproc::keeper

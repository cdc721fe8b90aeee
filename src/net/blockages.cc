#include "net/blockages.h"

namespace vproc::net {
namespace {

constexpr Duration congestion_lasts = 5s;
constexpr Duration longest_standstill = 3s;  // Of a congested connection: four timeouts in a row.

}  // namespace

bool Blockages::is_blocked(const Progress& progress, std::optional<Trouble>& trouble, Instant now) {
  if (trouble && progress.bytes_acknowledged != trouble->bytes_acknowledged) {
    if (trouble->has_lost_bytes)
      congested_until_ = std::max(congested_until_, trouble->seen_at + congestion_lasts);
    trouble.reset();
  }
  if (!progress.is_connecting && !progress.is_resending) return false;
  if (!trouble) trouble = {.since = now, .bytes_acknowledged = progress.bytes_acknowledged};
  trouble->seen_at = now;
  trouble->has_lost_bytes |= progress.is_resending;
  return now >= congested_until_ || now - trouble->since >= longest_standstill;
}

}  // namespace vproc::net

#include "jobs/ledger/stored_record.h"

#include "base/wire.h"

namespace vproc::ledger {
namespace {

std::optional<JobRecord> decode_without_host(std::string_view bytes) {
  return decode<JobRecord>(std::string(bytes) + encode(std::string()));
}

// The previous release's records lack only `has_stopped_job` and `output_host`.
std::optional<JobRecord> decode_previous(std::string_view bytes) {
  JobRecord head;
  Reader in(bytes);
  in(head.id, head.uid, head.command, head.started, head.grace, head.background);
  in(head.client.sequence, head.client.node, head.client.session, head.client.toggles, head.client.machine);
  if (!in.ok()) return std::nullopt;
  std::string widened(bytes);
  widened.insert(bytes.size() - in.rest().size(), encode(false));
  return decode_without_host(widened);
}

}  // namespace

// A record does not say which layout it has, and a few can be read in both. What is a job's end in the
// previous one is then the length of a grace in the present one, and no grace lasts for decades.
std::optional<JobRecord> decode_stored_record(std::string_view bytes) {
  std::optional<JobRecord> present = decode<JobRecord>(bytes);
  if (!present) present = decode_without_host(bytes);
  if (present && present->kill_after < std::chrono::years(30)) return present;
  const std::optional<JobRecord> previous = decode_previous(bytes);
  return previous ? previous : present;
}

}  // namespace vproc::ledger

#include "frames/verdict.h"

#include <algorithm>

#include "base/only_at_home.h"
#include "streams/local_things.h"

namespace vproc::frames {
namespace {

using local::Stamp;

// There is nothing to compare or to flush in a device or a FIFO, or in a file that only its own machine has.
bool casts_doubt(int error) { return error != 0 && error != local::has_no_stamp && error != only_at_home; }

std::string describe(Doubt doubt) {
  switch (doubt) {
    case Doubt::none: return "";
    case Doubt::signal: return "it had a signal, and may have saved half a picture";
    case Doubt::memory: return "one of its programs was killed for memory";
    case Doubt::loss: return "one of its processes was lost";
  }
  return "";
}

std::string fault_of(const Evidence::Output& output, bool has_worked) {
  constexpr std::string_view advice = ": check the name that the command writes to";
  if (output.is_local) return "";
  if (output.now == Stamp::missing) return "a file of its -o was never made" + std::string(advice);
  for (const int error : {Stamp::error_in(output.now), Stamp::error_in(output.before)}) {
    if (casts_doubt(error))
      return "a file of its -o cannot be looked at: " + local::explain_stamp_error(error);
  }
  if (Stamp::error_in(output.now) != 0 || output.now != output.before ||
      (output.is_carried_over && has_worked))
    return "";
  return "a file of its -o was left as it was" + std::string(advice) +
         ", or remove the file if the command skips it";
}

std::string reason_to_fail(const Evidence& run) {
  if (run.doubt != Doubt::none) return describe(run.doubt);
  const bool has_worked =
      std::ranges::any_of(run.outputs, [](const auto& output) { return output.now != output.before; });
  for (const Evidence::Output& output : run.outputs) {
    if (std::string fault = fault_of(output, has_worked); !fault.empty()) return fault;
  }
  if (run.has_leftover) {
    return "a folder of its -o has a file that an unfinished run left, and that this one did not write "
           "again: "
           "remove that, or name each file with -o";
  }
  // A look for a key and a filter's read are the same calls. A filter that stopped at the error made nothing.
  if (run.has_empty_output_after_key_look) {
    return "it read its stdin, which it does not get, and a file of its -o is empty: redirect inside the "
           "need, "
           "as in sh -c 'render <scene', or give the need </dev/null";
  }
  if (casts_doubt(run.flush_error))
    return "a file of its -o cannot be synced: " + local::explain_stamp_error(run.flush_error);
  return "";
}

}  // namespace

Verdict verdict_on(const Evidence& run) {
  using enum Verdict::Kind;
  if (std::string reason = reason_to_fail(run); !reason.empty()) return {failed, std::move(reason)};
  if (!run.is_pledged_receipt || run.was_cut_short || !run.are_inputs_same) return {done_without_receipt};
  if (std::ranges::any_of(run.outputs, &Evidence::Output::is_local))
    return {done_without_receipt, "a file of its -o is one machine's own"};
  if (run.flush_error != 0)
    return {done_without_receipt,
            "a file of its -o cannot be synced: " + local::explain_stamp_error(run.flush_error)};
  return {done};
}

}  // namespace vproc::frames

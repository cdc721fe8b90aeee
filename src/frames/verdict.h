// The one rule for a command of a `need -o` that has given 0. A run that is in doubt is never done.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "vproc/undertaking.h"

namespace vproc::frames {

// What is known of a run. What has yet to be found out is left as it would be if all were well.
struct Evidence {
  struct Output {
    std::string before, now;       // As local::Stamp::is_of_each gives them.
    bool is_local = false;         // It is one machine's own, and may have been made on another than this.
    bool is_carried_over = false;  // An earlier run has written it, from whose checkpoint this one went on.
  };

  Doubt doubt = Doubt::none;
  std::vector<Output> outputs;
  bool has_empty_output_after_key_look = false;
  bool has_leftover = false;  // A file in a folder of them is as an unfinished run left it.
  int flush_error = 0;
  // These bear only on the receipt.
  bool is_pledged_receipt = true;
  bool was_cut_short = false;
  bool are_inputs_same = true;
};

struct Verdict {
  enum class Kind : std::uint8_t { failed, done, done_without_receipt } kind = Kind::done;
  std::string reason;  // A clause. Empty if the user need not be told.
};

Verdict verdict_on(const Evidence& run);

}  // namespace vproc::frames

// The changes to nodes' records that calls on this node are waiting for. As with SettingWishes, one that was
// held up never undoes a later one, and each ends soon after its caller has stopped asking.
#pragma once

#include "membership/context.h"

namespace vproc::membership {

class EditWishes {
 public:
  explicit EditWishes(const Context& context) : context_(context) {}

  // See Membership::edit_record.
  Result<ViewNumber> ask(const RecordEdit& edit, const std::string& machine);
  // One that is still open, for a heartbeat.
  std::optional<RecordEdit> next() const;

 private:
  struct Asked {
    RecordEdit edit;
    Instant until;
  };

  const Context& context_;
  std::vector<Asked> asked_;
};

}  // namespace vproc::membership

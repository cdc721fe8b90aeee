// Who has closed this node, and so who may open it: an operator always, and its owner only after the owner's
// own drain. It outlives incarnations, as a drain does.
#pragma once

#include "balance/drain.h"
#include "daemon/admission.h"

namespace vproc {

class DrainRights {
 public:
  // `reason` gives the node's, as it is on record.
  DrainRights(const AccessRules& rules, std::function<std::string()> reason, bool is_closed_by_operator)
      : rules_(rules), reason_(std::move(reason)), is_closed_by_operator_(is_closed_by_operator) {}

  // As in Balance::Closing.
  Result<balance::DrainWish> permit(balance::DrainWish wish, std::optional<Uid> user) const;
  void note_order(const balance::DrainWish& wish, std::optional<Uid> user);
  bool is_closed_by_operator() const { return is_closed_by_operator_; }  // With or without a reason.

 private:
  const AccessRules& rules_;
  std::function<std::string()> reason_;
  bool is_closed_by_operator_;
};

}  // namespace vproc

// What a group's members and its tracker say about whether the group is orphaned.
#pragma once

#include <string_view>
#include "base/ids.h"

namespace vproc {

namespace review {

enum class Reason : std::uint8_t {
  change,    // The anchors have changed, which matters only if a member is stopped.
  birth,     // So too, and there surely was an anchor when this was sent.
  question,  // The answer is wanted.
  both,      // A question and a change.
};
struct Ask {
  static constexpr std::string_view name = "AskIfOrphaned";
  std::uint64_t token;
  ViewNumber view;
  Pgid group;
  Reason reason;
};
struct Answer {
  static constexpr std::string_view name = "IsOrphaned";
  std::uint64_t token;
  ViewNumber view;
  bool orphaned;
};
struct Vouch {
  static constexpr std::string_view name = "Vouch";
  Pgid group;
  ViewNumber view;
};
struct Vouched {
  static constexpr std::string_view name = "Vouched";
  Vouch request;
  bool holds;
};
// For members that stopped while the group was orphaned: they are owed a hang-up after all.
struct Anchored {
  static constexpr std::string_view name = "GroupIsAnchored";
  Pgid group;
  ViewNumber view;
};
struct Noted {
  static constexpr std::string_view name = "AnchorNoted";
  Anchored news;
};

}  // namespace review

}  // namespace vproc

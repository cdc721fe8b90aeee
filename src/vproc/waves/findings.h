// What a wave met on one node or many. Merging the same findings twice does no harm.
#pragma once

#include <optional>
#include <variant>
#include <vector>
#include "vproc/process/marks.h"

namespace vproc {

// What every wave finds, and all that a Signal or a Probe does.
struct WaveOutcome {
  bool reached = false;  // It met a member that the sender may signal.
  bool denied = false;   // It met a member that the sender may not signal.
  bool full = false;     // A member had no room for the signal.
  bool burdens = false;  // Some node remembers too many of the sender's user's waves.

  bool is_known() const { return reached || denied; }
  void merge(const WaveOutcome& other);
};

struct JoinFindings {
  std::optional<Sid> session;  // The group's, if it has a member.
  Marks marks;                 // The signals that are over for the group.
  bool held = false;           // Something, member or not, has had a stake in the group during the wave.

  void merge(JoinFindings&& other);
};

struct AnchorFindings {
  bool anchored = false;      // Some member keeps the group from being orphaned.
  bool owed_hang_up = false;  // Some stopped member is owed a hang-up if none does.

  void merge(AnchorFindings&& other);
};

struct ListFindings {
  struct Siblings {
    std::vector<Pid> succession;  // Their parent, and then each subreaper that would take its place.
    bool is_in_doubt = false;     // That parent may have been lost with its node.
    std::vector<Pid> pids;
  };
  // Members that a parent or subreaper knows of. One that is lost with its node comes back as a zombie.
  struct Wards {
    struct Ward {
      Pid pid;
      std::uint32_t pgid = 0, sid = 0;
      Uid uid{};
      Duration born{};
    };
    std::vector<Pid> succession;  // Up to the one that knows of them.
    bool is_in_doubt = false;     // Their parent, if that is another, may have been lost with its node.
    std::vector<Ward> members;
  };
  std::vector<ProcessRow> rows;
  std::vector<Siblings> siblings;
  std::vector<Wards> wards;
  std::vector<Wards::Ward> ended;  // As their own nodes know them, which their keepers may not yet.
  std::vector<Pid> finished;       // These have a row, but keep no children any more.

  void merge(ListFindings&& other);
};

struct Findings {
  WaveOutcome outcome;
  std::variant<std::monostate, JoinFindings, AnchorFindings, ListFindings> details;
  std::size_t most_members = 0;  // That a Signal met on any one node.

  // The details that the wave's purpose calls for. They begin empty.
  template <class Details>
  Details& as() {
    if (!std::holds_alternative<Details>(details)) details.emplace<Details>();
    return std::get<Details>(details);
  }
  void merge(Findings&& other);
};

}  // namespace vproc

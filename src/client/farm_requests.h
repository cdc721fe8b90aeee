// Requests for those who run the farm, or watch it. Each may be repeated.
//
// Invariant: a change of a setting bears the `view` of the last reply that its client had, and is void once a
// later view has set the same thing. So a copy that was held up undoes no later change. Without one it only
// reads.
#pragma once

#include <optional>

#include "balance/drain_turns.h"
#include "balance/settings.h"
#include "client/protocol.h"
#include "observe/types.h"
#include "room/need.h"
#include "room/shares.h"

namespace vproc::client {

// Answered at once, with the progress so far. The drain goes on by itself; repeat this to follow it.
// With no turn it does nothing but get one: see `drain_node`.
struct DrainNode {
  static constexpr std::string_view name = "drain";
  using Reply = balance::DrainAnswer;
  NodeId node{};
  balance::DrainWish wish;
  std::optional<balance::DrainTurn> turn;
};

// Answered at once. Repeat it until the changes are `in_force`.
struct AdjustBalance {
  static constexpr std::string_view name = "balance";
  struct Reply {
    balance::Settings settings;
    bool in_force = false;  // On every node.
    ViewNumber view = 0;
  };
  std::optional<bool> enabled;
  std::optional<std::uint32_t> moves_per_minute;
  std::optional<ViewNumber> view;
};

// Repeat it until the answer is `in_force`.
struct AdjustCount {
  static constexpr std::string_view name = "count";
  struct Reply {
    Counts totals, held;
    bool in_force = false;  // On every node.
    ViewNumber view = 0;
  };
  std::string label;
  std::optional<std::uint32_t> total;
  bool removes = false;  // With no total.
  std::optional<ViewNumber> view;
};

// Repeat it until the answer is `in_force`. With no weight, and without `removes`, it only reads.
struct AdjustShare {
  static constexpr std::string_view name = "share";
  struct Reply {
    room::Shares shares;
    bool in_force = false;  // On every node.
    ViewNumber view = 0;
  };
  std::string account;
  std::optional<std::uint32_t> weight;
  std::optional<std::optional<std::uint32_t>>
      group;  // If it is empty, the account keeps the one that it has.
  bool removes = false;
  std::optional<ViewNumber> view;
};

// Sets one of the settings of likeness/shared_folders.h. Repeat it until the answer is `in_force`. With no
// key it only reads.
struct DeclareFolder {
  static constexpr std::string_view name = "folder";
  struct Reply {
    std::map<std::string, std::string> settings;
    bool in_force = false;  // On every node.
    ViewNumber view = 0;
    bool may_declare = false;
    // Of the node that answers.
    bool is_callers_worker = false;  // It is on the caller's machine, and is meant to work.
    std::string own_tmp, remark;
    std::set<std::string> undeclared;
    bool is_getting_ready = false;  // It takes no work yet, and may soon with no help.
  };
  std::string key, value;
  std::optional<ViewNumber> view;
};

// Voids the tickets that a user was given up to a view. Repeat it until the answer is `in_force`.
struct RevokeTickets {
  static constexpr std::string_view name = "revoke";
  struct Reply {
    ViewNumber present = 0;
    bool in_force = false;  // On every node.
  };
  Uid user{};
  ViewNumber up_to = 0;
  std::uint32_t stamp = 0;  // Random, and the same in each repeat. Later tickets bear it.
};

struct WatchEvents {  // Never answered.
  static constexpr std::string_view name = "events";
  struct Item {
    observe::Event event;
    std::uint64_t dropped = 0;  // Just before this one, because the client did not keep up.
  };
  using Reply = Done;
};

struct TakeCensus {
  static constexpr std::string_view name = "census";
  static constexpr std::string_view credentials_measure = "credentials_checksum";
  using Reply = observe::Census;
};

struct ReadRecorders {
  static constexpr std::string_view name = "recorders";
  using Item = observe::Recording;
  using Reply = std::vector<NodeId>;  // The nodes that are left out.
  observe::RecordingWanted wanted;
};

}  // namespace vproc::client

// Requests for a farm whose machines come and go. They follow the rule of farm_requests.h about `view`.
#pragma once

#include "client/protocol.h"
#include "membership/types.h"

namespace vproc::client {

// Forgets a node, or changes its tags. Repeat it until the answer is `in_force`.
struct EditNode {
  static constexpr std::string_view name = "edit node";
  struct Reply {
    bool in_force = false;  // On every node.
    ViewNumber view = 0;
  };
  NodeId node{};
  std::string machine;  // The node's, since its number may pass to another.
  bool forgets = false;
  std::map<std::string, bool> tags;  // As in a RecordEdit.
  std::optional<ViewNumber> view;
};

// Repeat it until the answer is `in_force`. With no tag it only reads.
struct ExpectTag {
  static constexpr std::string_view name = "expect tag";
  struct Reply {
    std::set<std::string> expected;
    bool in_force = false;  // On every node.
    ViewNumber view = 0;
  };
  std::string tag;
  bool is_expected = true;
  std::optional<ViewNumber> view;
};

}  // namespace vproc::client

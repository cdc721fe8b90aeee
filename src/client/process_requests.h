// Requests about processes. Each but Requeue and an order to requeue may be repeated on another node.
#pragma once

#include <vector>

#include "client/protocol.h"
#include "vproc/types.h"

namespace vproc::client {

inline constexpr std::size_t max_calls_at_once = 1024;  // Of kills, and of moves, on one connection.

struct ListProcesses {
  static constexpr std::string_view name = "ps";
  using Item = std::vector<ProcessRow>;  // In order of PID.
  struct Reply {
    std::vector<NodeId> gaps;
  };
  Scope scope = Scope::cluster();
  bool partial = false;
};

// The whole ID of whoever has this number now, or else one that matches nobody.
struct Resolve {
  static constexpr std::string_view name = "resolve";
  struct Reply {
    Pid owner;
    ViewNumber view = 0;
  };
  Scope scope;
};

// The sender is whoever the connection has proved to be. Repeat it only with a whole ID: see `send_signal`.
struct SendSignal {
  static constexpr std::string_view name = "kill";
  using Reply = Done;
  RequestId id;
  Scope target;
  std::uint8_t signal = 0;
  ViewNumber begun_in = 0;  // As `Resolve` gave it.
};

struct Migrate {
  static constexpr std::string_view name = "migrate";
  using Reply = Done;
  Pid pid;
  NodeId to{};
  bool force = false;  // Even off a machine that it is tied to.
};

// Ends an attempt of `need --retry`, which then queues another at no cost. A repeat could end that one too.
struct Requeue {
  static constexpr std::string_view name = "requeue";
  using Reply = Done;
  Pid pid;  // Of any process of the attempt, or of its `need`.
};

// It is answered once the need has taken the order.
struct OrderNeed {
  static constexpr std::string_view name = "order need";
  using Reply = Done;
  Pid pid;  // The process that ran `need`.
  NeedOrder::Kind kind{};
  std::string names;  // As in NeedOrder.
};

}  // namespace vproc::client

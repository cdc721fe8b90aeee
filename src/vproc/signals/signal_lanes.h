// Paces the group signals that are sent from this node.
//
// A wave costs every node time for each member there, and nodes take their messages in order. So 20,000
// members that all signalled their group at once would keep every other user's messages waiting for minutes.
// Instead, each user has a bounded weight of waves under way from here, and its other calls wait their turn.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "vproc/process/presences.h"
#include "vproc/process/users.h"

namespace vproc {

class SignalLanes {
 public:
  using Done = std::function<void(Result<>)>;
  using Send = std::function<void(RequestId, const Kill&, Done)>;

  SignalLanes(const Presences& presences, Users& users, Send send)
      : presences_(presences), users_(users), send_(std::move(send)) {}

  void add(RequestId id, const Kill& request, Done done);

 private:
  // A user's storm of signals must not delay the Ctrl-C that would end it, nor that the SIGKILL which
  // follows.
  enum class Kind : std::uint8_t { ordinary, interrupt, kill };
  struct Waiting {
    RequestId id;
    Kill request;
    Done done;
    Charge charge;
  };
  struct Lane {
    std::size_t weight = 0;  // Of the waves under way. None waits unless some are.
    std::deque<Waiting> waiting;
    bool is_advancing = false;
  };

  void start(Lane& lane, RequestId id, const Kill& request, Done done);
  void advance(Lane& lane);

  const Presences& presences_;
  Users& users_;
  Send send_;
  std::map<std::pair<Uid, Kind>, Lane> lanes_;
};

}  // namespace vproc

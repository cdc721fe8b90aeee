// Paces the group signals that are sent from this node.
//
// A wave costs every node time for each member there, and nodes take their messages in order. So 20,000
// members that all signalled their group at once would keep every other user's messages waiting for minutes.
// Instead, each user has a bounded weight of waves under way from here, and its other calls wait their turn.
//
// A wave that waits for a silent node costs nothing more, and must keep no signal from reachable members. So
// when none has ended for a while, the weight of those under way is written off. They may only be slow,
// so the more members they visit, the longer that while is.
#pragma once

#include <deque>
#include <functional>
#include <list>
#include <map>

#include "base/timers.h"
#include "vproc/process/presences.h"
#include "vproc/process/users.h"

namespace vproc {

class SignalLanes {
 public:
  using Done = std::function<void(Result<>)>;
  using Measured = std::function<void(std::size_t members)>;
  using Send = std::function<void(RequestId, const Kill&, Measured, Done)>;

  SignalLanes(Timers& timers, const Presences& presences, Users& users, Send send)
      : timers_(timers), presences_(presences), users_(users), send_(std::move(send)) {}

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
  struct Target {
    std::size_t waves = 0;    // Under way.
    std::size_t members = 0;  // On its fullest node, or 0 until a signal has found out.
  };
  struct Lane {
    explicit Lane(SignalLanes& lanes);
    Waiting take_next();
    Duration patience() const;

    std::size_t weight = 0;        // Of the waves under way. None waits unless some are.
    std::uint64_t epoch = 0;       // How often the weight has been written off.
    std::size_t visits = 0;        // The members of all the waves under way, written off or not.
    std::map<Scope, Target> busy;  // Those that have waves under way, or calls waiting.
    std::map<Scope, std::list<Waiting>> waiting;
    std::deque<Scope> targets;  // They take turns, so that a storm in one job does not hold up another.
    std::size_t calls_waiting = 0;
    Timer stuck;  // Set while any call waits.
    bool is_advancing = false;
  };

  void start(Lane& lane, RequestId id, const Kill& request, Done done);
  void advance(Lane& lane);

  Timers& timers_;
  const Presences& presences_;
  Users& users_;
  Send send_;
  std::map<std::pair<Uid, Kind>, Lane> lanes_;
};

}  // namespace vproc

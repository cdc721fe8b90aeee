// The flight recorder: this node's most recent events, kept at the cost of one store each, for `vp trace`.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/timers.h"

namespace vproc {

class Recorder {
 public:
  enum class Kind : std::uint8_t {
    message,     // `value` messages of this name were queued for `peer`.
    batch_left,  // `value` bytes of messages, for `peer`.
    batch_came,  // `value` bytes of messages, from `peer`.
    request,     // `value` requests of this name came from clients.
    span,        // Something that took `value` microseconds, and ended at this time.
    moment,      // Anything else, with a `value` and perhaps a `peer`.
  };
  struct Event {
    const char* name;
    std::uint64_t microseconds : 48;  // On the node's own clock.
    NodeId peer;
    std::uint32_t job;  // 0 if it is of no job in particular.
    std::uint32_t value : 24;
    Kind kind;
  };

  explicit Recorder(const Timers& timers) : timers_(timers) {}

  // Each `name` is a string literal. An event has the time at which its turn began, unless it is given one.
  void count(Kind kind, std::string_view name, NodeId peer = no_node, std::uint32_t job = 0);
  void note(Kind kind, std::string_view name, NodeId peer, std::size_t value, std::uint32_t job = 0);
  void span(std::string_view name, Instant start, Instant end);

  std::vector<Event> events() const;  // Oldest first.

 private:
  void add(const Event& event);

  const Timers& timers_;
  std::vector<Event> ring_;
  std::size_t next_ = 0, latest_ = 0;
};

std::uint64_t microseconds_in(Duration time);

}  // namespace vproc

// Whom each kill that a user has named was meant for. Its marks end with its target, so without this a repeat
// would reach the next owner of that number.
//
// Invariant: such a kill is sent only once its target is in the store, which no failure of nodes can take
// back. One coordinator writes for all, only so that it can keep a user from flooding the store.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/lifetime.h"
#include "base/timers.h"
#include "link/post.h"
#include "link/roster.h"
#include "membership/store.h"

namespace vproc {

class KillTargets {
 public:
  enum class Verdict : std::uint8_t {
    is_meant,
    was_for_another,
    is_forgotten,  // The call may have been made before, for any owner of that number.
    store_failed,
  };
  struct Binding {
    Uid user{};
    std::uint64_t call = 0;  // A hash, of the target's number among other things.
    std::uint32_t birth = 0;
  };
  struct Question {
    Binding binding;
    std::function<bool()> is_wanted;
    std::function<void(Verdict)> done;  // May go uncalled once the question is not wanted.
  };

  // One key of the store. A user has so many at most, whatever the number of their kills.
  struct Page {
    static constexpr std::size_t per_user = 8192, most_latest = 16, trace_bytes = 512;
    std::vector<std::pair<std::uint64_t, std::uint32_t>> latest;  // Calls and births, the oldest first.
    std::string traces;                                           // A Bloom filter of all the earlier calls.

    std::optional<Verdict> judge(const Binding& binding) const;  // Empty for a call that is surely new.
    void add(const Binding& binding);
  };

  KillTargets(Roster& roster, Timers& timers, Post& post, Store& store);

  // Notes that the call is for that birth, unless it has been made for another.
  void bind(Question question);

 private:
  struct Bind;
  struct Bound;
  // A node has one question out for each user.
  struct Line {
    std::deque<Question> questions;
    std::uint64_t token = 0;  // Of the first.
    int failures = 0;
    std::optional<Timer> repeating;
  };
  struct Request {
    Incarnation from;
    std::uint64_t token = 0;
    Binding binding;
  };
  // At the coordinator, while it serves a user.
  struct Desk {
    std::deque<Request> requests;  // One for each node at most, besides the first, which is being served.
    std::optional<Timer> pacing;
  };

  void ask_next(Uid user);
  void ask(Uid user);
  void on(const Bound& answer);
  void on(Incarnation from, const Bind& bind);
  void read(Uid user);
  void write(Uid user, Store::Entry before, const Page& page);
  void answer(Uid user, Verdict verdict);

  Roster& roster_;
  Timers& timers_;
  Post& post_;
  Store& store_;
  std::map<Uid, Line> lines_;
  std::map<Uid, Desk> desks_;
  std::uint64_t last_token_ = 0;
  Lifetime lifetime_;
};

}  // namespace vproc

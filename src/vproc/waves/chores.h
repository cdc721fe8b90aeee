// Long work, done a part in each turn. Short work is done at once.
#pragma once

#include <functional>
#include <list>

#include "base/timers.h"

namespace vproc {

class Chores {
 public:
  // Does a little, and says how many entries that was. It is called until it says 0.
  using Step = std::function<std::size_t()>;
  using Steps = std::list<Step>;

  // A step that gives each of `entries` to `take`, which says how many more entries that one held.
  template <class Entries, class Take>
  static Step for_each(const Entries& entries, Take take) {
    return [&entries, take, next = std::size_t{0}]() mutable -> std::size_t {
      return next < entries.size() ? 1 + take(entries[next++]) : 0;
    };
  }

  explicit Chores(Timers& timers) : timer_(timers, [this] { go_on(); }) {}

  void run(Steps steps, std::function<void()> done);

 private:
  struct Chore {
    Steps steps;
    std::function<void()> done;
  };

  void go_on();

  std::list<Chore> unfinished_;
  Timer timer_;
};

}  // namespace vproc

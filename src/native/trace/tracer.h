// Collects the stops of every tracee. All of them are in this process's real group, and have one real
// parent: their family tree exists only in the core. A process has at most one Tracer at a time.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <boost/asio/posix/stream_descriptor.hpp>
#include <deque>
#include <functional>
#include <map>
#include <set>

#include "native/trace/page_map.h"
#include "native/trace/tracee.h"

namespace vproc::native {

class Tracer {
 public:
  // `on_ready` asks for a call of `dispatch`.
  Tracer(boost::asio::io_context& io, std::function<void()> on_ready);
  ~Tracer();

  // Gives the set of that signal. It must come before any Strand has run, since their stacks keep a mask
  // each.
  static sigset_t block_sigchld();

  bool has_news() const { return has_child_news_ || !stops_.empty(); }
  // Reports the stops that are ready. Each tracee gets at most one, so none can starve the rest.
  void dispatch();
  PageMap& page_map() { return page_map_; }
  Listeners& listeners() { return listeners_; }
  void await_expected(int daemon) { listeners_.await_expected({children_changed_.native_handle(), daemon}); }

  // Held while a clone is under way, because its child may stop before its parent names it. A child that is
  // never named, as its parent was killed, is killed too.
  class Birth {
   public:
    explicit Birth(Tracer& tracer);
    Birth(const Birth&) = delete;
    ~Birth();

   private:
    Tracer& tracer_;
    std::uint64_t number_;
  };
  // Kills the process that a `cloned` stop has named, while its Birth is still held.
  void dismiss(pid_t child) const;
  // Until this, only the processes of our own real group are waited for.
  void expect_other_groups() { has_other_groups_ = true; }

 private:
  friend class Tracee;
  struct Stranger {
    Stop stop;
    std::uint64_t births_before;
  };

  void collect(pid_t tid, Stop stop);
  void report(pid_t tid, const Strand* strand, const Stop& stop);
  void add(Tracee& tracee);
  void remove(const Tracee& tracee);
  void await_children();
  void dismiss_strangers();

  std::function<void()> on_ready_;
  boost::asio::posix::stream_descriptor children_changed_;
  bool has_other_groups_ = false;
  bool has_child_news_ = false;
  Listeners listeners_;
  PageMap page_map_;
  absl::flat_hash_map<pid_t, Tracee*> tracees_;
  std::deque<std::pair<pid_t, Stop>> stops_;
  std::map<pid_t, Stranger> strangers_;
  std::set<std::uint64_t> births_;
  std::uint64_t next_birth_ = 0;
};

}  // namespace vproc::native

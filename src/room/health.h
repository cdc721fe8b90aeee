// The matcher's opinion of machines. Work passes over a node while a better one could run it, and no longer,
// so that nothing waits for ever on account of an opinion. journal/sick-machines.md has the reasons.
#pragma once

#include <map>
#include <set>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "room/books.h"

namespace vproc::room {

class Health {
 public:
  explicit Health(Books& books) : books_(books) {}

  // Each says whether some work may now go where it could not.
  bool on(const Member& sender, const Outcome& outcome);
  bool set_lossy(const NodeSet& lossy) { return std::exchange(lossy_, lossy) != lossy; }
  void forget(JobId job) {
    jobs_.erase(job);
    trials_.erase(job);
  }
  void forget(const std::string& machine);
  void clear() {
    jobs_.clear();
    trials_.clear();
  }
  // Whether others do better is found out once in each round for each demand, since it takes a search of the
  // farm.
  void begin_round() { verdicts_.clear(); }

  // Whether the demand is to wait for a better node than this one.
  bool is_passed_over(const Demand& demand, const Member& node) const;
  // The jobs that each node gets no needs of.
  std::map<NodeId, std::vector<JobId>> closures() const;
  std::size_t size() const { return jobs_.size(); }

 private:
  // By machine: the needs that have failed there since the last success.
  using Record = std::map<std::string, std::uint32_t>;
  // Whether it is sick, how lately the need has failed there, and whether it loses packets. The least is
  // best.
  using Flaws = std::tuple<bool, std::size_t, bool>;

  // Since a machine last became sick.
  struct Trials {
    std::set<std::string> machines;  // Until their next outcome.
    std::uint64_t successes = 0, next = 1;
  };

  bool begin_trials(const Record& record, Trials& trials) const;
  bool is_on_trial(const Demand& demand, const Record& record, const Member& node) const;
  bool do_others_better(const Demand& demand, const Record& record) const;
  bool is_promising(const Demand& demand, const Record& record, const NodeBook& node) const;

  Books& books_;
  std::map<JobId, Record> jobs_;    // Only those that have had a failure.
  std::map<JobId, Trials> trials_;  // Of those.
  NodeSet lossy_;
  mutable std::map<Demand, bool> verdicts_;
};

}  // namespace vproc::room

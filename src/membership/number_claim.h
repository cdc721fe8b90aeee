// Finds a number for a daemon whose file gives none: its machine's former one, or the lowest that is free.
//
// A claim is a key in the store, which keeps joiners from choosing alike. It is void once a later view has
// changed that node's record. No safety rests on it: the coordinators admit nobody under the number of a
// living node, and a daemon that has lost its number claims again (MembershipHooks::displaced).
#pragma once

#include <random>

#include "base/lifetime.h"
#include "membership/charter.h"
#include "membership/store.h"

namespace vproc {

class NumberClaim {
 public:
  struct Options {
    Member joiner;     // Its machine, address and host.
    NodeId lowest{1};  // Of the free numbers that it may take.
    std::uint64_t seed = 0;
  };
  using Done = std::function<void(NodeId node, ViewNumber claimed_in)>;
  using Log = std::function<void(std::string_view line)>;

  // It tries until it has one. `log` is told each new reason for waiting.
  NumberClaim(Options options, Timers& timers, Store& store, Log log, Done done);

 private:
  enum class Claimant : std::uint8_t { nobody, self, other };

  void read_charter();
  void read_claims();
  void wait(const std::string& why);
  Claimant claimant_of(NodeId node) const;
  NodeId former_number() const;
  NodeId free_number();
  void claim(NodeId node);

  const Options options_;
  const std::string signature_;  // It ends each of this daemon's claims.
  Store& store_;
  Log log_;
  Done done_;
  std::mt19937_64 random_;
  membership::Charter charter_;
  Store::Entries claims_;
  std::size_t spread_ = 1;  // It chooses among so many free numbers, and more after each lost race.
  std::string told_;
  Timer retry_;
  Lifetime lifetime_;
};

}  // namespace vproc

// The cluster's one durable, linearizable key-value store: etcd in a daemon, a map in the simulator.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"

namespace vproc {

// Every call is answered exactly once, within a few seconds, and never from inside the call. Callers may be
// destroyed first: they wrap their callbacks with a Lifetime.
class Store {
 public:
  using Entries = std::map<std::string, std::string>;
  struct Entry {
    std::string key;
    std::optional<std::string> value;  // Empty for a key that is absent.
  };
  struct Transaction {
    std::vector<Entry> expected;
    std::vector<Entry> writes;  // At most max_writes, with distinct keys.
  };
  static constexpr std::size_t max_writes = 100;

  virtual ~Store() = default;
  // Every key that starts with `prefix`, as of one moment.
  virtual void read(std::string prefix, std::function<void(Result<Entries>)> done) = 0;
  // Makes all the writes if all that is expected holds, and says whether it did. After an error they may
  // have been made, or may still be made at any later time when the expectations hold.
  virtual void commit(Transaction transaction, std::function<void(Result<bool>)> done) = 0;
};

}  // namespace vproc

// Finds the few active waves that may concern a process or a presence, however many there are.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "vproc/waves/wave.h"

namespace vproc {

class ScopeIndex {
 public:
  using Orders = absl::InlinedVector<std::uint64_t, 8>;

  void add(const Wave& wave, std::uint64_t order) { entries_.emplace(key_of(wave), order); }
  void remove(const Wave& wave, std::uint64_t order) { entries_.erase({key_of(wave), order}); }

  // Each gives the waves in the order learnt. There may be too many, since only numbers are compared.
  Orders near(Scope scope) const { return under({key_of(scope)}); }
  Orders near(Pid pid, Pgid group, Sid session, JobId job) const {
    return under({key_of(Scope::of(pid)), key_of(Scope::of(group)), key_of(Scope::of(session)),
                  key_of(Scope::of(job))});
  }

 private:
  using Key = std::pair<Scope::Kind, std::uint32_t>;
  static constexpr Key everywhere{Scope::Kind::cluster, 0};

  static Key key_of(Scope scope) { return {scope.kind, scope.id.number}; }
  // A listing concerns every process, since any may hold a zombie that is in its scope.
  static Key key_of(const Wave& wave) {
    const bool is_wide = wave.is<purpose::List>() || wave.scope.kind >= Scope::Kind::cluster;
    return is_wide ? everywhere : key_of(wave.scope);
  }

  Orders under(std::initializer_list<Key> keys) const {
    Orders orders;
    if (entries_.empty()) return orders;
    const auto collect = [&](Key key) {
      for (auto at = entries_.lower_bound({key, 0}); at != entries_.end() && at->first == key; ++at)
        orders.push_back(at->second);
    };
    collect(everywhere);
    std::ranges::for_each(keys, collect);
    std::ranges::sort(orders);
    return orders;
  }

  absl::btree_set<std::pair<Key, std::uint64_t>> entries_;
};

}  // namespace vproc

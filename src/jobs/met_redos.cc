#include "jobs/met_redos.h"

#include <algorithm>

namespace vproc {

bool MetRedos::note(const Vproc& need, std::string_view layer) {
  constexpr std::size_t most_remembered = 4096;
  const Key key{need.job().id, layer};
  if (std::find(stored_.rbegin(), stored_.rend(), key) != stored_.rend()) return true;
  const auto [entry, is_new] = waiting_.try_emplace(key);
  entry->second.insert(need.pid());
  if (!is_new) return false;
  JobRecord news{.id = key.first};
  news.met_redos.ensure().insert(key.second);
  ledger_.amend(news, lifetime_.guard([this, key] {
    if (stored_.size() == most_remembered) stored_.pop_front();
    stored_.push_back(key);
    const auto waiters = waiting_.extract(key);
    for (const Pid pid : waiters.mapped()) {
      if (Vproc* waiter = kernel_.find(pid)) waiter->wake();
    }
  }));
  return false;
}

}  // namespace vproc

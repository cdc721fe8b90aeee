#include "daemon/late_names.h"

#include <thread>

namespace vproc {
namespace {

constexpr Duration between_looks = 5s;

std::map<AccessRules::Name, std::uint32_t> find_all(const std::set<AccessRules::Name>& names) {
  std::map<AccessRules::Name, std::uint32_t> found;
  for (const AccessRules::Name& name : names) {
    if (const auto id = name.look_up()) found[name] = *id;
  }
  return found;
}

}  // namespace

void LateNames::look_up(AccessRules& rules, Instant now) {
  if (found_.valid()) {
    if (found_.wait_for(0s) != std::future_status::ready) return;
    for (const auto& [name, id] : found_.get()) {
      if (rules.unknown.erase(name) != 0) rules.grant(name.list, id);  // Or they have been reloaded since.
    }
  }
  if (rules.unknown.empty() || now < next_look_) return;
  next_look_ = now + between_looks;
  std::packaged_task task([names = rules.unknown] { return find_all(names); });
  auto found = task.get_future();
  try {
    std::thread(std::move(task)).detach();
    found_ = std::move(found);
  } catch (const std::system_error&) {  // The machine is out of threads. The next look finds the same.
  }
}

}  // namespace vproc

#include "balance/settings.h"

#include "base/wire.h"

namespace vproc::balance {

Settings Settings::in(const View& view) {
  const auto entry = view.settings.find(key);
  return entry == view.settings.end() ? Settings{} : decode<Settings>(entry->second).value_or(Settings{});
}

}  // namespace vproc::balance

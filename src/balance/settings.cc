#include "balance/settings.h"

#include "stored/format.h"

namespace vproc::stored {

template <>
constexpr auto fields<balance::Settings> = std::tuple{
    Field{1, &balance::Settings::enabled},
    Field{2, &balance::Settings::moves_per_minute},
};

}  // namespace vproc::stored

namespace vproc::balance {

Settings Settings::in(const View& view) {
  const auto entry = view.settings.find(key);
  return entry == view.settings.end() ? Settings{}
                                      : stored::read<Settings>(entry->second).value_or(Settings{});
}

std::string Settings::as_stored() const { return stored::write(*this); }

}  // namespace vproc::balance

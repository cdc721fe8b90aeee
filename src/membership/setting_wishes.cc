#include "membership/setting_wishes.h"

namespace vproc::membership {
namespace {

constexpr Duration life = 2s;

}  // namespace

bool SettingWishes::ask(SettingWish wish) {
  const Charter& charter = context_.charter;
  std::erase_if(asked_, [&](const auto& entry) { return entry.second.until <= context_.now(); });
  const auto earlier = asked_.find(wish.key);
  if (earlier != asked_.end() && earlier->second.wish.value == wish.value) {
    const bool is_set = charter.has_set_since(wish.key, earlier->second.wish.made_in);
    if (!is_set || charter.setting(wish.key) == wish.value) {
      earlier->second.until = context_.now() + life;
      return is_set;
    }
  }
  Asked& asked = asked_[wish.key];
  asked = {std::move(wish), context_.now() + life};
  return false;
}

std::optional<SettingWish> SettingWishes::next() const {
  for (const auto& [key, asked] : asked_) {
    if (context_.now() < asked.until && !context_.charter.has_set_since(key, asked.wish.made_in))
      return asked.wish;
  }
  return std::nullopt;
}

}  // namespace vproc::membership

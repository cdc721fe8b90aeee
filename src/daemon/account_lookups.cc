#include "daemon/account_lookups.h"

#include <thread>

namespace vproc {
namespace {

constexpr Duration findings_life = 2s;  // Longer than Reruns takes to ask again.
constexpr Duration between_questions = 50ms;

}  // namespace

// It is answered only if the lookup is over, and is repeated until then.
struct AccountLookups::Ask {
  static constexpr std::string_view name = "AskForAccount";
  Uid user{};
};
struct AccountLookups::Answer {
  static constexpr std::string_view name = "AccountFound";
  Uid user{};
  Finding finding;
};

AccountLookups::AccountLookups(const Roster& roster, Timers& timers, Post& post,
                               std::function<WallTime()> wall_clock)
    : roster_(roster),
      timers_(timers),
      post_(post),
      wall_clock_(std::move(wall_clock)),
      began_(wall_clock_()) {
  post.on<Ask>([this](Incarnation from, const Ask& ask) {
    if (const Finding* finding = find(ask.user, roster_.here()))
      post_.send(from, Answer{ask.user, *finding}, Urgency::prompt, Bearing::none());
  });
  post.on<Answer>([this](Incarnation from, Answer&& answer) {
    lookups_[{answer.user, from.node}] = {.finding = std::move(answer.finding),
                                          .stale_at = timers_.now() + findings_life};
  });
}

const AccountLookups::Finding* AccountLookups::find(Uid user, NodeId node) {
  const Instant now = timers_.now();
  const auto is_over = [](const Lookup& lookup) {
    return !lookup.pending.valid() || lookup.pending.wait_for(0s) == std::future_status::ready;
  };
  std::erase_if(lookups_,
                [&](const auto& entry) { return entry.second.stale_at < now && is_over(entry.second); });
  const auto [entry, is_new] = lookups_.try_emplace({user, node});
  Lookup& lookup = entry->second;
  if (is_new) start(user, node, lookup);
  if (lookup.pending.valid() && is_over(lookup)) {
    if (auto account = lookup.pending.get())
      lookup.finding = {std::move(*account), began_, std::chrono::abs(wall_clock_() - began_)};
  }
  if (lookup.pending.valid()) lookup.stale_at = now + findings_life;
  return lookup.finding ? &*lookup.finding : nullptr;
}

void AccountLookups::start(Uid user, NodeId node, Lookup& lookup) {
  lookup.stale_at = timers_.now() + between_questions;
  if (node != roster_.here()) return post_.send(node, Ask{user}, Urgency::prompt, Bearing::none());
  std::packaged_task task([user] { return os::memberships_of(static_cast<std::uint32_t>(user)); });
  auto pending = task.get_future();
  try {
    std::thread(std::move(task)).detach();
  } catch (const std::system_error&) {
    return;  // There is no thread to spare just now.
  }
  lookup.pending = std::move(pending);
  lookup.stale_at = timers_.now() + findings_life;
}

}  // namespace vproc

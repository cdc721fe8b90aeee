#include "membership/pleas.h"

#include <algorithm>

#include "base/invariant.h"

namespace vproc::membership {
namespace {

constexpr const char* folder = "pleas/";

// A later incarnation has the same key, but it pleads only once the earlier one has left the view.
std::string key_of(NodeId node) { return fmt::format("{}{}", folder, number_of(node)); }

// Multiples of the golden ratio spread the speakers evenly over any run of numbers, such as a rack's.
bool is_speaker(NodeId node, std::size_t members) {
  const std::uint32_t place = static_cast<std::uint32_t>(number_of(node)) * 0x9e3779b9U;
  return (place * members) >> 32 < most_callers_of_store;
}

}  // namespace

void Pleader::plead() {
  const Charter& charter = context_.charter;
  if (std::exchange(counted_in_, charter.number) != charter.number)
    members_ = std::ranges::count_if(charter.nodes, [](const auto& entry) { return entry.second.alive; });
  if (!is_speaker(context_.here(), members_)) return;
  if (context_.now() < next_ || std::exchange(is_writing_, true)) return;
  next_ = context_.now() + 2 * context_.timing().heartbeat;
  context_.store.commit({.writes = {{key_of(context_.here()), encode(context_.random())}}},
                        lifetime_.guard([this](Result<bool>) { is_writing_ = false; }));
}

void Pleas::advance() {
  if (watch_.hears_half_the_members()) {
    last_.reset();
    return pleaded_.clear();
  }
  if (context_.now() < next_ || std::exchange(is_looking_, true)) return;
  next_ = context_.now() + context_.timing().heartbeat;
  context_.store.read(folder, lifetime_.guard([this](Result<Store::Entries> pleas) {
    is_looking_ = false;
    if (pleas) weigh(std::move(*pleas));
  }));
}

void Pleas::weigh(Store::Entries pleas) {
  std::optional<Store::Entries> before = std::exchange(last_, std::move(pleas));
  if (!before) return;
  const auto& members = watch_.members();
  std::size_t speakers = 0;
  for (const auto& [node, watched] : members) {
    if (!is_speaker(node, members.size())) continue;
    ++speakers;
    const auto plea = last_->find(key_of(node));
    if (plea != last_->end() && plea->second != (*before)[plea->first]) pleaded_[node] = context_.now();
  }
  std::erase_if(pleaded_, [&](const auto& entry) {
    return !members.contains(entry.first) || context_.now() - entry.second > context_.timing().verdict;
  });
  if (pleaded_.size() * 2 <= speakers) return;
  RARE("most members pleaded through the store");
  Duration shortest_silence = Duration::max(), since_last_plea = Duration::max();
  for (const auto& [node, when] : pleaded_) {
    watch_.excuse(node, context_.now() - when);
    since_last_plea = std::min(since_last_plea, context_.now() - when);
    shortest_silence = std::min(shortest_silence, members.at(node).silence);
  }
  // A node that fell silent later than all of those is not behind the same cut.
  for (const auto& [node, watched] : members) {
    if (!is_speaker(node, members.size()) &&
        watched.silence + context_.timing().suspicion >= shortest_silence)
      watch_.excuse(node, since_last_plea);
  }
}

}  // namespace vproc::membership

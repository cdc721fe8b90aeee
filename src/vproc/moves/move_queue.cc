#include "vproc/moves/move_queue.h"

#include <algorithm>

namespace vproc {
namespace {

constexpr Duration patience = 1s;  // With the first in line, which asks several times in that span.
constexpr Duration watch_interval = 100ms;
constexpr std::size_t max_places = 1000;  // Further requests get a place when there is one.

bool is_same(ReturnAddress a, ReturnAddress b) { return a.asker == b.asker && a.token == b.token; }

}  // namespace

struct MoveQueue::HandOver {
  static constexpr std::string_view name = "MoveTurns";
  Pid process;
  std::vector<Place> places;
};

MoveQueue::MoveQueue(Post& post, const Roster& roster, Timers& timers)
    : post_(post), roster_(roster), timers_(timers), watch_(timers, [this] { drop_absent(); }) {
  post.on<HandOver>([this](Incarnation, const HandOver& line) {
    if (line.places.empty()) return;
    lines_[line.process] = {line.places, timers_.now()};
    watch_.set_within(watch_interval);
  });
}

bool MoveQueue::is_next(Pid process, ReturnAddress request) const {
  const auto line = lines_.find(process);
  return line == lines_.end() || is_same(line->second.places.front().request, request);
}

void MoveQueue::join(Pid process, ReturnAddress request, bool is_urgent) {
  Line& line = lines_[process];
  auto& places = line.places;
  const auto known =
      std::ranges::find_if(places, [&](const Place& place) { return is_same(place.request, request); });
  if (known == places.begin()) line.first_heard_at = timers_.now();
  if (known != places.end() || (places.size() >= max_places && !is_urgent)) return;
  auto at = places.end();
  if (is_urgent && !places.empty())
    at = std::find_if(places.begin() + 1, places.end(), [](const Place& place) { return !place.is_urgent; });
  places.insert(at, {request, is_urgent});
  watch_.set_within(watch_interval);
}

void MoveQueue::leave(Pid process, ReturnAddress request) {
  const auto line = lines_.find(process);
  if (line == lines_.end()) return;
  if (is_next(process, request)) line->second.first_heard_at = timers_.now();
  std::erase_if(line->second.places, [&](const Place& place) { return is_same(place.request, request); });
  if (line->second.places.empty()) lines_.erase(line);
}

void MoveQueue::hand_over(Pid process, Incarnation to) {
  if (auto line = lines_.extract(process))
    post_.send(to, HandOver{process, std::move(line.mapped().places)}, Urgency::prompt, Bearing::none());
}

// An asker that has gone quiet must hold nobody up. If it asks again, it goes to the back.
void MoveQueue::drop_absent() {
  for (auto& [process, line] : lines_) {
    const ReturnAddress first = line.places.front().request;
    const bool is_late = timers_.now() - line.first_heard_at > patience;
    std::erase_if(line.places, [&](const Place& place) {
      const Incarnation asker = place.request.asker;
      return !roster_.is_alive(asker) || roster_.is_suspect(asker.node) || (is_late && asker == first.asker);
    });
    if (!line.places.empty() && !is_same(line.places.front().request, first))
      line.first_heard_at = timers_.now();
  }
  absl::erase_if(lines_, [](const auto& entry) { return entry.second.places.empty(); });
  if (!lines_.empty()) watch_.set(watch_interval);
}

}  // namespace vproc

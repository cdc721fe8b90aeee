#include "observe/recordings.h"

#include <algorithm>
#include <set>

namespace vproc::observe {
namespace {

constexpr Duration patience = 3s;

}  // namespace

struct Recordings::Ask {
  static constexpr std::string_view name = "RecordingAsk";
  std::uint64_t round;
  RecordingWanted wanted;
};
struct Recordings::Answer {
  static constexpr std::string_view name = "RecordingAnswer";
  std::uint64_t round;
  Recording recording;
};
struct Recordings::Gathering {
  OnRecording on_recording;
  Done done;
  Instant began;
  std::set<NodeId> awaited;
  std::unique_ptr<Timer> deadline;
};

Recordings::Recordings(Roster& roster, Timers& timers, Post& post)
    : roster_(roster), timers_(timers), post_(post) {
  post.on<Ask>([this](Incarnation from, const Ask& ask) {
    post_.send(from, Answer{ask.round, read(ask.wanted)}, Urgency::prompt, Bearing::none());
  });
  post.on<Answer>([this](Incarnation from, Answer answer) { add(from.node, std::move(answer)); });
  roster.on_change([this](const ViewChange&) {
    post_.recorder().note(Recorder::Kind::moment, "new view", no_node, roster_.view().number);
  });
}

Recordings::~Recordings() = default;

void Recordings::gather(const RecordingWanted& wanted, OnRecording on_recording, Done done) {
  const std::uint64_t round = ++last_round_;
  auto gathering =
      std::make_unique<Gathering>(Gathering{std::move(on_recording), std::move(done), timers_.now()});
  for (const Member& member : roster_.view().members) {
    if (wanted.node != no_node && wanted.node != member.node) continue;
    gathering->awaited.insert(member.node);
    post_.send(member.node, Ask{round, wanted}, Urgency::prompt, Bearing::none());
  }
  gathering->deadline = std::make_unique<Timer>(timers_, [this, round] { finish(round); });
  gathering->deadline->set(gathering->awaited.empty() ? Duration::zero() : patience);
  gatherings_.emplace(round, std::move(gathering));
}

Recording Recordings::read(const RecordingWanted& wanted) const {
  Recording recording{.node = roster_.here(),
                      .machine = roster_.find(roster_.here())->machine,
                      .read_at = microseconds_in(timers_.now().time_since_epoch())};
  if (wanted.last <= Duration::zero()) return recording;
  std::vector<Recorder::Event> events = post_.recorder().events();
  const std::uint64_t span = microseconds_in(wanted.last);
  std::erase_if(events, [&](const auto& event) { return event.microseconds + span < recording.read_at; });

  const auto is_of_job = [&](const Recorder::Event& event) { return event.job == wanted.job; };
  const bool is_coordinator = std::ranges::count(roster_.view().coordinators, roster_.here()) != 0;
  if (wanted.job != 0 && !is_coordinator && std::ranges::none_of(events, is_of_job)) return recording;

  std::map<const char*, std::uint16_t> places;
  for (const Recorder::Event& event : events) {
    const auto [place, is_new] = places.try_emplace(event.name, recording.names.size());
    if (is_new) recording.names.emplace_back(event.name);
    recording.events.push_back({event.kind, place->second, event.peer, event.job, event.value,
                                static_cast<std::int64_t>(recording.read_at - event.microseconds)});
  }
  return recording;
}

void Recordings::add(NodeId node, Answer answer) {
  const auto found = gatherings_.find(answer.round);
  if (found == gatherings_.end()) return;
  Gathering& gathering = *found->second;
  answer.recording.asked_at = microseconds_in(gathering.began.time_since_epoch());
  answer.recording.answered_at = microseconds_in(timers_.now().time_since_epoch());
  gathering.on_recording(answer.recording);
  gathering.awaited.erase(node);
  if (gathering.awaited.empty()) finish(answer.round);
}

void Recordings::finish(std::uint64_t round) {
  const std::unique_ptr<Gathering> gathering = std::move(gatherings_.extract(round).mapped());
  gathering->done({gathering->awaited.begin(), gathering->awaited.end()});
}

}  // namespace vproc::observe

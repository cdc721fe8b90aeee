#include "history/witness.h"

#include <algorithm>
#include <type_traits>

#include "base/callbacks.h"

namespace vproc::history {
namespace {

constexpr Duration use_delay = 2s;
// To correct a line, the scribe writes the job's file anew. Most leftovers only take a moment to end.
constexpr Duration least_lingering = 250ms;

}  // namespace

Witness::Witness(Roster& roster, Timers& timers, Post& post, Kernel& kernel, room::Room& room)
    : roster_(roster),
      timers_(timers),
      post_(post),
      kernel_(kernel),
      room_(room),
      news_timer_(timers, [this] { tell_news(); }),
      use_timer_(timers, [this] { tell_uses(); }) {
  room::RoomHooks& hooks = room.hooks();
  add_listener(hooks.began, [this](Vproc& process, const std::string&) { on_began(process); });
  add_listener(hooks.arrived, [this](Vproc& process, const std::string&) { on_arrived(process); });
  add_listener(hooks.departed, std::bind_front(&Witness::on_departed, this));
  add_listener(hooks.ended,
               [this](Vproc& process, const std::string&, Status status) { on_ended(process, status); });
  const auto pass_on = [this](const Vproc& process, const Attempt& attempt) {
    add_news(JobFacts::of(process.job()), attempt);
  };
  add_listener(hooks.unmet, pass_on);
  add_listener(hooks.enrolled, pass_on);
  // A program may have been at its largest between two readings, or have ended before the first.
  add_listener(hooks.tenant_ended, [this](const Vproc& tenant) {
    note_use(room::room_of(tenant), 0, Kernel::usage_of(tenant).max_rss_kib << 10);
  });
  add_listener(hooks.measured, [this](HoldId hold, std::uint64_t bytes) { note_use(hold, 0, bytes); });
  add_listener(hooks.vacated, [this](HoldId hold, JobId) { on_vacated(hold); });
  add_listener(hooks.released, std::bind_front(&Witness::on_vacated, this));
  add_listener(kernel.hooks().metered, [this](const Vproc& process, std::uint64_t more_cpu_us, std::int64_t) {
    note_use(room::room_of(process), more_cpu_us, 0);
  });
  add_listener(kernel.hooks().leaving, [this](Vproc& process, Incarnation) { on_leaving(process); });
  roster.on_change([this](const ViewChange&) { greet_new_coordinators(); });
  greet_new_coordinators();
}

void Witness::on_began(Vproc& process) {
  Attempt& attempt = Kernel::attempt_of(process);
  attempt.started = room_.wall_time();
  attempt.as_of = *attempt.started;
  follow(process);
}

void Witness::on_arrived(Vproc& process) {
  Attempt& attempt = Kernel::attempt_of(process);
  if (std::exchange(attempt.is_away, false)) {
    const WallTime now = std::max(room_.wall_time(), attempt.as_of);
    attempt.parkings.emplace_back(std::exchange(attempt.as_of, now), now);
  }
  ++attempt.moves;
  follow(process);
}

void Witness::follow(Vproc& process) {
  const HoldId hold = Kernel::tenancy_of(process)->hold;
  running_[hold] = {
      .process = &process,
      .since = timers_.now(),
      .is_only_ending_here = Kernel::parked_as(process) != nullptr && Kernel::has_died(process)};
  entered_.push_back(hold);
  news_timer_.set_within(0s);
}

// Each node times the attempt's stay by its own clock, since those of two machines may differ.
void Witness::on_leaving(Vproc& process) {
  const Tenancy* tenancy = Kernel::tenancy_of(process);
  const auto running = tenancy != nullptr ? running_.find(tenancy->hold) : running_.end();
  if (running == running_.end() || running->second.process != &process) return;
  Kernel::attempt_of(process).age(timers_.now() - std::exchange(running->second.since, timers_.now()));
}

// A move has sent the record already. A need that is parked keeps it as left here.
void Witness::on_departed(Vproc& process) {
  tell_news();  // The coordinators must know of it first.
  const auto running = running_.extract(Kernel::tenancy_of(process)->hold);
  if (!running) return;
  Attempt& attempt = Kernel::attempt_of(process) = as_of_now(running.mapped());
  attempt.is_away = true;
  tell(coordinators_, Departed{process.job().id, attempt.key()});
}

void Witness::on_ended(Vproc& process, Status status) {
  const auto running = running_.extract(Kernel::tenancy_of(process)->hold);
  if (!running) return;
  Attempt attempt = as_of_now(running.mapped());
  attempt.status = status;
  const JobFacts job = JobFacts::of(process.job());
  const room::Hold* hold = room_.holds().find(running.key());
  if (hold != nullptr && hold->tenants.size() > 1) lingering_[running.key()] = {job, attempt, timers_.now()};
  add_news(job, std::move(attempt));
}

void Witness::on_vacated(HoldId hold) {
  const auto entry = lingering_.extract(hold);
  if (!entry || timers_.now() - entry.mapped().since < least_lingering) return;
  auto& [job, attempt, since] = entry.mapped();
  attempt.lingered = std::chrono::floor<WallTime>(timers_.now() - since);
  attempt.age(attempt.lingered);
  add_news(job, std::move(attempt));
}

void Witness::add_news(const JobFacts& job, Attempt attempt) {
  Page& page = news_[job.id].page;
  if (page.attempts.empty()) page.job = job;
  page.attempts.push_back(std::move(attempt));
  news_timer_.set_within(0s);
}

// This node too holds an ended attempt until it is written.
void Witness::tell_news() {
  for (const HoldId hold : std::exchange(entered_, {})) {
    const auto found = running_.find(hold);
    if (found != running_.end())
      add_news(JobFacts::of(found->second.process->job()), as_of_now(found->second));
  }
  news_timer_.cancel();
  const auto has_ended = [](const Attempt& attempt) { return attempt.status.has_value(); };
  for (const auto& [job, news] : std::exchange(news_, {})) {
    tell(coordinators_, news);
    if (!coordinators_.contains(roster_.self()) && std::ranges::any_of(news.page.attempts, has_ended))
      tell({roster_.self()}, news);
  }
}

void Witness::note_use(std::optional<HoldId> hold, std::uint64_t more_cpu_us, std::uint64_t memory) {
  if (!hold) return;
  const auto add_to = [&](Attempt& attempt) {
    attempt.cpu_us += more_cpu_us;
    attempt.peak_memory = std::max(attempt.peak_memory, memory);
  };
  if (const auto ended = lingering_.find(*hold); ended != lingering_.end()) add_to(ended->second.attempt);
  const auto running = running_.find(*hold);
  if (running == running_.end()) return;
  add_to(Kernel::attempt_of(*running->second.process));
  running->second.has_untold_use = true;
  use_timer_.set_within(use_delay);
}

Attempt Witness::as_of_now(const Running& running) const {
  Attempt attempt = Kernel::attempt_of(*running.process);
  attempt.age(timers_.now() - running.since);
  if (running.is_only_ending_here) return attempt;
  attempt.node = roster_.here();
  attempt.machine = roster_.machine();
  return attempt;
}

// A beginning or an end shares its packet with the report that progress::Reporter sends the same nodes. Were
// it lazy, it would miss that packet whenever the report was posted first.
template <class Message>
void Witness::tell(const std::set<Incarnation>& nodes, const Message& message) {
  constexpr Urgency urgency = std::is_same_v<Message, Uses> ? Urgency::lazy : Urgency::prompt;
  for (const Incarnation node : nodes) post_.send(node, message, urgency, Bearing::none());
}

void Witness::tell_uses() {
  std::map<JobId, std::vector<Uses::Use>> by_job;
  for (auto& [hold, running] : running_) {
    if (!std::exchange(running.has_untold_use, false)) continue;
    const Attempt& attempt = Kernel::attempt_of(*running.process);
    by_job[running.process->job().id].push_back({attempt.key(), attempt.cpu_us, attempt.peak_memory});
  }
  for (auto& [job, uses] : by_job) tell(coordinators_, Uses{job, std::move(uses)});
}

void Witness::greet_new_coordinators() {
  const std::set<Incarnation> newcomers = find_new_coordinators(roster_, coordinators_);
  if (newcomers.empty()) return;
  for (const auto& [hold, running] : running_)
    tell(newcomers, News{{JobFacts::of(running.process->job()), {as_of_now(running)}}});
  for (const Vproc* process : kernel_.residents()) {  // No earlier coordinator may be left to tell of these.
    const Parked* parked = Kernel::parked_as(*process);
    if (parked != nullptr && parked->tenancy && parked->tenancy->attempt)
      tell(newcomers, News{{JobFacts::of(process->job()), {*parked->tenancy->attempt}}});
  }
}

}  // namespace vproc::history

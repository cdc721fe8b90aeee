#include "history/witness.h"

#include <algorithm>
#include <type_traits>

#include "base/callbacks.h"

namespace vproc::history {
namespace {

constexpr Duration use_delay = 2s;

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
  add_listener(hooks.unmet,
               [this](const Vproc& process, const Attempt& attempt) { add_news(process.job(), attempt); });
  // A program may have been at its largest between two readings, or have ended before the first.
  add_listener(hooks.tenant_ended, [this](const Vproc& tenant) {
    if (Running* running = find(tenant)) note_use(*running, 0, Kernel::usage_of(tenant).max_rss_kib << 10);
  });
  add_listener(kernel.hooks().metered,
               [this](const Vproc& process, std::uint64_t more_cpu_us, std::int64_t more_memory) {
                 Running* running = find(process);
                 if (running == nullptr) return;
                 running->memory = std::max<std::int64_t>(running->memory + more_memory, 0);
                 note_use(*running, more_cpu_us, running->memory);
               });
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
  const WallTime now = std::max(room_.wall_time(), attempt.as_of);
  if (std::exchange(attempt.is_away, false)) {
    attempt.parkings.emplace_back(attempt.as_of, now);
  } else {
    attempt.age(now - attempt.as_of);
  }
  attempt.as_of = now;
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

// A move has sent the record already, and so counts as time held. A need that is parked keeps it as left
// here.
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
  add_news(process.job(), std::move(attempt));
}

void Witness::add_news(const Job& job, Attempt attempt) {
  Page& page = news_[job.id].page;
  if (page.attempts.empty()) page.job = JobFacts::of(job);
  page.attempts.push_back(std::move(attempt));
  news_timer_.set_within(0s);
}

// This node too holds an ended attempt until it is written.
void Witness::tell_news() {
  for (const HoldId hold : std::exchange(entered_, {})) {
    const auto found = running_.find(hold);
    if (found != running_.end()) add_news(found->second.process->job(), as_of_now(found->second));
  }
  news_timer_.cancel();
  const auto has_ended = [](const Attempt& attempt) { return attempt.status.has_value(); };
  for (const auto& [job, news] : std::exchange(news_, {})) {
    tell(coordinators_, news);
    if (!coordinators_.contains(roster_.self()) && std::ranges::any_of(news.page.attempts, has_ended))
      tell({roster_.self()}, news);
  }
}

Witness::Running* Witness::find(const Vproc& tenant) {
  const Tenancy* tenancy = Kernel::tenancy_of(tenant);
  const auto found = tenancy != nullptr ? running_.find(tenancy->hold) : running_.end();
  return found != running_.end() ? &found->second : nullptr;
}

void Witness::note_use(Running& running, std::uint64_t more_cpu_us, std::uint64_t memory) {
  Attempt& attempt = Kernel::attempt_of(*running.process);
  attempt.cpu_us += more_cpu_us;
  attempt.peak_memory = std::max(attempt.peak_memory, memory);
  running.has_untold_use = true;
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

#include "jobs/progress_reporter.h"

#include "base/callbacks.h"
#include "vproc/requeued.h"

namespace vproc::progress {
namespace {

// A need's beginning and end are told at once, since this node's death would otherwise misstate them.
constexpr Duration room_delay = 100ms;
constexpr Duration use_delay = 1s;
constexpr Duration idle_period = 1s, blocked_period = 5s;
// A program that ends with this much untold is told of at once, for whoever looks as soon as the job has
// ended.
constexpr std::uint64_t notable_cpu_us = 50'000;

// A need that nothing would run again has failed, though it was evicted.
bool has_made_way(const Vproc& process, Status status) {
  const Tenancy* tenancy = Kernel::tenancy_of(process);
  if (status != Status::evicted() || tenancy == nullptr) return status == status_of_requeued();
  return tenancy->is_spared || (!tenancy->leases.empty() && tenancy->leases.front().is_attempt);
}

}  // namespace

Reporter::Reporter(Roster& roster, Timers& timers, Post& post, Kernel& kernel, room::Room& room)
    : roster_(roster),
      timers_(timers),
      post_(post),
      kernel_(kernel),
      room_(room),
      timer_(timers, [this] { send_due(); }),
      idle_timer_(timers, [this] { look_at_holders(); }) {
  room::RoomHooks& hooks = room.hooks();
  add_listener(hooks.began, [this](const Vproc& process, const std::string&) {
    announce_needs(process.job().id);
    ++change(process.job().id, 0s).share.tally.begun;
    note_running(process);
  });
  add_listener(hooks.enrolled, [this](const Vproc& process, const Attempt& entry) {
    announce_needs(process.job().id);
    Tally& tally = change(process.job().id, room_delay).share.tally;
    ++(entry.kind == Attempt::Kind::enrolled ? tally.enrolled : tally.reused);
  });
  add_listener(hooks.unmet, [this](const Vproc& process, const Attempt& attempt) {
    announce_needs(process.job().id);
    if (!attempt.started) ++change(process.job().id, 0s).share.tally.begun;
    note_end(process, *attempt.status);
  });
  add_listener(hooks.ended, [this](const Vproc& process, const std::string&, Status status) {
    note_end(process, status);
  });
  add_listener(hooks.arrived, [this](const Vproc& process, const std::string&) { note_running(process); });
  add_listener(hooks.departed, [this](const Vproc& process) { note_gone(process, Outcome::Kind::left); });
  add_listener(hooks.changed, [this](JobId job) { announce_needs(job); });
  // A node that has only offered room may be drained and gone before it has anything to report.
  add_listener(kernel.hooks().leaving, [this](const Vproc& process, Incarnation host) {
    if (room::room_of(process)) change(process.job().id, room_delay).news.hosts.insert(host);
  });
  add_listener(kernel.hooks().metered,
               [this](const Vproc& process, std::uint64_t cpu_us, std::int64_t memory) {
                 note_use(process.job().id, cpu_us, memory);
               });
  roster.on_change([this](const ViewChange&) {
    greet_new_coordinators();
    follow_drain();
  });
  greet_new_coordinators();
  post.on<Ended>([this](Incarnation, Ended ended) { change(ended.job, 0s).has_job_ended = true; });
  post.on<Forget>([this](Incarnation, Forget forget) {
    if (!due_.contains(forget.job)) jobs_.erase(forget.job);
  });
}

Reporter::Entry& Reporter::change(JobId job, Duration delay) {
  Instant& due = due_.try_emplace(job, Instant::max()).first->second;
  due = std::min(due, timers_.now() + delay);
  timer_.set_within(delay);
  return jobs_[job];
}

// The coordinators hear of this node before the job can be granted anything from it.
void Reporter::announce_needs(JobId job) {
  Entry& entry = change(job, room_delay);
  entry.was_ever_told = true;
  if (std::exchange(entry.has_announced_needs, true)) return;
  entry.share.is_closed = false;
  tell({.job = job, .share = {entry.told, entry.shown}, .announces_needs = true});
}

void Reporter::note_running(const Vproc& process) {
  Entry& entry = change(process.job().id, 0s);
  entry.share.running.insert(process.pid());
  entry.news.share.running.insert(process.pid());
}

void Reporter::note_gone(const Vproc& process, Outcome::Kind kind) {
  Entry& entry = change(process.job().id, 0s);
  entry.share.running.erase(process.pid());
  entry.news.share.running.erase(process.pid());
  entry.share.outcomes.push_back({process.pid(), kind});
  entry.news.share.outcomes.push_back({process.pid(), kind});
}

void Reporter::note_end(const Vproc& process, Status status) {
  note_gone(process, Outcome::kind_of(status));
  Entry& entry = change(process.job().id, 0s);
  if (status == Status::exited(0)) {
    ++entry.share.tally.done;
    return;
  }
  ++entry.share.tally.failed;
  if (has_made_way(process, status)) ++entry.share.tally.evicted;
}

void Reporter::note_use(JobId job, std::uint64_t more_cpu_us, std::int64_t more_memory) {
  Entry& entry = change(job, use_delay);
  entry.share.tally.cpu_us += more_cpu_us;
  entry.share.activity.memory += static_cast<std::uint64_t>(more_memory);
  const bool is_last_program = entry.share.activity.memory == 0;
  if (is_last_program && entry.share.tally.cpu_us - entry.told.cpu_us >= notable_cpu_us) change(job, 0s);
}

void Reporter::look_at_room(JobId job, Activity& activity) const {
  room::Amount held;
  for (const auto& [id, hold] : room_.holds().all()) {
    if (hold.demand.job == job && !hold.tenants.empty()) held = held + hold.amount;
  }
  activity = {room_.queue().size_of(job), held.cores, held.memory, activity.memory};
}

bool Reporter::is_blocked(const room::Hold& hold) const {
  const auto will_go_on = [this](Pid pid) {
    Vproc& tenant = *kernel_.find(pid);
    const std::string command = kernel_.pproc_of(tenant).command();
    const std::string program = '/' + command.substr(0, command.find(' '));
    return program.ends_with("/sleep") || Kernel::is_running(tenant);
  };
  return !hold.tenants.empty() && std::ranges::none_of(hold.tenants, will_go_on);
}

Idlers Reporter::find_idlers(JobId job, Entry& entry) const {
  Idlers idlers{.queued = room_.queue().first_on_pipes(job)};
  const std::map<HoldId, Rest> earlier = std::exchange(entry.rests, {});
  for (const auto& [id, hold] : room_.holds().all()) {
    if (hold.demand.job != job) continue;
    Rest rest{0, timers_.now()};
    Vproc* on_pipes = nullptr;
    for (const Pid pid : hold.tenants) {
      Vproc& tenant = *kernel_.find(pid);
      rest.cpu_us += kernel_.pproc_of(tenant).footprint().cpu_us;
      if (Kernel::is_stopped(tenant) && idlers.stopped.size() < Idlers::most) idlers.stopped.insert(pid);
      if (Kernel::tenancy_of(tenant)->pipes != StandardPipes()) on_pipes = &tenant;
    }
    if (const auto last = earlier.find(id); last != earlier.end() && last->second.cpu_us == rest.cpu_us)
      rest = last->second;
    entry.rests[id] = rest;
    if (!idlers.blocked && timers_.now() - rest.since >= blocked_period && is_blocked(hold))
      idlers.blocked = *hold.tenants.begin();
    if (on_pipes != nullptr && timers_.now() - rest.since >= idle_period &&
        idlers.asleep.size() < Idlers::most)
      idlers.asleep[on_pipes->pid()] = Kernel::tenancy_of(*on_pipes)->pipes;
  }
  return idlers;
}

// Nothing announces that a holder has stopped, or gone to sleep.
void Reporter::look_at_holders() {
  for (auto& [job, entry] : jobs_) {
    if (entry.share.activity.cores_held != 0) send(job, entry);
  }
}

void Reporter::send_due() {
  for (auto each = due_.begin(); each != due_.end();) {
    const auto [job, due] = *each;
    if (due > timers_.now()) {
      timer_.set_within(due - timers_.now());
      ++each;
      continue;
    }
    each = due_.erase(each);
    send(job, jobs_.at(job));
  }
}

void Reporter::send(JobId job, Entry& entry) {
  Share& share = entry.share;
  look_at_room(job, share.activity);
  Report report = std::exchange(entry.news, {});
  report.share.idlers = find_idlers(job, entry);
  if (share.activity.cores_held != 0) idle_timer_.set_within(idle_period);
  report.share.is_closed =
      (is_draining_ || entry.has_job_ended) && share.running.empty() && share.activity == Activity();
  const bool has_news = report.share.idlers != share.idlers || share.tally != entry.told ||
                        share.activity != entry.shown || !report.share.running.empty() ||
                        !report.share.outcomes.empty() || !report.hosts.empty() ||
                        report.share.is_closed != share.is_closed;
  if (!has_news) {
    if (!entry.was_ever_told) jobs_.erase(job);  // No coordinator would tell us to forget it.
    return;
  }
  entry.was_ever_told = true;
  share.idlers = report.share.idlers;
  share.is_closed = report.share.is_closed;
  entry.told = report.share.tally = share.tally;
  entry.shown = report.share.activity = share.activity;
  report.job = job;
  tell(report);
}

bool Reporter::is_flushed() const {
  return std::ranges::all_of(
      due_, [this](const auto& due) { return jobs_.at(due.first).share.activity.memory != 0; });
}

bool Reporter::owes_last_report() const {
  return std::ranges::any_of(jobs_, [](const auto& job) {
    const Share& share = job.second.share;
    return share.tally.begun != 0 && share.running.empty() && !share.is_closed;
  });
}

void Reporter::tell(const Report& report) {
  for (const Incarnation coordinator : coordinators_)
    post_.send(coordinator, report, Urgency::prompt, Bearing::none());
  const NodeId origin = leader_of(report.job).origin();
  const Incarnation now = roster_.is_up(origin) ? roster_.incarnation_of(origin) : Incarnation{};
  Entry& entry = jobs_.at(report.job);
  const bool has_restarted = std::exchange(entry.origin, now).value_or(now) != now;
  if (!roster_.is_up(origin) || coordinators_.contains(now)) return;
  if (!has_restarted) return post_.send(origin, report, Urgency::prompt, Bearing::none());
  // With our tally but not its outcomes, it would count again what parents say of them after our death.
  post_.send(origin, Report{report.job, true, entry.share, report.hosts, report.announces_needs},
             Urgency::prompt, Bearing::none());
}

void Reporter::follow_drain() {
  if (std::exchange(is_draining_, roster_.is_draining(roster_.here())) == is_draining_) return;
  for (const auto& [job, entry] : jobs_) change(job, 0s);
}

void Reporter::greet_new_coordinators() {
  const std::set<Incarnation> earlier = std::exchange(coordinators_, {});
  for (const NodeId node : roster_.view().coordinators) {
    const Member* member = roster_.find(node);
    if (member == nullptr) continue;
    const Incarnation coordinator{node, member->since};
    coordinators_.insert(coordinator);
    if (earlier.contains(coordinator)) continue;
    for (const auto& [job, entry] : jobs_)
      post_.send(coordinator, Report{job, true, entry.share}, Urgency::prompt, Bearing::none());
  }
}

}  // namespace vproc::progress

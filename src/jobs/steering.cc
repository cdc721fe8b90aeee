#include "jobs/steering.h"

#include <fmt/core.h>

#include "base/invariant.h"
#include "room/matcher.h"
#include "room/memory_limits.h"

namespace vproc {
namespace {

constexpr Duration callers_patience = 10s, own_patience = 10min;
constexpr Duration greatest_skew = 24h;  // With no bound, a caller could use up all revisions.
constexpr std::uint64_t least_memory = 1 << 20;

tl::unexpected<Steering::Refusal> refusal(Error error, std::string reason = {}) {
  if (error == Error::no_such_process) reason = "no such job";
  return tl::unexpected(Steering::Refusal{error, std::move(reason)});
}

std::optional<std::string> find_ceiling(const room::SettingsChange& change,
                                        const room::JobSettings& settings) {
  using room::JobSettings;
  if (change.priority && JobSettings::exceeds(*change.priority, settings.highest_priority.value))
    return fmt::format("its priority to {}", *settings.highest_priority.value);
  if (change.cores && JobSettings::exceeds(*change.cores, settings.most_cores.value))
    return fmt::format("its limit to {} cores", *settings.most_cores.value);
  if (change.memory && JobSettings::exceeds(*change.memory, settings.most_memory.value))
    return fmt::format("its needs' memory to {}", room::describe_size(*settings.most_memory.value));
  return std::nullopt;
}

bool may_yet_run(const JobRecord& job) {
  return !job.ended || job.is_lost_with_retries() || job.is_resumable();
}

}  // namespace

Steering::Steering(Timers& timers, Ledger& ledger, room::Room& room)
    : timers_(timers), ledger_(ledger), room_(room) {
  room::Matcher& matcher = room.matcher();
  matcher.settings_of = std::bind_front(&Ledger::settings_of, &ledger);
  room.memory_limits().read = [&ledger](JobId job, auto done) {
    ledger.get(job, callers_patience, [done = std::move(done)](const Result<JobRecord>& record) {
      done(record.map([](const JobRecord& found) { return found.settings.memory.value; }));
    });
  };
  ledger.on_settings([&matcher](std::optional<JobId> job) {
    if (job) return matcher.reread_settings(*job);
    matcher.reread_all_settings();
  });
}

std::optional<Steering::Refusal> Steering::objection_to(const Order& order) const {
  const room::Priority priority = order.change.priority.value_or(0);
  if (priority < room::lowest_priority || priority > room::highest_priority)
    return Refusal{Error::invalid,
                   fmt::format("a priority is from {} to {}", room::lowest_priority, room::highest_priority)};
  if (priority > 0 && !order.is_operator)
    return Refusal{Error::not_permitted,
                   "only operators may give a priority above 0: root, the user who runs the cluster, and "
                   "members of its operator_groups"};
  const std::optional<std::uint64_t> memory = order.change.memory.value_or(std::nullopt);
  if (memory && *memory < least_memory)
    return Refusal{Error::invalid, fmt::format("no program could run in {}: give a unit, as in 16G",
                                               room::describe_size(*memory))};
  if (memory && !room_.could_meet({.need = {.memory = *memory}}))
    return Refusal{Error::refused,
                   fmt::format("no node has {}; see 'vp nodes'", room::describe_size(*memory))};
  return std::nullopt;
}

std::uint64_t Steering::next_revision(const JobRecord& job) const {
  return std::max(job.settings.revision() + 1,
                  static_cast<std::uint64_t>(ledger_.options().wall_clock() / 1ms));
}

// A node with no data path may stay a suspect, and hold up the confirmation, until the network is mended.
void Steering::steer(JobId job, const Order& order, const Done& done) {
  if (const std::optional<Refusal> objection = objection_to(order)) return done(tl::unexpected(*objection));
  const std::uint64_t id = ++last_caller_;
  Caller& caller = callers_[id];
  caller.done = done;
  caller.patience.emplace(timers_, [this, id] {
    answer(id, refusal(Error::unavailable,
                       "some node or the store is not answering; a change may or may not have been made"));
  });
  caller.patience->set(2 * callers_patience);
  change_last_attempt(job, order, std::bind_front(&Steering::answer, this, id));
}

void Steering::answer(std::uint64_t caller, const tl::expected<JobRecord, Refusal>& result) {
  if (const auto waiting = callers_.extract(caller)) waiting.mapped().done(result);
}

// A value that is in force already is set again, which outranks whatever a failed call has left on its way.
void Steering::change_last_attempt(JobId job, const Order& order, const Done& done) {
  ledger_.get(job, callers_patience, [this, order, done](Result<JobRecord> record) {
    if (!record) return done(refusal(record.error()));
    if (record->successor) return change_last_attempt(*record->successor, order, done);
    if (order.change == room::SettingsChange()) return done(*record);
    if (!order.is_operator && !may_control(order.caller, record->uid))
      return done(
          refusal(Error::not_permitted, "not permitted: only the job's user and operators may change it"));
    if (!may_yet_run(*record)) return done(refusal(Error::refused, "the job has ended"));
    if (!order.is_operator && ledger_.excess_of(record->uid) == Excess::written)
      return done(refusal(Error::unavailable, "you are changing the cluster's records too fast"));
    if (order.revision == 0 || order.revision > next_revision(*record) + greatest_skew / 1ms)
      return done(
          refusal(Error::invalid,
                  "the nodes' clocks are more than a day apart, or the change has no proper revision"));
    if (order.is_operator) {
      record->settings.apply_as_operator(order.change, order.revision);
    } else if (const auto ceiling = find_ceiling(order.change, record->settings)) {
      return done(
          refusal(Error::not_permitted,
                  fmt::format("an operator has lowered {}, so only an operator may raise that", *ceiling)));
    } else {
      record->settings.apply(order.change, order.revision);
    }
    publish(record->id, record->settings, done);
  });
}

// Invariant: a successor either begins with these settings, or is on the record when it is read again, or
// gets them by `pass_on`.
void Steering::publish(JobId job, const room::JobSettings& settings, const Done& done) {
  ledger_.publish(job, settings, [this, job, done] {
    ledger_.get(job, callers_patience, [this, done](const Result<JobRecord>& record) {
      if (!record) return done(refusal(record.error()));
      if (!record->successor) return done(*record);
      RARE("settings follow a job that was run again");
      publish(*record->successor, record->settings, done);
    });
  });
}

void Steering::pass_on(JobId job, JobId successor) {
  ledger_.get(job, own_patience, [this, successor](const Result<JobRecord>& record) {
    if (record) ledger_.amend({.id = successor, .settings = record->settings});
  });
}

}  // namespace vproc

#include "vproc/process/in_flight.h"

#include "base/invariant.h"

namespace vproc {
namespace {

// A parent can fork into the group of any of its children.
bool is_or_may_fork_in(const Resident& process, Scope scope) {
  if (process.is_in(scope)) return true;
  return scope.kind == Scope::Kind::group && process.children &&
         std::ranges::any_of(process.children->entries(),
                             [&](const auto& entry) { return entry.group->scope == scope; });
}

}  // namespace

InFlight::InFlight(Timers& timers, const Presences& presences, const Residents& residents)
    : presences_(presences), residents_(residents), waker_(timers, [this] { wake_waiters(); }) {}

InFlight::Token InFlight::begin_departure(const Resident& copy) {
  return begin(Kind::departure, {.withdrawn = &copy});
}

InFlight::Token InFlight::begin_exit(const Resident& ended) {
  return begin(Kind::exit, {.withdrawn = &ended});
}

InFlight::Token InFlight::begin_exit(const Child& zombie, JobId job) {
  return begin(Kind::zombie, {.scopes = {Scope::of(zombie.pid), Scope::of(zombie.pgid), Scope::of(zombie.sid),
                                         Scope::of(job), Scope::cluster()}});
}

InFlight::Token InFlight::begin_join(Pgid group) { return begin(Kind::join, {.scopes = {Scope::of(group)}}); }

InFlight::Token InFlight::begin_fate(Pid parent) { return begin(Kind::fate, {.pinned = parent}); }

InFlight::Token InFlight::begin_stop(Pid process) { return begin(Kind::stop, {.pinned = process}); }

InFlight::Token InFlight::begin_resumption(Pid process) {
  return begin(Kind::resumption, {.pinned = process});
}

InFlight::Token InFlight::begin_adoption(JobId job) {
  return begin(Kind::adoption, {.scopes = {Scope::of(job), Scope::cluster()}});
}

InFlight::Token InFlight::begin(Kind kind, Item item) {
  INVARIANT(item.withdrawn == nullptr || !item.withdrawn->state.is_resident(),
            "process {} is handed over, but is still a member here", item.withdrawn->pv.pid.number);
  if (item.pinned) ++pins_[*item.pinned];
  items(kind).emplace_hint(items(kind).end(), ++last_order_, std::move(item));
  return {kind, last_order_};
}

void InFlight::add_scope(Token stop, Scope left) { items(stop.kind).at(stop.order).scopes.push_back(left); }

void InFlight::end(Token token) {
  const auto item = items(token.kind).find(token.order);
  INVARIANT(item != items(token.kind).end(), "hand-off {} ends twice", token.order);
  if (const auto& pinned = item->second.pinned; pinned && --pins_.at(*pinned) == 0) pins_.erase(*pinned);
  items(token.kind).erase(item);
  if (!waits_.empty()) waker_.set_within(0ms);
}

void InFlight::await(const Awaited& what, std::function<void()> done) {
  if (!holds_up(what, last_order_)) return done();
  RARE("wave waits for what is in flight");
  waits_.push_back({what, last_order_, std::move(done)});
}

std::vector<const Resident*> InFlight::exiting() const {
  std::vector<const Resident*> ended;
  for (const auto& [order, item] : items_.at(static_cast<std::size_t>(Kind::exit)))
    ended.push_back(item.withdrawn);
  return ended;
}

void InFlight::on_verdict() {
  last_before_verdict_ = last_order_;
  if (!waits_.empty()) waker_.set_within(0ms);
}

void InFlight::wake_waiters() {
  for (Wait& wait : std::exchange(waits_, {})) {
    if (holds_up(wait.what, wait.up_to_order)) {
      waits_.push_back(std::move(wait));
    } else {
      wait.done();
    }
  }
}

template <class Test>
bool InFlight::any_of(Kind kind, std::uint64_t up_to_order, Test test, std::uint64_t after_order) const {
  const auto& all = items_.at(static_cast<std::size_t>(kind));
  return std::any_of(all.upper_bound(std::min(after_order, up_to_order)), all.upper_bound(up_to_order),
                     [&](const auto& entry) { return test(entry.second); });
}

bool InFlight::holds_up(const Awaited& what, std::uint64_t up_to_order) const {
  const Scope scope = what.scope;
  // Any process of the job may have a zombie of the scope in its table.
  const Presence* presence = what.zombies || what.fates ? presences_.find(scope) : nullptr;
  const Scope job = presence != nullptr ? Scope::of(presence->job->id) : scope;
  const Scope carriers = what.zombies ? job : scope;

  const auto is_carrier = [&](const Item& item) { return is_or_may_fork_in(*item.withdrawn, carriers); };
  const auto is_member = [&](const Item& item) {
    if (item.withdrawn != nullptr) return item.withdrawn->is_in(scope);
    return std::ranges::any_of(item.scopes,
                               [&](Scope own) { return own.kind == scope.kind && scope.id.matches(own.id); });
  };
  const auto has_joined = [&](const Item& item) { return item.scopes.front() == scope; };
  const auto is_concerned = [&](const Item& item) { return concerns(item, scope); };
  if (what.departures && any_of(Kind::departure, up_to_order, is_carrier)) return true;
  const std::uint64_t excused = what.until_a_verdict ? last_before_verdict_ : 0;
  if (what.zombies && any_of(Kind::exit, up_to_order, is_member, excused)) return true;
  if (what.zombies && any_of(Kind::zombie, up_to_order, is_member)) return true;
  if (what.joins && any_of(Kind::join, up_to_order, has_joined)) return true;
  if (what.adoptions && any_of(Kind::adoption, up_to_order, is_member, excused)) return true;
  if (what.fates && any_of(Kind::fate, last_order_, [&](const Item& item) { return concerns(item, job); }))
    return true;
  if (what.resumptions && any_of(Kind::resumption, up_to_order, is_concerned)) return true;
  return what.stops && any_of(Kind::stop, last_order_, is_concerned);
}

bool InFlight::concerns(const Item& item, Scope scope) const {
  const Resident* process = residents_.find(*item.pinned);
  return process != nullptr && (process->is_in(scope) || std::ranges::count(item.scopes, scope) != 0);
}

std::size_t InFlight::size() const {
  std::size_t total = waits_.size();
  for (const auto& of_one_kind : items_) total += of_one_kind.size();
  return total;
}

}  // namespace vproc

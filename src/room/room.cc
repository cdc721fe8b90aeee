#include "room/room.h"

#include <fmt/format.h>

#include "base/errnos.h"
#include "base/invariant.h"
#include "link/fleet_settings.h"
#include "room/evictions.h"
#include "room/flushes.h"
#include "room/kept_holds.h"
#include "room/known_nodes.h"
#include "room/matcher.h"
#include "room/memory_limits.h"
#include "room/preemptions.h"
#include "room/strays.h"
#include "room/streaks.h"
#include "room/vigils.h"

namespace vproc::room {
namespace {

using State = Room::Answer::State;

constexpr Duration short_sleep = 20ms;
constexpr Duration survey_patience = 1s;
constexpr Duration surveys_life = 250ms;

Counts totals_in(const View& view) {
  Counts devices;
  for (const Member& member : view.members) add_to(devices, member.capacity.devices.or_blank());
  Counts totals = counts_in(view);
  totals.merge(devices);
  return totals;
}

// A stray that leaves its hold frees nothing while others, such as the parent that waits for it, are still
// there.
bool would_wait_for_itself(const Hold* of_strays, const Need& need, const View& view) {
  if (of_strays == nullptr || of_strays->tenants.size() == 1) return false;
  Counts others = totals_in(view);
  const Counts& held = of_strays->demand.need.counts;
  take_from(others, held);
  return std::ranges::any_of(need.counts, [&](const auto& wanted) {
    return held.contains(wanted.first) && count_in(others, wanted.first) < wanted.second;
  });
}

}  // namespace

Room::Room(Roster& roster, Timers& timers, Post& post, Kernel& kernel, OnRecord on_record)
    : roster_(roster),
      timers_(timers),
      post_(post),
      kernel_(kernel),
      on_record_(std::move(on_record)),
      known_nodes_(std::make_unique<KnownNodes>(roster, [this](NodeId node) { return latest_of(node); })),
      liaison_(post, kernel),
      holds_(roster, timers, post, liaison_),
      queue_(roster, timers, post, kernel, liaison_, holds_),
      mover_(roster, timers, post, kernel, liaison_, holds_),
      ancestors_(roster, timers, post, kernel),
      matcher_(std::make_unique<Matcher>(roster, timers, post)),
      leases_(std::make_unique<Leases>(roster, timers, post, kernel, holds_)),
      flushes_(make_flushes(timers)),
      lot_(make_lot(timers)),
      parker_(std::make_unique<Parker>(roster, timers, post, kernel, holds_, *leases_, mover_, *lot_)),
      evictions_(std::make_unique<Evictions>(timers, post, kernel, holds_, *leases_, *parker_, *lot_)),
      preemptions_(std::make_unique<Preemptions>(timers, post, liaison_, holds_, *evictions_)),
      strays_(std::make_unique<Strays>(timers, kernel, holds_)),
      streaks_(std::make_unique<Streaks>(roster, kernel, liaison_)),
      memory_limits_(std::make_unique<MemoryLimits>(timers, kernel)),
      kept_holds_(std::make_unique<KeptHolds>(roster, timers, post, kernel, liaison_, holds_)),
      vigils_(std::make_unique<Vigils>(roster, timers, post, kernel, holds_)),
      wake_timer_(timers, [this] { wake_sleepers(); }),
      survey_timer_(timers, [this] { answer_surveys(fail(Error::unavailable)); }) {
  kernel.hooks().room = this;
  memory_limits_->has_queued = std::bind_front(&Queue::has_any_of, &queue_);
  memory_limits_->on_read = [this](JobId job) {
    queue_.dismiss(job, [this](const Demand& demand) { return lacks_only_memory(as_limited(demand)); });
  };
  queue_.on_change = [this](JobId job) {
    if (hooks_.changed) hooks_.changed(job);
  };
  queue_.on_sent = [this](Vproc& process, Incarnation host) {
    if (hooks_.sent) hooks_.sent(process, host);
  };
  vigils_->on_sent = queue_.on_sent;
  evictions_->evict_frozen = std::bind_front(&KeptHolds::evict_frozen, kept_holds_.get());
  vigils_->is_forgotten = [this](NodeId node) {
    const Member* member = latest_of(node);
    return member != nullptr && is_forgotten(*member);
  };
  leases_->waits_for_files = [this](JobId job) {
    return hooks_.waits_for_files && hooks_.waits_for_files(job);
  };
  kept_holds_->survey = std::bind_front(&Room::survey, this);
  queue_.are_programs_held_up = [this](JobId job) {
    return hooks_.are_programs_held_up && hooks_.are_programs_held_up(job);
  };
  holds_.on_released = [this](HoldId id) {
    parker_->on_released(id);
    if (hooks_.released) hooks_.released(id);
  };
  strays_->on_vacated = [this](HoldId id, JobId job) {
    if (hooks_.vacated) hooks_.vacated(id, job);
    if (hooks_.changed) hooks_.changed(job);
  };
  post.on<Grant>([this](Incarnation from, const Grant& grant) {
    if (grant.is_move) leases_->on_moving(grant.hold);
    if (grant.is_move) return mover_.on(from, grant);
    queue_.on(from, grant);
  });
  post.on<Unfit>([this](Incarnation from, const Unfit& warning) { queue_.on(from.node, warning); });
  post.on<Settle>([this](Incarnation from, const Settle& settle) {
    if (settle.is_vacated) holds_.note_none_at(settle.hold, from);
    holds_.settle(settle.hold, from);
    if (settle.send_back) mover_.send_back(settle.hold, from.node);
  });
  post.on<TellOccupancy>([this](Incarnation, const TellOccupancy& told) {
    if (told.round == survey_round_) answer_surveys(told.occupancy);
  });
  roster.on_change([this](const ViewChange& change) {
    wake_followers();
    if (!surveys_.empty()) ask_matcher();
    review_queue(change);
    if (change.died.none()) return;
    for (const auto& [id, hold] : holds_.all()) end_if_beheaded(hold);
  });
}

Room::~Room() = default;

std::unique_ptr<Flushes> Room::make_flushes(Timers& timers) {
  const auto flush = [this](JobId job, std::function<void()> done) {
    return hooks_.flush && hooks_.flush(job, std::move(done));
  };
  const auto vacate = [this](Vproc& holder, Status status) {
    on_left(holder, status);
    Kernel::set_tenancy(holder, std::nullopt);
  };
  return std::make_unique<Flushes>(timers, kernel_, Flushes::Hooks{flush, vacate});
}

std::unique_ptr<ParkingLot> Room::make_lot(Timers& timers) {
  ParkingLot::Hooks hooks{
      .follow_parent = [this](Vproc& holder) { follow_parent(holder, no_node); },
      .ask_if_may_go_on = [this](const Vproc& holder) { evictions_->ask_if_may_go_on(holder); },
      .leaving = [this](Vproc& tenant) { announce_leaving(tenant, std::nullopt); },
      .back = [this](Vproc& tenant) { on_entered(tenant); }};
  return std::make_unique<ParkingLot>(roster_, timers, kernel_, holds_, queue_, std::move(hooks));
}

std::size_t Room::size() const {
  return holds_.all().size() + queue_.size() + mover_.size() + matcher_->size() + leases_->size() +
         flushes_->size() + evictions_->size() + strays_->size() + ways_back_.size() + parker_->size() +
         lot_->size() + preemptions_->size() + kept_holds_->size() + vigils_->size();
}

Room::Answer Room::ask(Place& place, Vproc& process, const Request& request) {
  if (const Tenancy* tenancy = Kernel::tenancy_of(process)) {
    if (tenancy->is_on_its_way) return begin(process, *tenancy, request);
    if (!tenancy->is_stray || would_wait_for_itself(holds_.find(tenancy->hold), request.need, roster_.view()))
      return share(process, *tenancy, request);
    if (const std::optional<Answer> answer = share_if_none_is_free(process, request)) return *answer;
    leave_hold(process);  // It has no room to share.
  }
  if (place.is_in_line()) return {};
  Demand demand{process.job().id, process.job().uid, static_cast<std::int8_t>(request.niceness),
                device_kinds_.resolve(request.need), process.job().account};
  demand.allows_eviction = request.terms.eviction.has_value();
  demand.is_attempt = request.is_attempt;
  demand.reach.avoided = request.avoided;
  demand.reach.failed_on = request.failed_on;
  if (place.range() != Place::Range::farm) demand.reach.machine = roster_.machine();
  if (place.range() == Place::Range::node) demand.reach.node = roster_.here();
  const bool is_unattended = process.job().is_automatic;
  if (std::string reason = obstacle(as_limited(demand), request.is_first, is_unattended); !reason.empty()) {
    Demand least = demand;
    least.need.memory = 0;
    if (obstacle(least, request.is_first, is_unattended).empty() && !memory_limits_->is_known(process))
      return {};
    give_up(process, request.record(), Status::exited(1));
    return {State::failed, std::move(reason)};
  }
  place.pipes = request.pipes;
  queue_.join(place, process, demand, request.seniority);
  memory_limits_->watch(demand.job);
  return {};
}

void Room::give_up(Vproc& process, Attempt record, Status status) const {
  record.as_of = std::max(wall_time(), record.as_of);
  record.node = roster_.here();
  record.machine = roster_.machine();
  record.status = status;
  if (hooks_.unmet) hooks_.unmet(process, record);
}

const Member* Room::latest_of(NodeId node) const {
  return roster_.is_up(node) ? roster_.find(node) : on_record_(node);
}

bool Room::could_meet(const Demand& demand) { return known_nodes_->could_meet(demand); }

// A need that no node could meet any more fails if a node has come back with less than it had, but not if
// that is the operator's doing, or a transient node has left.
void Room::review_queue(const ViewChange& change) {
  if (queue_.size() == 0) known_nodes_->end_exceptions();
  const bool were_edited = known_nodes_->were_edited();
  if (!were_edited && change.joined.none()) return;
  queue_.dismiss([&](const Demand& asked) {
    const Demand demand = as_limited(asked);
    if (were_edited && !could_meet(demand)) known_nodes_->except(demand.need);
    return !known_nodes_->could_meet(demand, /*has_waited=*/true);
  });
}

Demand Room::as_limited(Demand demand) const {
  demand.need = under_limit(std::move(demand.need), memory_limits_->of(demand.job));
  return demand;
}

bool Room::lacks_only_memory(Demand demand) {
  if (demand.need.is_memory_fixed || could_meet(demand)) return false;
  demand.need.memory = 0;
  return could_meet(demand);
}

// Counts are checked only at first, so that an operator may lower one for a while without failing what waits.
// The needs of an attempt that no user has asked for may have been waiting in the last one.
std::string Room::obstacle(const Demand& demand, bool is_first, bool is_unattended) {
  const Need& need = demand.need;
  if (is_first && !need.counts.empty()) {
    const Counts totals = counts_in(roster_.view());
    for (const auto& [name, count] : need.counts) {
      const auto total = totals.find(name);
      if (total == totals.end() && need.devices.contains(name)) continue;
      if (total == totals.end())
        return fmt::format("the farm has no {0}; 'vp count {0} N' says how many it has", name);
      if (total->second < count && !is_unattended)
        return fmt::format("it asks for {}={}, and the farm has {}", name, count, total->second);
    }
  }
  if (known_nodes_->could_meet(demand, /*has_waited=*/!is_first)) return {};
  const std::string wanted = Need{need.cores, need.memory, {}, need.tags, need.devices}.describe();
  if (!demand.reach.machine) return fmt::format("no node has {}; see 'vp nodes'", wanted);
  if (demand.reach.node != no_node)
    return fmt::format("it cannot leave its node, which does not have {}", wanted);
  return fmt::format("it is tied to machine {}, where no node has {}", *demand.reach.machine, wanted);
}

Room::Answer Room::begin(Vproc& process, Tenancy tenancy, const Request& request) {
  const Hold* hold = holds_.find(tenancy.hold);
  if (hold == nullptr) return {};
  tenancy.is_on_its_way = false;
  tenancy.pipes = request.pipes;
  for (const auto& [name, count] : request.need.counts) tenancy.counted.ensure().insert(name);
  tenancy.attempt = request.record();
  tenancy.command = tenancy.attempt->command;
  tenancy.attempt->need.memory = hold->amount.memory;
  tenancy.asker = process.pid().number;
  lease(process, tenancy, request);
  if (hooks_.entered) hooks_.entered(process, tenancy.hold, *hold);
  if (const auto& hook = tenancy.attempt->started ? hooks_.arrived : hooks_.began)
    hook(process, *tenancy.command);
  Devices devices = hold->devices;
  devices.merge(kinds_of_device());
  return {.state = State::granted, .devices = std::move(devices)};
}

Devices Room::kinds_of_device() const {
  Devices kinds;
  const Member* own = roster_.find(roster_.here());
  if (own == nullptr) return kinds;
  for (const auto& [kind, count] : own->capacity.devices.or_blank()) kinds.try_emplace(kind);
  return kinds;
}

Room::Answer Room::lease(Vproc& process, Tenancy tenancy, const Request& request) {
  // A process that has executed `need` again stays one holder, under the stricter of the two limits.
  Lease lease = Leases::draw_up(process.pid(), request.terms, request.is_attempt);
  if (tenancy.leases.empty() || tenancy.leases.back().holder != lease.holder) {
    tenancy.leases.push_back(lease);
  } else if (std::optional<Duration>& left = tenancy.leases.back().time_left; lease.time_left) {
    left = std::min(*lease.time_left, left.value_or(*lease.time_left));
  }
  leases_->on_entered(tenancy);
  Kernel::set_tenancy(process, std::move(tenancy));
  return {State::granted};
}

Room::Answer Room::share(Vproc& process, Tenancy tenancy, const Request& request) {
  const Need need = device_kinds_.resolve(request.need);
  if (request.terms.eviction)
    return {State::failed, "only the need around it can be evicted; give that --evict"};
  if (request.terms.keeping) return {State::failed, "only the need around it can be kept; give that --keep"};
  const Hold* hold = holds_.find(tenancy.hold);
  if (hold == nullptr) return {State::failed, "the need around it has lost its room"};
  const Capacity& here = roster_.find(roster_.here())->capacity;
  const Amount amount =
      tenancy.is_stray ? Amount::of(here) : hold->amount;  // As for all work that asks for nothing.
  const Capacity around{.cores = static_cast<std::uint32_t>(amount.cores),
                        .memory = amount.memory,
                        .tags = here.tags,
                        .devices = hold->demand.need.devices};
  if (!need.suits(around)) {
    Need outer = hold->demand.need;
    outer.memory = around.memory;
    return {State::failed,
            fmt::format("it asks for {} inside a need of {}", need.describe(), outer.describe())};
  }
  if (need.counts.empty() && need.devices.empty() && std::ranges::includes(hold->demand.need.tags, need.tags))
    return lease(process, std::move(tenancy), request);
  // While the need is on two nodes, neither sees all its loans, and it may end on either.
  if (!hold->awaited.empty()) {
    wake_soon(process);
    return {};
  }
  const Loan left = left_to_lend(tenancy, *hold);
  for (const auto& [wanted, has] :
       {std::pair(need.counts, left.counts), std::pair(need.devices, count_devices(left.devices))}) {
    for (const auto& [name, count] : wanted) {
      if (count_in(has, name) < count)
        return {State::failed, fmt::format("it asks for {}={}, and the need around it has {} left", name,
                                           count, count_in(has, name))};
    }
  }
  const Devices devices = pick_devices(left.devices, need.devices);
  if (!need.counts.empty() || !devices.empty())
    tenancy.loans.push_back({process.pid(), need.counts, devices});
  tenancy.tags.insert(need.tags.begin(), need.tags.end());
  Answer answer = lease(process, std::move(tenancy), request);
  answer.devices = devices;
  return answer;
}

// All the others may be held by strays that wait likewise. What its own have lent is sure to come back.
std::optional<Room::Answer> Room::share_if_none_is_free(Vproc& stray, const Request& request) {
  const Tenancy& tenancy = *Kernel::tenancy_of(stray);
  const Hold* hold = holds_.find(tenancy.hold);
  const Need need = device_kinds_.resolve(request.need);
  if (hold == nullptr || hold->tenants.size() == 1 || need.counts.empty() || request.terms.eviction ||
      request.terms.keeping || !covers(hold->demand.need.counts, need.counts) ||
      !suits_this_node(request.need))
    return std::nullopt;
  if (timers_.now() < booked_until_) {
    Counts free = totals_in(roster_.view());
    take_from(free, booked_);
    if (covers(free, need.counts)) {
      add_to(booked_, need.counts);
      return std::nullopt;
    }
    if (covers(left_to_lend(tenancy, *hold).counts, need.counts)) return share(stray, tenancy, request);
  } else if (surveys_.empty()) {
    survey([this](const Result<Occupancy>& occupancy) {
      if (!occupancy) return;
      booked_ = occupancy->counts;
      booked_until_ = timers_.now() + surveys_life;
    });
  }
  wake_soon(stray);
  return Answer{};
}

// A loan lasts while any tenant descends from its borrower.
Loan Room::left_to_lend(const Tenancy& tenancy, const Hold& hold) const {
  const std::size_t depth = tenancy.loans.size();
  Loan left = depth == 0 ? Loan{{}, hold.demand.need.counts, hold.devices} : tenancy.loans.back();
  std::set<Pid> borrowers;
  for (const Pid tenant : hold.tenants) {
    const std::vector<Loan>& loans = Kernel::tenancy_of(*kernel_.find(tenant))->loans;
    if (loans.size() <= depth || (depth != 0 && loans[depth - 1].borrower != tenancy.loans.back().borrower))
      continue;
    if (!borrowers.insert(loans[depth].borrower).second) continue;
    take_from(left.counts, loans[depth].counts);
    remove_devices(left.devices, loans[depth].devices);
  }
  return left;
}

std::chrono::milliseconds Room::wall_time() const {
  return std::chrono::floor<std::chrono::milliseconds>(kernel_.hooks().wall_clock());
}

std::string Room::machine_of(NodeId node) const {
  return roster_.is_up(node) ? roster_.find(node)->machine : std::string();
}

std::uint64_t Room::most_memory_for(Need need) const {
  need = device_kinds_.resolve(std::move(need));
  need.memory = 0;
  std::uint64_t most = 0;
  for (const Member& node : roster_.view().members) {
    const bool will_take_needs = node.takes_needs() || (node.takes_work && !node.capacity.is_transient);
    if (will_take_needs && need.suits(node.capacity)) most = std::max(most, node.capacity.memory);
  }
  return most;
}

void Room::wake_soon(const Vproc& process) {
  sleepers_.push_back(process.pid());
  wake_timer_.set_within(short_sleep);
}

void Room::wake_sleepers() {
  constexpr int most_at_once = 16;
  for (int woken = 0; woken < most_at_once && !sleepers_.empty(); sleepers_.pop_front()) {
    Vproc* process = kernel_.find(sleepers_.front());
    if (process == nullptr) continue;
    process->wake();
    ++woken;
  }
  if (!sleepers_.empty()) wake_timer_.set(short_sleep);
}

void Room::give_back(Vproc& process) {
  warn_of_this_machine(process);
  leave_hold(process);
}

void Room::extend_way_back(const Vproc& caller, const Vproc& program) {
  if (has_way_back(caller)) ways_back_[program.pid()] = {.caller = caller.pid()};
}

int Room::take_trouble(const Vproc& caller) {
  const auto way = ways_back_.find(caller.pid());
  return way != ways_back_.end() ? std::exchange(way->second.trouble, 0) : 0;
}

void Room::close_way_back(const Vproc& process) {
  const auto way = ways_back_.extract(process.pid());
  if (way && way.mapped().caller) ways_back_.erase(*way.mapped().caller);
}

bool Room::put_back(Vproc& process, int error) {
  if (error == 0 || error == wrong_user || !has_way_back(process) || Kernel::has_died(process) ||
      fate_of(process))
    return false;
  const Demand& demand = holds_.find(Kernel::tenancy_of(process)->hold)->demand;
  const auto would_do = [&](const Member& node) {
    return node.takes_needs() && demand.suits(node) && node.machine != roster_.machine();
  };
  const bool may_pass = is_machines_trouble(error);
  if (!may_pass && std::ranges::none_of(roster_.view().members, would_do)) return false;
  if (const std::optional<Pid> caller = ways_back_.at(process.pid()).caller) {
    if (!ways_back_.contains(*caller)) return false;
    ways_back_.erase(process.pid());
    ways_back_.at(*caller).trouble = error;
    process.exit(Status::exited(126));
    return true;
  }
  const std::string defect =
      fmt::format("machine {} cannot start it: {}", roster_.machine(), describe_errno(error));
  process.add_notice(
      {.text = fmt::format("a need could not start, and went back to the queue: {}", describe_errno(error)),
       .forbids_success = false,
       .nodes = {roster_.here()}});
  if (hooks_.departed) hooks_.departed(process);
  liaison_.tell(TurnedAway{roster_.here(), process.job().uid});
  give_back(process);
  Kernel::set_parked(process, std::nullopt);
  ways_back_.extract(process.pid()).mapped().go(process, may_pass ? "" : defect);
  process.wake();
  return true;
}

void Room::leave_hold(Vproc& process) {
  const HoldId hold = Kernel::tenancy_of(process)->hold;
  Kernel::set_tenancy(process, std::nullopt);
  holds_.leave(hold, process.pid());
}

void Room::warn_of_this_machine(const Vproc& tenant) {
  const NodeId parents = kernel_.node_of_parent(kernel_.eldest_ancestor_here(tenant));
  post_.send(roster_.is_up(parents) ? parents : roster_.here(), Unfit{tenant.job().id, tenant.job().uid});
}

NodeId Room::follow_parent(Vproc& process, NodeId followed) {
  if (Kernel::tenancy_of(process) == nullptr) ancestors_.gather_for(process);
  const NodeId home = kernel_.node_of_parent(process);
  if (home == followed || Kernel::tenancy_of(process) != nullptr) return followed;
  if (home != roster_.here() && roster_.is_draining(home)) {
    kept_from_[process.pid()] = home;
    return followed;
  }
  if (home != roster_.here() && roster_.accepts_work(home))
    kernel_.migrate(process.pid(), {home}, MovePurpose::to_parent, false, [](const MoveResult&) {});
  return home;
}

// Those whose parents' nodes have stopped draining can follow now.
void Room::wake_followers() {
  for (const auto& [pid, home] : std::exchange(kept_from_, {})) {
    Vproc* process = kernel_.find(pid);
    if (process == nullptr) continue;
    if (roster_.is_draining(home)) {
      kept_from_[pid] = home;
    } else {
      process->wake();
    }
  }
}

void Room::on_entered(Vproc& tenant) {
  const Tenancy& tenancy = *Kernel::tenancy_of(tenant);
  if (tenancy.command && hooks_.arrived) hooks_.arrived(tenant, *tenancy.command);
  if (!holds_.enter(tenancy.hold, tenant.pid())) return;
  leases_->on_entered(tenancy);
  strays_->on_entered(tenancy);
  mover_.on_entered(tenant.pid());
  if (hooks_.entered && !tenancy.is_on_its_way)
    hooks_.entered(tenant, tenancy.hold, *holds_.find(tenancy.hold));
}

Status Room::on_dying(Vproc& tenant, Status status) {
  close_way_back(tenant);  // It has a copy of each descriptor, and those must close before the exit is told.
  return leases_->on_dying(tenant, status);
}

bool Room::awaits_remains(Vproc& tenant, Status status, std::function<void()> then) {
  return leases_->awaits_remains(tenant, status, then) || flushes_->awaits(tenant, status, std::move(then));
}

void Room::announce_leaving(Vproc& tenant, std::optional<Status> status) {
  const Tenancy& tenancy = *Kernel::tenancy_of(tenant);
  close_way_back(tenant);
  if (status && hooks_.tenant_ended) hooks_.tenant_ended(tenant);
  if (status && tenancy.command && hooks_.ended) hooks_.ended(tenant, *tenancy.command, *status);
  if (!status && tenancy.command && hooks_.departed) hooks_.departed(tenant);
  if (hooks_.changed) hooks_.changed(tenant.job().id);
}

void Room::on_parked_woken(Vproc& process) {
  if (is_in_lot(process)) return lot_->on_woken(process);
  parker_->on_woken(Kernel::tenancy_of(process)->hold);
}

// To those who watch needs, one that ends while it is parked comes back for that moment.
void Room::on_parked_left(Vproc& process, std::optional<Status> status) {
  if (!is_in_lot(process)) return on_parked_woken(process);
  lot_->on_left(process, status);
  const Tenancy& last = *Kernel::parked_as(process)->tenancy;
  if (!status || !last.command) return;
  Kernel::set_tenancy(process, last);
  if (hooks_.arrived) hooks_.arrived(process, *last.command);
  announce_leaving(process, status);
}

void Room::on_left(Vproc& tenant, std::optional<Status> status) {
  announce_leaving(tenant, status);
  const Tenancy& tenancy = *Kernel::tenancy_of(tenant);
  const HoldId id = tenancy.hold;
  if (!status) mover_.on_departed(id);
  const bool died_with_parent =
      status == Status::killed(SIGKILL) && tenancy.command && tenant.ppid() == init_pid;
  const bool has_command_ended = status && tenancy.command;
  if (has_command_ended && !Kernel::is_interrupted(tenant)) streaks_->on_ended(tenant.job().id, *status);
  holds_.leave(id, tenant.pid());
  leases_->on_left(id);
  flushes_->on_left(tenant.pid());
  if (has_command_ended) strays_->on_command_ended(id, tenant.sid());
  if (const Hold* hold = holds_.find(id); hold != nullptr && died_with_parent && hold->demand.is_attempt)
    end_group(*hold, group_led_by(tenant.pid()));
  // It may have left for a node that was declared dead meanwhile.
  if (const Hold* hold = holds_.find(id); hold != nullptr && !status) end_if_beheaded(*hold);
}

// `need --retry` cannot pass on its own SIGKILL to a group that its attempt has made, as `timeout` does.
void Room::end_group(const Hold& hold, Pgid group) {
  for (const Pid pid : hold.tenants) {
    if (Vproc& tenant = *kernel_.find(pid); tenant.pgid() == group) tenant.exit(Status::killed(SIGKILL));
  }
}

// An attempt is on two nodes while it moves, and fails as a whole with either. Otherwise the next attempt
// would run beside what is left of it, or there would be no next one. The elders move first, so this is how
// their new node learns of the failure, and `end_if_beheaded` is how their old one does.
void Room::on_child_lost(Vproc& tenant) {
  if (const Hold* hold = holds_.find(Kernel::tenancy_of(tenant)->hold)) end_if_attempt(*hold);
}

void Room::end_if_beheaded(const Hold& hold) {
  const auto is_dead = [this](Incarnation node) { return !roster_.is_alive(node); };
  if (std::ranges::any_of(hold.elders_at, is_dead)) end_if_attempt(hold);
}

void Room::end_if_attempt(const Hold& hold) {
  if (!hold.demand.is_attempt) return;
  RARE("an attempt loses some of its processes in a move");
  for (const Pid tenant : hold.tenants) kernel_.find(tenant)->exit(Status::node_failure());
}

void Room::move(Vproc& tenant, NodeId to, bool force, Mover::Done done, bool is_to_thing) {
  if (Kernel::tenancy_of(tenant) == nullptr)
    return kernel_.migrate(tenant.job().uid, Pid{kernel_.pproc_of(tenant).attempt()}, to, std::move(done),
                           force);
  const Pid named = to == no_node ? Pid{} : tenant.pid();
  mover_.move(Kernel::tenancy_of(tenant)->hold, to, force, std::move(done), named, is_to_thing);
}

void Room::move_to_machine(Vproc& tenant, const std::string& machine, Mover::Done done) {
  mover_.move_within(Kernel::tenancy_of(tenant)->hold, {.machine = machine, .is_to_thing = true},
                     tenant.pid(), std::move(done));
}

void Room::move_off_machines(Vproc& tenant, std::set<std::string> machines, Mover::Done done) {
  mover_.move_within(Kernel::tenancy_of(tenant)->hold, {.avoided = std::move(machines)}, tenant.pid(),
                     std::move(done));
}

void Room::tell_of_input(Vproc& tenant, const Lease& lease) { evictions_->tell_of_input(tenant, lease); }

void Room::requeue(Vproc& process, const Box<NeedOrder>& order, Mover::Done done) {
  if (order || kernel_.pproc_of(process).is_held())
    return evictions_->carry_out(process, order.or_blank(), std::move(done));
  evictions_->requeue(process, std::move(done));
}

void Room::move_away(Vproc& tenant, std::function<void(MoveResult)> done) {
  move(
      tenant, no_node, false,
      [done = std::move(done)](const std::optional<MoveResult>& result) {
        done(result.value_or(tl::unexpected(MoveError{Error::unavailable, "its need is moving already"})));
      },
      /*is_to_thing=*/false);
}

void Room::survey(std::function<void(Result<Occupancy>)> done) {
  surveys_.push_back(std::move(done));
  ask_matcher();
  survey_timer_.set_within(survey_patience);
}

void Room::ask_matcher() { post_.send(matcher_of(roster_), AskOccupancy{survey_round_}); }

void Room::answer_surveys(const Result<Occupancy>& occupancy) {
  ++survey_round_;
  survey_timer_.cancel();
  for (const auto& done : std::exchange(surveys_, {})) done(occupancy);
}

}  // namespace vproc::room

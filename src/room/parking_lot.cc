#include "room/parking_lot.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/invariant.h"

namespace vproc::room {
namespace {

constexpr Duration review_period = 1s, holder_patience = 10s;
constexpr std::size_t most_machines_tried = 3;
constexpr int most_refusals = 3;

ParkingLot::Ticket ticket_of(const Vproc& holder) {
  return decode<ParkingLot::Ticket>(Kernel::parked_as(holder)->ticket).value();
}

void tell(Vproc& holder, std::string text) {
  holder.add_notice({.text = std::move(text), .forbids_success = false, .nodes = {holder.node()}});
}

}  // namespace

ParkingLot::ParkingLot(const Roster& roster, Timers& timers, Kernel& kernel, Holds& holds, Queue& queue,
                       Hooks hooks)
    : roster_(roster),
      kernel_(kernel),
      holds_(holds),
      queue_(queue),
      hooks_(std::move(hooks)),
      step_timer_(timers,
                  [this] {
                    for (const Pid holder : std::exchange(due_, {})) {
                      if (stays_.contains(holder)) step(*kernel_.find(holder), stays_.at(holder));
                    }
                  }),
      review_timer_(timers, [this] { review(); }) {}

void ParkingLot::admit(const std::vector<Pid>& tenants, const Ticket& ticket) {
  RARE("a need is parked");
  for (const Pid pid : tenants) {
    Vproc& process = *kernel_.find(pid);
    hooks_.leaving(process);
    Parked parked{*Kernel::tenancy_of(process)};
    if (parked.holder() == pid) parked.ticket = encode(ticket);
    Kernel::set_parked(process, std::move(parked));
    leave_room(process);
  }
}

void ParkingLot::leave_room(Vproc& process) {
  if (!Kernel::has_died(process)) Kernel::shed(process);
  const HoldId id = Kernel::tenancy_of(process)->hold;
  Kernel::set_tenancy(process, std::nullopt);
  holds_.leave(id, process.pid());
  process.wake();
}

void ParkingLot::on_woken(Vproc& process) {
  const Pid holder = Kernel::parked_as(process)->holder();
  if (holder == process.pid()) {
    stays_.try_emplace(holder);
  } else {
    followers_.try_emplace(process.pid());
  }
  attend(holder);
  review_timer_.set_within(review_period);
}

SignalMask ParkingLot::fatal_signals_of(const Vproc& member) const {
  SignalMask fatal = kernel_.pproc_of(*kernel_.find(member.pid())).fatal_signals();
  for (int signal = 1; signal <= max_signal; ++signal) {
    if (default_action(signal) == DefaultAction::terminate &&
        member.disposition(signal) == Disposition::default_action)
      fatal |= bit_of(signal) & ~member.blocked();
  }
  return member.pending() & fatal;
}

// A signal that does nothing by default is not missed.
bool ParkingLot::has_handler_due(const Vproc& member) const {
  const SignalMask caught = member.pending() & ~fatal_signals_of(member);
  for (int signal = 1; signal <= max_signal; ++signal) {
    if ((caught & bit_of(signal)) != 0 && default_action(signal) == DefaultAction::terminate) return true;
  }
  return false;
}

// Whether it may end here and now. Ctrl-C cannot wait for room. Any other signal does, unless none of the
// need's processes would run again.
bool ParkingLot::is_doomed(const Vproc& holder, const Ticket& ticket) const {
  const auto would_just_die = [this](Pid pid) {
    const Vproc* member = kernel_.find(pid);
    if (member == nullptr) return false;
    return Kernel::has_died(*member) ||
           (fatal_signals_of(*member) != 0 && !has_handler_due(*member) && !Kernel::is_stopped(*member));
  };
  if (Kernel::is_interrupted(holder)) return fatal_signals_of(holder) != 0;
  return std::ranges::all_of(ticket.company, would_just_die);
}

void ParkingLot::give_up(Vproc& process) {
  Vproc* holder = kernel_.find(Kernel::parked_as(process)->holder());
  const SignalMask fatal = holder != nullptr && is_in_lot(*holder) ? fatal_signals_of(*holder) : 0;
  if (fatal == 0) return process.exit(Status::evicted());
  for (const Pid pid : ticket_of(*holder).company) {
    if (const Vproc* member = kernel_.find(pid); member != nullptr && has_handler_due(*member))
      holder->add_notice({"a parked need was ended by a signal before it could handle an earlier one"});
  }
  holder->exit(Status::killed(std::countr_zero(fatal) + 1));
}

void ParkingLot::start_afresh(Vproc& holder, std::string_view why) {
  RARE("a parked need starts afresh");
  if (!Kernel::has_died(holder)) tell(holder, "a parked need was given up, since " + std::string(why));
  give_up(holder);
}

void ParkingLot::on_left(Vproc& process, std::optional<Status> status) {
  stays_.erase(process.pid());
  followers_.erase(process.pid());
  Vproc* holder = kernel_.find(Kernel::parked_as(process)->holder());
  if (!status || holder == nullptr || !is_in_lot(*holder)) return;
  Ticket ticket = ticket_of(*holder);
  // SIGKILL cannot wait until the need goes on. The rest go on without that one, and its parent collects it.
  if (status == Status::killed(SIGKILL) && holder != &process && !Kernel::has_died(*holder)) {
    std::erase(ticket.company, process.pid());
    Kernel::set_parked(*holder, Parked{Kernel::parked_as(*holder)->tenancy, encode(ticket)});
    return attend(holder->pid());
  }
  for (const Pid pid : ticket.company) {
    if (Vproc* other = kernel_.find(pid)) other->exit(*status);
  }
}

void ParkingLot::attend(Pid holder) {
  due_.insert(holder);
  step_timer_.set_within(0s);
}

void ParkingLot::step(Vproc& holder, Stay& stay) {
  if (!Kernel::is_at_rest(holder)) return;
  const Ticket ticket = ticket_of(holder);
  if (is_doomed(holder, ticket)) return give_up(holder);
  if (Kernel::tenancy_of(holder) == nullptr) return wait_for_room(holder, stay, ticket);
  const Tenancy granted = *Kernel::tenancy_of(holder);
  if (holds_.find(granted.hold) == nullptr) return;  // It is on its way there.
  if (roster_.is_draining(roster_.here())) return give_back(holder);
  if (!gather(holder.pid(), stay, ticket)) return;
  if (stay.step == Stay::Step::gathering) {
    // As tenants, they cannot be moved from under us.
    for (const Pid pid : ticket.company) {
      Kernel::set_tenancy(*kernel_.find(pid), granted);
      holds_.enter(granted.hold, pid);
    }
    stay.step = Stay::Step::asking;
    stay.is_due_to_repeat = true;
  }
  if (stay.step == Stay::Step::unparking) return unpark(holder, ticket);
  if (std::exchange(stay.is_due_to_repeat, false)) hooks_.ask_if_may_go_on(holder);
}

void ParkingLot::wait_for_room(Vproc& holder, Stay& stay, const Ticket& ticket) {
  const auto would_do = [&](const Member& node) { return node.takes_needs() && ticket.demand.suits(node); };
  const std::size_t tried = ticket.demand.reach.avoided.size();
  if (tried >= most_machines_tried || (tried != 0 && std::ranges::none_of(roster_.view().members, would_do)))
    return start_afresh(holder, "no machine that was tried could go on with it");
  if (!stay.place.is_in_line()) queue_.join(stay.place, holder, ticket.demand, ticket.seniority);
  if (std::exchange(stay.is_due_to_repeat, false)) hooks_.follow_parent(holder);
  if (roster_.accepts_work(roster_.here())) gather(holder.pid(), stay, ticket);
}

// True once all are here.
bool ParkingLot::gather(Pid holder, Stay& stay, const Ticket& ticket) {
  bool are_all_here = true;
  for (const Pid pid : ticket.company) {
    const Vproc* process = kernel_.find(pid);
    are_all_here &= process != nullptr && Kernel::is_at_rest(*process);
    if (process != nullptr || stay.refused.contains(pid) || !stay.sent_for.insert(pid).second) continue;
    kernel_.migrate(pid, roster_.self(), MovePurpose::to_holder, false,
                    std::bind_front(&ParkingLot::on_fetched, this, holder, pid));
  }
  return are_all_here;
}

void ParkingLot::on_fetched(Pid holder, Pid follower, const MoveResult& result) {
  const auto found = stays_.find(holder);
  if (found == stays_.end() || found->second.sent_for.erase(follower) == 0) return;
  Stay& stay = found->second;
  Vproc& process = *kernel_.find(holder);
  if (result) return attend(holder);
  if (result.error().error == Error::no_such_process)
    return start_afresh(process, "one of its processes has gone");
  stay.refused.insert(follower);
  const Tenancy* granted = Kernel::tenancy_of(process);
  if (granted != nullptr && holds_.find(granted->hold) != nullptr && ++stay.refusals >= most_refusals)
    pass_over_this_machine(process, result.error().reason);
}

void ParkingLot::on_answer(Pid holder, bool may_go_on) {
  const auto stay = stays_.find(holder);
  if (stay == stays_.end() || stay->second.step != Stay::Step::asking) return;
  if (!may_go_on) return start_afresh(*kernel_.find(holder), "a file of its -i or -o has changed");
  stay->second.step = Stay::Step::unparking;
  attend(holder);
}

void ParkingLot::unpark(Vproc& holder, const Ticket& ticket) {
  bool are_all_ready = true;
  for (const Pid pid : ticket.company) {
    const Pproc::Freeze verdict = kernel_.pproc_of(*kernel_.find(pid)).unpark();
    if (verdict.state == Pproc::Freeze::State::refused) return pass_over_this_machine(holder, verdict.reason);
    are_all_ready &= verdict.state == Pproc::Freeze::State::frozen;
  }
  if (are_all_ready) go_on(holder, ticket);
}

void ParkingLot::go_on(Vproc& holder, const Ticket& ticket) {
  RARE("a parked need goes on");
  const HoldId id = Kernel::tenancy_of(holder)->hold;
  stays_.erase(holder.pid());
  for (const Pid pid : ticket.company) {
    Vproc& process = *kernel_.find(pid);
    Tenancy tenancy = *Kernel::parked_as(process)->tenancy;
    tenancy.hold = id;
    Kernel::set_tenancy(process, std::move(tenancy));
    Kernel::set_parked(process, std::nullopt);
    followers_.erase(pid);
    hooks_.back(process);
    process.wake();
  }
}

void ParkingLot::give_back(Vproc& holder) {
  for (const Pid pid : ticket_of(holder).company) {
    Vproc* process = kernel_.find(pid);
    if (process != nullptr && Kernel::tenancy_of(*process) != nullptr) leave_room(*process);
  }
  stays_.erase(holder.pid());  // Its wake makes a new one.
}

void ParkingLot::pass_over_this_machine(Vproc& holder, const std::string& why) {
  tell(holder, "a parked need could not go on: " + why);
  Ticket ticket = ticket_of(holder);
  ticket.demand.reach.avoided.insert(roster_.machine());
  Kernel::set_parked(holder, Parked{Kernel::parked_as(holder)->tenancy, encode(ticket)});
  give_back(holder);
}

void ParkingLot::review() {
  for (auto& [holder, stay] : stays_) {
    stay.refused.clear();
    stay.is_due_to_repeat = true;
    // A running attempt may outlive its `need`, but nobody would compare this one's inputs.
    if (Vproc& process = *kernel_.find(holder); process.ppid() == init_pid)
      process.exit(Status::killed(SIGKILL));
    attend(holder);
  }
  for (auto& [follower, is_asking] : followers_) {
    const Pid holder = Kernel::parked_as(*kernel_.find(follower))->holder();
    if (kernel_.find(holder) == nullptr && !std::exchange(is_asking, true)) check_on_holder(follower, holder);
  }
  if (size() != 0) review_timer_.set(review_period);
}

void ParkingLot::check_on_holder(Pid follower, Pid holder) {
  kernel_.list(Scope::of(holder), holder_patience, false, [this, follower](const Result<Listing>& listing) {
    const auto asker = followers_.find(follower);
    if (asker == followers_.end()) return;
    asker->second = false;
    const auto has_ended = [](const ProcessRow& row) { return row.state == RunState::zombie; };
    if (listing && std::ranges::all_of(listing->rows, has_ended))
      kernel_.find(follower)->exit(Status::killed(SIGKILL));
  });
}

}  // namespace vproc::room

#include "likeness/likeness.h"

#include <fmt/core.h>

namespace vproc::likeness {
namespace {

constexpr Duration review_period = 100ms;
constexpr std::size_t most_unlike_machines =
    8;  // That a need tries, once none is known to be like its model.

}  // namespace

Likeness::Likeness(Roster& roster, Timers& timers, Post& post, Kernel& kernel, room::Room& room,
                   FileSystem& files, ties::Places places, Look look, const TakeStock& take_stock)
    : roster_(roster),
      kernel_(kernel),
      room_(room),
      comparer_(roster, timers, post, kernel, files, std::move(places), std::move(look), take_stock,
                std::bind_front(&Likeness::tags_of, this)),
      marks_(roster, timers, post, comparer_, take_stock),
      own_mounts_(timers, kernel),
      lock_witnesses_(roster, timers, post, files),
      review_timer_(timers, [this] { review(); }) {}

Tags Likeness::tags_of(const Vproc& process) const {
  const Tenancy* tenancy = Kernel::tenancy_of(process);
  if (tenancy == nullptr) return {};
  Tags tags = tenancy->tags;
  if (const auto* hold = room_.holds().find(tenancy->hold))
    tags.insert(hold->demand.need.tags.begin(), hold->demand.need.tags.end());
  return tags;
}

std::optional<std::string> Likeness::send_away(Vproc& process, const Verdict& verdict, bool may_roam) {
  if (is_leaving(process.pid())) return std::nullopt;
  if (verdict.is_everywhere) {
    process.add_notice({verdict.why});
    return verdict.why;
  }
  const auto last_trip = trips_.extract(process.pid());
  if (!last_trip && !verdict.is_in_wrong_folder) {
    set_out(process, verdict.model, may_roam);
    return std::nullopt;
  }
  std::string message = fmt::format("{}, and a process could not leave it: {}", verdict.why,
                                    last_trip ? *last_trip.mapped().refusal : "it has entered that folder");
  process.add_notice({message});
  return message;
}

void Likeness::set_out(Vproc& process, NodeId model, bool may_roam) {
  const Pid pid = process.pid();
  trips_[pid] = {model};
  const bool is_tenant = Kernel::tenancy_of(process) != nullptr;
  if (is_tenant) room_.warn_of_this_machine(process);
  const auto& place = kernel_.hooks().place;
  const NodeId other = may_roam && !is_tenant && place
                           ? place(process, {.parent = process.ppid(), .is_program = true})
                           : roster_.here();
  if (roster_.is_on_this_machine(other)) return go_to_model(pid);
  kernel_.migrate(process.job().uid, pid, other, [this, pid](const MoveResult& result) {
    if (result) return on_answer(pid, result);
    go_to_model(pid);
  });
}

void Likeness::go_to_model(Pid process) {
  Vproc* traveller = kernel_.find(process);
  const auto trip = trips_.find(process);
  const Member* model = trip != trips_.end() ? roster_.find(trip->second.model) : nullptr;
  if (traveller != nullptr && trip != trips_.end() && trip->second.model == no_node)
    return try_another_machine(*traveller);
  if (traveller == nullptr || model == nullptr) return on_answer(process, MoveResult());  // It will ask anew.
  const auto answered = std::bind_front(&Likeness::on_answer, this, process);
  if (Kernel::tenancy_of(*traveller) != nullptr)
    return kernel_.hooks().room->move_to_machine(*traveller, model->machine, answered);
  kernel_.migrate(traveller->job().uid, process, model->node, answered);
}

void Likeness::try_another_machine(Vproc& process) {
  const auto answered = [this, pid = process.pid()](std::optional<MoveResult> result) {
    if (result && !*result) result->error().reason = "the machine that its job was submitted on has gone";
    on_answer(pid, result);
  };
  const Tenancy* tenancy = Kernel::tenancy_of(process);
  if (tenancy == nullptr || tenancy->unlike_machines.size() >= most_unlike_machines)
    return answered(tl::unexpected(MoveError{Error::refused}));
  Tenancy leaving = *tenancy;
  std::set<std::string> avoided(leaving.unlike_machines.begin(), leaving.unlike_machines.end());
  if (avoided.insert(roster_.machine()).second) leaving.unlike_machines.push_back(roster_.machine());
  Kernel::set_tenancy(process, std::move(leaving));
  room_.move_off_machines(process, std::move(avoided), answered);
}

void Likeness::on_answer(Pid process, const std::optional<MoveResult>& result) {
  const auto trip = trips_.find(process);
  if (trip == trips_.end()) return;
  review_timer_.set_within(review_period);
  if (result && *result) {
    trips_.erase(trip);
  } else if (result && result->error().error == Error::refused) {
    trip->second.refusal = result->error().reason;
  } else {
    trip->second.is_due = true;
  }
  if (Vproc* traveller = kernel_.find(process)) traveller->wake();
}

bool Likeness::is_leaving(Pid process) const {
  const auto trip = trips_.find(process);
  return trip != trips_.end() && !trip->second.refusal;
}

void Likeness::review() {
  std::erase_if(trips_, [this](const auto& entry) { return kernel_.find(entry.first) == nullptr; });
  std::vector<Pid> due;
  for (auto& [process, trip] : trips_) {
    if (std::exchange(trip.is_due, false)) due.push_back(process);
  }
  for (const Pid process : due) go_to_model(process);
  if (!trips_.empty()) review_timer_.set(review_period);
}

}  // namespace vproc::likeness

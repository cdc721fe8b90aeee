// Each name in a job's /dev/shm is on one machine, which has claimed it. A process that uses it goes there.
#include <fmt/core.h>

#include <algorithm>

#include "ties/locality.h"

namespace vproc::ties {

// A name that is here may be about to be removed, so whoever would make it anew must claim it all the same.
void Locality::seek_name(Vproc& process, const Sought& sought, const OnSought& done) {
  const std::string& name = sought.thing.name;
  const bool must_be_new = sought.aim == Sought::Aim::new_name;
  if (name.empty() || name != places_.name_in_shared_memory(normal_path(name))) return done({});
  if (const auto trip = trips_.find(process.pid()); trip != trips_.end() && !trip->second.refusal)
    return done(Error::interrupted);
  if (!must_be_new && has_in_shared_memory(process.job().id, name)) return done({});
  locks_.claim(process, sought, Locks::Mode::name, [=, this, pid = process.pid()](NodeId holder) {
    Vproc* caller = kernel_.find(pid);
    if (caller == nullptr || holder == no_node) return done({});
    if (!roster_.is_up(holder)) return seek_name(*caller, sought, done);
    if (holder == roster_.here()) {
      tell(*caller, "the job has too many names in /dev/shm for other machines to be told of them");
      return done({});
    }
    if (must_be_new) return done(Error::refused);
    const std::optional<std::string> refusal =
        sought.cannot_move ? "it is renaming a file here" : travel(*caller, holder, /*is_to_name=*/true);
    if (!refusal) return done(Error::interrupted);
    tell(*caller,
         fmt::format("a process did not see {}, which is on machine {}, since it could not go there: {}",
                     name, roster_.find(holder)->machine, *refusal));
    done({});
  });
}

bool Locality::is_ready_for_name(Vproc& process, const Sought& sought) {
  const Pid pid = process.pid();
  if (shells_questions_.try_emplace(pid, ShellsQuestion{sought.thing.name}).second) {
    const auto is_late = std::make_shared<bool>(false);
    seek(process, sought, [this, pid, is_late](std::optional<Error> error) {
      shells_questions_.at(pid).may_go_on = !error;
      if (!*is_late) return;
      if (Vproc* shell = kernel_.find(pid)) shell->wake();
      std::erase_if(shells_questions_, [this](const auto& question) {
        return question.second.may_go_on && kernel_.find(question.first) == nullptr;
      });
    });
    *is_late = true;
  }
  if (!shells_questions_.at(pid).may_go_on) return false;
  const ShellsQuestion answered = std::move(shells_questions_.extract(pid).mapped());
  // A trip that has ended already will wake it no more.
  const auto trip = trips_.find(pid);
  const bool is_on_its_way = trip != trips_.end() && !trip->second.refusal;
  if (answered.name == sought.thing.name && *answered.may_go_on) return true;
  if (!is_on_its_way) process.wake();
  return false;
}

void Locality::on(const Legacy::Summons& summons) {
  std::erase_if(summoned_, [&](Pid pid) { return pid == summons.parent || kernel_.find(pid) == nullptr; });
  if (!summons.is_over) summoned_.insert(summons.parent);
}

// A need's processes go together.
bool Locality::is_going_to_name(const Vproc& process) const {
  const Tenancy* own = Kernel::tenancy_of(process);
  const auto takes_it = [&](const std::pair<const Pid, Trip>& trip) {
    const Vproc* traveller = trip.second.is_to_name ? kernel_.find(trip.first) : nullptr;
    const Tenancy* other = traveller != nullptr ? Kernel::tenancy_of(*traveller) : nullptr;
    return traveller == &process || (own != nullptr && other != nullptr && own->hold == other->hold);
  };
  return summoned_.contains(process.pid()) || std::ranges::any_of(trips_, takes_it);
}

// It can come back for those. But it stays with a file that it answers for, and with one that it has open.
// The folder itself is on every machine, and `mkdir -p` enters it on its way.
void Locality::drop_others_names(Vproc& process) const {
  Ties& ties = Kernel::change_ties(process);
  if (ties.surroundings.directory == shared_memory) ties.surroundings.directory.clear();
  const std::shared_ptr<const Things> things = ties.things();
  if (things == nullptr) return;
  for (const auto& [thing, bond] : *things) {
    const bool is_name =
        thing.kind == Thing::Kind::file && !places_.name_in_shared_memory(thing.name).empty();
    if (is_name && !bond.is_left_by(process.pid())) ties.remove(thing, process.memory());
  }
}

}  // namespace vproc::ties

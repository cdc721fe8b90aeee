#include "ties/legacy.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/invariant.h"
#include "ties/checks.h"
#include "ties/places.h"

namespace vproc::ties {
namespace {

using Kind = Thing::Kind;

constexpr int most_fetches = 3;  // The parent may be moved on before it has taken the ties.
constexpr Duration fetch_poll = 50ms;
constexpr Duration longest_delay = 1s;               // Of a job's end, for what a killed process left.
constexpr std::size_t always_affordable = 64 << 10;  // In bytes, even to a user whose account is full.
constexpr std::size_t copies_of_table = 3;           // Ours, and those in an offer and in its message.

bool is_in_shared_memory(const Thing& thing) {
  return thing.kind == Kind::file && thing.name.starts_with(fmt::format("{}/", shared_memory));
}

bool draws_parent(const Thing& thing) { return thing.kind > Kind::port; }

const Thing* first_of(const Things& things, bool (*is_wanted)(const Thing&)) {
  const auto found = std::ranges::find_if(things, is_wanted, &Things::value_type::first);
  return found != things.end() ? &found->first : nullptr;
}

}  // namespace

Legacy::Legacy(Roster& roster, Timers& timers, Kernel& kernel, const Vproc& process,
               std::function<void()> done)
    : roster_(roster),
      kernel_(kernel),
      job_(process.job()),
      pid_(process.pid()),
      parent_(process.ppid()),
      charge_(&process.memory()),
      done_(std::move(done)),
      poll_(timers, [this] { await_parent(); }),
      overdue_(timers, [this] { tell_of_delay(); }) {
  for (const auto& entry : *Kernel::ties_of(process)->things()) {
    if (!entry.second.is_left_by(pid_)) continue;
    things_->insert(things_->end(), entry);
    charge_.set(charge_.bytes() + copies_of_table * Ties::footprint(entry.first));
    if (charge_.bytes() <= always_affordable || !charge_.is_account_full()) continue;
    *things_ = {{{Kind::countless}, entry.second}};
    charge_.set(0);
    return;
  }
}

// Most things have been removed by now.
void Legacy::settle(FileSystem& files) {
  if (things_->empty()) return finish();
  look_at(files, job_, things_, {}, lifetime_, [this](const OrErrno<local::Reply>& reply) {
    auto thing = things_->begin();
    for (std::size_t i = 0; reply && i < reply->exist.size() && thing != things_->end(); ++i)
      thing = reply->exist[i] == 0 ? things_->erase(thing) : std::next(thing);
    if (things_->empty()) return finish();
    offer_to_parent();
  });
}

void Legacy::offer(Pid heir, std::function<void(Heir)> then) {
  if (heir == init_pid || heir == pid_) return then(Heir::ended);
  const auto answered = [this, then = std::move(then)](Result<NodeId> node) {
    if (!node) return then(Heir::ended);
    then(roster_.is_on_this_machine(*node) ? Heir::here : Heir::elsewhere);
  };
  kernel_.bequeath(heir, {roster_.machine(), *things_}, lifetime_.guard(answered));
}

void Legacy::offer_to_parent() {
  offer(parent_, [this](Heir parent) {
    if (parent == Heir::here) return finish();
    const bool is_data = first_of(*things_, draws_parent) != nullptr;
    if (is_data) tell_of_delay();
    if (parent == Heir::elsewhere && is_data) return fetch_parent();
    offer_shared_memory();
  });
}

void Legacy::fetch_parent() {
  RARE("ties: a parent is fetched to what its child left");
  const auto answered = [this](const MoveResult& moved) {
    poll_.cancel();
    if (++fetches_ <= most_fetches) return offer_to_parent();
    complain(*first_of(*things_, draws_parent),
             "its parent could not go there: " + (moved ? "it keeps being moved" : moved.error().reason));
  };
  poll_.set(fetch_poll);
  kernel_.send_to_thing(parent_, roster_.here(), lifetime_.guard(answered));
}

// A real program's move waits out its grace, which it needs for collecting this child.
void Legacy::await_parent() {
  const Vproc* process = kernel_.find(pid_);
  if (process == nullptr || !Kernel::is_interrupted(*process)) return poll_.set(fetch_poll);
  complain(*first_of(*things_, draws_parent), "its job was interrupted");
}

// Once the job's first process has ended, nobody is left to miss them.
void Legacy::offer_shared_memory() {
  std::erase_if(*things_, [](const auto& entry) { return !is_in_shared_memory(entry.first); });
  if (things_->empty()) return finish();
  offer(leader_of(job_.id), [this](Heir first) {
    if (first != Heir::elsewhere) return finish();
    const std::vector<Vproc*> residents = kernel_.residents();
    const auto survivor = std::ranges::find_if(residents, [this](const Vproc* process) {
      return process->job().id == job_.id && process->pid() != pid_ && !passed_over_.contains(process->pid());
    });
    if (survivor == residents.end())
      return complain(things_->begin()->first, "each machine has its own /dev/shm: use /tmp or $TMPDIR");
    passed_over_.insert((*survivor)->pid());
    offer((*survivor)->pid(), [this](Heir heir) { heir == Heir::here ? finish() : offer_shared_memory(); });
  });
}

void Legacy::complain(const Thing& thing, std::string_view why) {
  kernel_.add_notice(job_.id, {.text = fmt::format("{} was left on machine {} by process {}, and {}",
                                                   thing.describe(), roster_.machine(), pid_.number, why),
                               .forbids_success = true});
  finish();
}

void Legacy::hurry(std::function<void()> told) {
  told_ = std::move(told);
  overdue_.set(longest_delay);
}

// For a process whose parent has been told of its end already. The search goes on.
void Legacy::tell_of_delay() {
  if (!told_) return;
  const std::string text = fmt::format("{} was left on machine {} by process {}, which was killed",
                                       things_->begin()->first.describe(), roster_.machine(), pid_.number);
  kernel_.add_notice(job_.id, {.text = text, .forbids_success = false, .nodes = {roster_.here()}});
  std::exchange(told_, nullptr)();
}

void Legacy::finish() {
  if (told_) std::exchange(told_, nullptr)();
  std::exchange(done_, nullptr)();
}

}  // namespace vproc::ties

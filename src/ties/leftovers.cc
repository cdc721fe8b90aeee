#include "ties/leftovers.h"

#include <fmt/core.h>
#include <sys/stat.h>

#include <algorithm>
#include <system_error>

#include "base/invariant.h"

namespace vproc::ties {
namespace {

using Kind = Thing::Kind;
using Answer = OrErrno<local::Reply>;

constexpr std::uint64_t piece_size = 256 << 10;
// The last closes of a process and its children may still be under way when it has ended.
constexpr int most_surveys = 4;
constexpr Duration survey_pause = 25ms;
constexpr Duration longest_delay = 1s;  // Of a job's end, for what a killed process left.

std::string describe(int error) {
  return error == EEXIST ? "something else has that name there" : std::generic_category().message(error);
}

bool is_ipc(const Thing& thing) { return thing.kind > Kind::port; }

}  // namespace

Leftovers::Leftovers(const Context& context, const Vproc& process, NodeId home, std::function<void()> done)
    : context_(context),
      job_(process.job()),
      pid_(process.pid()),
      parent_(process.ppid()),
      home_(home),
      has_descendants_(Kernel::may_have_descendants(process)),
      done_(std::move(done)),
      next_step_(context.timers, [this] { std::exchange(on_timer_, nullptr)(); }) {
  const auto& things = Kernel::ties_of(process)->things();
  if (things == nullptr) return;
  std::ranges::copy_if(*things, std::inserter(things_, things_.end()),
                       [this](const auto& entry) { return entry.second.is_left_by(pid_); });
}

void Leftovers::settle() {
  local::Look look;
  for (const auto& [thing, bond] : things_) look.things.push_back(thing);
  if (look.things.empty()) return finish();
  tend(look, [this, things = look.things](const Answer& reply) {
    for (std::size_t i = 0; reply && i < std::min(things.size(), reply->exist.size()); ++i) {
      if (reply->exist[i] == 0) things_.erase(things[i]);
    }
    if (things_.empty()) return finish();
    find_heir();
  });
}

void Leftovers::hurry(std::function<void()> told) {
  told_ = std::move(told);
  overdue_.set(longest_delay);
}

// The copying goes on, and a failure is still told if the job lasts that long.
void Leftovers::tell_of_delay() {
  const std::string text = fmt::format(
      "{} was left on machine {} by process {}, which was killed; a second later it had not yet been brought",
      things_.begin()->first.describe(), context_.roster.machine(), pid_.number);
  context_.kernel.add_notice(job_.id,
                             {.text = text, .forbids_success = false, .nodes = {context_.roster.here()}});
  std::exchange(told_, nullptr)();
}

void Leftovers::offer(Bequest bequest, std::function<void(Result<NodeId>)> then) {
  bequest.child = pid_;
  context_.kernel.bequeath(parent_, std::move(bequest), lifetime_.guard(std::move(then)));
}

void Leftovers::find_heir() {
  if (parent_ == init_pid) return leave_to_home();
  offer({.machine = context_.roster.machine(), .things = things_, .asks_to_stay = true},
        [this](Result<NodeId> node) {
          if (!node) return leave_to_home();
          if (context_.roster.is_on_this_machine(*node)) return finish();
          if (!context_.roster.is_up(*node)) return find_heir();
          survey(*node);
        });
}

// What a living descendant may be using is better left where it is, since nobody waits for it.
void Leftovers::leave_to_home() {
  parent_ = init_pid;
  if (context_.roster.is_on_this_machine(home_) || is_needed_here()) return finish();
  if (context_.roster.is_up(home_)) return survey(home_);
  for (const auto& [thing, bond] : things_) {
    if (is_copied(thing)) complain(thing.name, "the node where its job began is down");
  }
  finish();
}

// A FIFO on a shared path has its name everywhere. A socket is of no use without its listener.
bool Leftovers::is_copied(const Thing& thing) const {
  return thing.kind <= Kind::semaphore && context_.places.is_local(thing.name);
}

// A folder that others merely put their own files in is not thereby theirs.
bool Leftovers::is_needed_here() const {
  const auto shares_a_thing = [this](const Vproc* other) {
    const Ties* ties = Kernel::ties_of(*other);
    if (other->job().id != job_.id || other->must_yield() || ties == nullptr || ties->things() == nullptr)
      return false;
    return std::ranges::any_of(things_, [&](const auto& entry) {
      const auto theirs = ties->things()->find(entry.first);
      return theirs != ties->things()->end() && !theirs->second.is_left_by(other->pid());
    });
  };
  return std::ranges::any_of(context_.kernel.residents(), shares_a_thing);
}

void Leftovers::survey(NodeId heir) {
  heir_ = heir;
  if (const Member* member = context_.roster.find(heir)) heirs_machine_ = member->machine;
  items_.clear();
  complaints_.clear();
  next_item_ = 0;
  surveyed_at_ = context_.timers.now();
  ++surveys_;
  survey_next(things_.begin());
}

void Leftovers::survey_next(Things::const_iterator thing) {
  while (thing != things_.end() && !is_copied(thing->first)) ++thing;
  if (thing == things_.end()) return review();
  tend(local::Survey{thing->first.name, thing->second.whole}, [this, thing](Answer reply) {
    if (!reply) reply = local::Reply{.entries = {{.path = thing->first.name, .error = reply.error()}}};
    for (local::Entry& entry : reply->entries) items_.push_back({std::move(entry), thing->second});
    on_timer_ = [this, thing] { survey_next(std::next(thing)); };
    next_step_.set(0s);
  });
}

void Leftovers::review() {
  const auto path_of = [](const Item& item) -> const std::string& { return item.entry.path; };
  std::ranges::stable_sort(items_, {}, path_of);
  items_.erase(std::ranges::unique(items_, {}, path_of).begin(), items_.end());
  const bool is_in_use = std::ranges::any_of(items_, [](const Item& item) { return item.entry.is_in_use; });
  if (is_in_use && surveys_ < most_surveys) {
    on_timer_ = [this] { survey(heir_); };
    next_step_.set(surveys_ * survey_pause);
    return;
  }
  const bool has_ipc = std::ranges::any_of(things_, [](const auto& entry) { return is_ipc(entry.first); });
  if (parent_ != init_pid && !has_fetched_parent_ && (is_in_use || has_ipc || is_needed_here()))
    return fetch_parent();
  for (const auto& [thing, bond] : things_) {
    if (is_ipc(thing)) complain(thing.describe(), "it cannot be copied");
  }
  carry_next();
}

void Leftovers::fetch_parent() {
  RARE("ties: a parent is fetched to what its child left");
  has_fetched_parent_ = true;
  offer({}, [this](Result<NodeId>) {
    context_.kernel.migrate(job_.uid, parent_, context_.roster.here(),
                            lifetime_.guard([this](const MoveResult&) { find_heir(); }));
  });
}

void Leftovers::carry_next() {
  for (; next_item_ < items_.size(); ++next_item_) {
    const auto& [entry, bond, has_arrived] = items_[next_item_];
    if (entry.error != 0) {
      complain(entry.path, describe(entry.error));
    } else if (entry.is_in_use) {
      complain(entry.path, "a living process is using it");
    } else if (!S_ISSOCK(entry.mode)) {
      return carry_piece({.entry = entry,
                          .may_replace = bond.use == Bond::Use::replaced,
                          .draft = context_.deliveries.new_draft()});
    }
  }
  hand_over();
}

void Leftovers::carry_piece(local::Put put) {
  put.entry.age = items_[next_item_].entry.age + (context_.timers.now() - surveyed_at_);
  const std::uint64_t size = std::min(piece_size, put.entry.size - put.offset);
  const auto send = [this, put, size](Answer reply) mutable {
    if (!reply || reply->bytes.size() != size) {
      context_.deliveries.abandon(heir_, put.draft);
      return on_delivered(put, reply ? ESTALE : reply.error());
    }
    local::Put next = put;
    next.offset += size;
    put.bytes = std::move(reply->bytes);
    context_.deliveries.deliver(heir_, job_, std::move(put),
                                lifetime_.guard([this, next](int error) { on_delivered(next, error); }));
  };
  if (size == 0) return std::function<void(Answer)>(send)(local::Reply{});
  tend(local::Read{put.entry.path, put.offset, size}, send);
}

void Leftovers::on_delivered(local::Put put, int error) {
  if (error == Deliveries::node_lost) {
    RARE("ties: an heir's node dies while it is brought things");
    complaints_.clear();
    return find_heir();
  }
  if (error == 0 && !put.is_last()) return carry_piece(std::move(put));
  if (error != 0) complain(put.entry.path, describe(error));
  items_[next_item_].has_arrived = error == 0;
  ++next_item_;
  carry_next();
}

void Leftovers::hand_over() {
  if (parent_ == init_pid) return clear_away();
  Things things = things_;
  std::erase_if(things, [](const auto& entry) { return entry.first.kind > Kind::semaphore; });
  offer({.machine = heirs_machine_, .things = std::move(things)}, [this](Result<NodeId> node) {
    // Nothing holds the parent of a child that was reported without waiting.
    const Member* member = node ? context_.roster.find(*node) : nullptr;
    if (member != nullptr && member->machine == heirs_machine_) return clear_away();
    complaints_.clear();
    find_heir();
  });
}

// Others may count on a file that was there before, and on a folder that was not made for this process alone.
void Leftovers::clear_away() {
  local::Take take;
  for (const auto& [entry, bond, has_arrived] : items_) {
    const bool is_ours = S_ISDIR(entry.mode) ? bond.whole : bond.use >= Bond::Use::made;
    if (has_arrived && is_ours) take.entries.push_back(entry);
  }
  if (take.entries.empty() || has_descendants_ || is_needed_here()) return finish();
  tend(std::move(take), [this](const Answer&) { finish(); });
}

void Leftovers::complain(const std::string& what, std::string_view why) {
  complaints_.push_back(fmt::format("{} stays on machine {}, where process {} left it: {}", what,
                                    context_.roster.machine(), pid_.number, why));
}

void Leftovers::finish() {
  if (!complaints_.empty()) {
    const std::size_t more = complaints_.size() - 1;
    const std::string text =
        complaints_.front() + (more > 0 ? fmt::format("; {} more things stay too", more) : "");
    // A job does not depend on the node that began it.
    const bool had_heir = parent_ != init_pid || context_.roster.is_up(home_);
    context_.kernel.add_notice(
        job_.id, {.text = text, .forbids_success = had_heir, .nodes = {context_.roster.here()}});
  }
  if (told_) std::exchange(told_, nullptr)();
  std::exchange(done_, nullptr)();
}

}  // namespace vproc::ties

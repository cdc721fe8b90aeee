#include "ties/leftovers.h"

#include <fmt/core.h>
#include <fnmatch.h>
#include <sys/stat.h>

#include <algorithm>
#include <limits>
#include <system_error>

#include "base/invariant.h"
#include "ties/checks.h"

namespace vproc::ties {
namespace {

using Kind = Thing::Kind;
using Use = Bond::Use;
using Answer = OrErrno<local::Reply>;
using local::Arrival;

constexpr std::uint64_t piece_size = 256 << 10;
constexpr std::size_t most_names = 16;  // Of one file, that are kept in mind. Any others are linked to those.
// The last closes of a process and its children may still be under way when it has ended.
constexpr int most_surveys = 4;
constexpr Duration survey_pause = 25ms, fetch_poll = 50ms;
constexpr Duration longest_delay = 1s;               // Of a job's end, for what a killed process left.
constexpr std::size_t always_affordable = 64 << 10;  // In bytes, even to a user whose account is full.
constexpr std::size_t copies_of_table = 3;           // Ours, and those in an offer and in its message.

std::string describe(int error) {
  if (error == EEXIST) return "something else has that name there";
  return error == EXDEV ? "a file system is mounted there" : std::generic_category().message(error);
}

bool is_ipc(const Thing& thing) { return thing.kind > Kind::port; }

bool is_too_dear(const Charge& charge) {
  return charge.bytes() > always_affordable && charge.is_account_full();
}

}  // namespace

NodeId node_of_machine(const Roster& roster, const std::string& machine, JobId job) {
  if (roster.accepts_work(job.origin()) && roster.find(job.origin())->machine == machine) return job.origin();
  if (const NodeId open = roster.peer_on(machine, job.number); open != no_node) return open;
  const auto any = std::ranges::find(roster.view().members, machine, &Member::machine);
  return any != roster.view().members.end() ? any->node : no_node;
}

Leftovers::Leftovers(const Context& context, const Vproc& process, std::string home,
                     std::function<void()> done)
    : context_(context),
      job_(process.job()),
      pid_(process.pid()),
      parent_(process.ppid()),
      home_(std::move(home)),
      has_children_(Kernel::has_living_children(process)),
      things_charge_(&process.memory()),
      items_charge_(&process.memory()),
      done_(std::move(done)),
      next_step_(context.timers, [this] { std::exchange(on_timer_, nullptr)(); }) {
  const auto& things = Kernel::ties_of(process)->things();
  if (things == nullptr) return;
  for (const auto& entry : *things) {
    if (!entry.second.is_left_by(pid_)) continue;
    things_->insert(things_->end(), entry);
    things_charge_.set(things_charge_.bytes() + copies_of_table * Ties::footprint(entry.first));
    if (!is_too_dear(things_charge_)) continue;
    *things_ = {{{Kind::countless}, {.use = Use::made, .owner = pid_}}};
    things_charge_.set(0);
    return;
  }
}

void Leftovers::settle() {
  if (things_->empty()) return finish();
  look_at(context_.files, job_, things_, {}, lifetime_, [this](const Answer& reply) {
    auto thing = things_->begin();
    for (std::size_t i = 0; reply && i < reply->exist.size() && thing != things_->end(); ++i)
      thing = reply->exist[i] == 0 ? things_->erase(thing) : std::next(thing);
    if (things_->empty()) return finish();
    find_heir();
  });
}

void Leftovers::hurry(std::function<void()> told) {
  told_ = std::move(told);
  overdue_.set(longest_delay);
}

// The copying goes on, but the job may end before it does.
void Leftovers::tell_of_delay() {
  const std::string text = fmt::format(
      "{} was left on machine {} by process {}, which was killed; a second later it had not yet been brought",
      things_->begin()->first.describe(), context_.roster.machine(), pid_.number);
  context_.kernel.add_notice(job_.id,
                             {.text = text, .forbids_success = false, .nodes = {context_.roster.here()}});
  std::exchange(told_, nullptr)();
}

void Leftovers::ask_heir(local::Request request, FileCallback<local::Reply> then) {
  const auto answered = [this, then = std::move(then)](Answer reply) {
    if (reply || reply.error() != Deliveries::node_lost) return then(std::move(reply));
    RARE("ties: an heir's node dies while it is brought things");
    find_heir();
  };
  context_.deliveries.deliver(heir_, job_, std::move(request), lifetime_.guard(answered));
}

void Leftovers::soon(Duration pause, std::function<void()> step) {
  on_timer_ = std::move(step);
  next_step_.set(pause);
}

void Leftovers::offer(Bequest bequest, std::function<void(Result<NodeId>)> then) {
  bequest.child = pid_;
  context_.kernel.bequeath(parent_, std::move(bequest), lifetime_.guard(std::move(then)));
}

void Leftovers::find_heir() {
  complaints_ = 0;
  if (parent_ == init_pid) return leave_to_survivor();
  offer({.machine = context_.roster.machine(), .things = *things_, .asks_to_stay = true},
        [this](Result<NodeId> node) {
          if (!node) return leave_to_survivor();
          if (context_.roster.is_on_this_machine(*node)) return finish();
          if (!context_.roster.is_up(*node)) return find_heir();
          survey(*node);
        });
}

// Nobody waits for these things, so a process that may be using them answers for them until it ends in its
// turn.
void Leftovers::leave_to_survivor() {
  parent_ = init_pid;
  if (context_.roster.machine() == home_) {
    name_what_client_lacks();
    return finish();
  }
  context_.dependents.find(job_.id, pid_, *things_, false,
                           lifetime_.guard([this](const Dependents::Findings& found) {
                             if (!found.survivor) return leave_to_home();
                             parent_ = *found.survivor;
                             find_heir();
                           }));
}

void Leftovers::name_what_client_lacks() {
  for (const std::string& pattern : job_.names_at_client) {
    const std::string start = pattern.substr(0, pattern.find_first_of("*?"));
    for (auto thing = things_->lower_bound({Kind::file, start});
         thing != things_->end() && thing->first.kind == Kind::file && thing->first.name.starts_with(start);
         ++thing) {
      const std::string& path = thing->first.name;
      if (fnmatch(pattern.c_str(), path.c_str(), FNM_PATHNAME | FNM_LEADING_DIR) != 0) continue;
      const std::string text = fmt::format(
          "{} is left on machine {}: the job's client has a {} of its own, and no node there can take it",
          path, home_, context_.places.place_of(path));
      return context_.kernel.add_notice(job_.id, {.text = text, .forbids_success = true});
    }
  }
}

void Leftovers::leave_to_home() {
  name_what_client_lacks();
  if (const NodeId node = node_of_machine(context_.roster, home_, job_.id); node != no_node)
    return survey(node);
  for (const auto& [thing, bond] : *things_) {
    if (is_copied(thing)) complain(thing.name, fmt::format("no node is up on machine {}, its home", home_));
  }
  finish();
}

// A FIFO on a shared path has its name everywhere. A socket is of no use without its listener.
bool Leftovers::is_copied(const Thing& thing) const {
  return thing.kind <= Kind::semaphore && context_.places.is_local(thing.name);
}

Things::iterator Leftovers::thing_at(const std::string& path) {
  for (const Kind kind : {Kind::file, Kind::fifo, Kind::semaphore}) {
    if (const auto thing = things_->find({kind, path}); thing != things_->end()) return thing;
  }
  return things_->end();
}

// A folder that others merely put their own files in is not thereby theirs, or their children's. A table
// that is shared has at most one holder who answers for a thing in it.
bool Leftovers::is_needed_here() const {
  std::size_t steps_left = Dependents::most_steps;
  std::map<const Things*, int> holders;
  const auto is_answered_for = [this](const Bond& bond) {
    return bond.owner != pid_ && bond.is_left_by(bond.owner) && context_.kernel.find(bond.owner) != nullptr;
  };
  const auto shares_a_thing = [&](const Vproc* other) {
    const Ties* ties = Kernel::ties_of(*other);
    if (other->job().id != job_.id || other->must_yield() || ties == nullptr || ties->things() == nullptr ||
        ++holders[ties->things().get()] > 2)
      return false;
    const Things& theirs = *ties->things();
    const Things& fewer = theirs.size() < things_->size() ? theirs : *things_;
    if (fewer.size() > steps_left) return true;
    steps_left -= fewer.size();
    return std::ranges::any_of(fewer, [&](const auto& entry) {
      const auto their = theirs.find(entry.first);
      return their != theirs.end() && things_->contains(entry.first) && !is_answered_for(their->second);
    });
  };
  return std::ranges::any_of(context_.kernel.residents(), shares_a_thing);
}

// The heir's clock is read first, so that no time on the way makes a copy seem younger than its original.
void Leftovers::survey(NodeId heir) {
  heir_ = heir;
  if (const Member* member = context_.roster.find(heir)) heirs_machine_ = member->machine;
  items_.clear();
  names_.clear();
  items_charge_.set(0);
  ++surveys_;
  ask_heir(local::Look{}, [this](const Answer& reply) {
    heirs_clock_ns_ = reply ? reply->now_ns : 0;
    surveyed_at_ = context_.timers.now();
    survey_next(things_->begin());
  });
}

// The folders above a thing are surveyed before it.
void Leftovers::survey_next(Things::const_iterator thing) {
  const auto is_surveyed = [this](const Things::value_type& entry) {
    const auto item = items_.find(entry.first.name);
    return item != items_.end() && !item->second.is_on_the_way;
  };
  while (thing != things_->end() && (!is_copied(thing->first) || is_surveyed(*thing))) ++thing;
  if (thing == things_->end()) return review();
  if (is_too_dear(items_charge_)) {
    complain(thing->first.name, "its user has no memory left on this node to list it in");
    items_.clear();
    return hand_over();
  }
  const std::string_view place = context_.places.place_of(thing->first.name);
  std::string_view path = thing->first.name;
  while (folder_of(path).size() > place.size() && !items_.contains(folder_of(path))) path = folder_of(path);
  const bool is_on_the_way = path != thing->first.name;
  const local::Survey survey{std::string(path), !is_on_the_way && thing->second.whole, std::string(place),
                             thing->second.maker};
  tend(survey, [=, this](Answer reply) {
    if (!reply) reply = local::Reply{.entries = {{.path = survey.path, .error = reply.error()}}};
    for (local::Entry& entry : reply->entries) {
      entry.maker = survey.maker;
      add_item(std::move(entry), is_on_the_way);
    }
    const bool comes_again = is_on_the_way && items_.contains(survey.path);
    soon(0s, [=, this] { survey_next(comes_again ? thing : std::next(thing)); });
  });
}

// What has become another user's is not what the process left. But what it wrote in another's file is its
// work.
void Leftovers::add_item(local::Entry entry, bool is_on_the_way) {
  const auto thing = thing_at(entry.path);
  if (thing != things_->end() && thing->second.maker) entry.maker = thing->second.maker;
  // Those who wait for a lock have its file open, and are kept apart wherever that is.
  if (S_ISREG(entry.mode) && entry.size == 0 && context_.looks.has_locked(job_.id, entry.path))
    entry.is_in_use = false;
  if (is_on_the_way && entry.error == 0 && !S_ISDIR(entry.mode)) entry.error = ENOTDIR;
  if (entry.is_strangers && !is_on_the_way) {
    const bool has_gone = thing != things_->end() && (thing->second.use == Use::made || !S_ISREG(entry.mode));
    if (has_gone) return;
    entry.error = EPERM;
  }
  items_charge_.set(items_charge_.bytes() + sizeof(Items::value_type) + 2 * entry.path.size() +
                    entry.target.size() + entry.acl.size());
  const std::string path = entry.path;
  if (entry.has_other_names && !items_.contains(path)) {
    std::vector<std::string>& names = names_[{entry.device, entry.inode}];
    if (names.size() < most_names) names.push_back(path);
    items_charge_.set(items_charge_.bytes() + sizeof(Items::key_type) + path.size());
  }
  items_.insert_or_assign(path, Item{.entry = std::move(entry), .is_on_the_way = is_on_the_way});
}

// Other commands of the job go to its home for a local path, so a parent had better be there than have
// copies.
void Leftovers::review() {
  const bool is_in_use =
      std::ranges::any_of(items_, [](const auto& item) { return item.second.entry.is_in_use; });
  if (is_in_use && surveys_ < most_surveys) return soon(surveys_ * survey_pause, [this] { survey(heir_); });
  const bool has_ipc = std::ranges::any_of(*things_, [](const auto& entry) { return is_ipc(entry.first); });
  if (parent_ != init_pid && !has_fetched_parent_ &&
      (is_in_use || has_ipc || (is_on_jobs_home() && !items_.empty()) || is_needed_here()))
    return fetch_parent();
  for (const auto& [thing, bond] : *things_) {
    if (is_ipc(thing)) complain(thing.describe(), "it cannot be copied");
  }
  carry_next(items_.begin());
}

void Leftovers::fetch_parent() {
  RARE("ties: a parent is fetched to what its child left");
  has_fetched_parent_ = true;
  offer({}, [this](Result<NodeId>) {
    is_fetching_ = true;
    await_parent();
    if (!is_fetching_) return;
    context_.kernel.migrate(job_.uid, parent_, context_.roster.here(),
                            lifetime_.guard([this](const MoveResult&) {
                              if (std::exchange(is_fetching_, false)) soon(0s, [this] { find_heir(); });
                            }));
  });
}

// A real program's move waits out its grace, which it needs for collecting this child.
void Leftovers::await_parent() {
  const Vproc* process = context_.kernel.find(pid_);
  is_fetching_ = process == nullptr || !Kernel::is_interrupted(*process);
  if (!is_fetching_) return soon(0s, [this] { find_heir(); });
  soon(fetch_poll, [this] { await_parent(); });
}

// A file that was there before the process wrote it counts from its last change.
Duration Leftovers::age_of(const Item& item, const Bond& bond) const {
  const Duration here = bond.use == Use::made ? item.entry.age : item.entry.unchanged_for;
  return here + Duration(bond.head_start_ns);
}

// Nothing is put below a folder that has not arrived: another's may have its name.
void Leftovers::carry_next(Items::iterator item) {
  for (; item != items_.end(); ++item) {
    const local::Entry& entry = item->second.entry;
    const auto folder = items_.find(folder_of(entry.path));
    if (folder != items_.end() && !folder->second.arrival) continue;
    if (entry.error != 0) {
      complain(entry.path, describe(entry.error));
    } else if (entry.is_in_use) {
      complain(entry.path, "a living process is using it");
    } else if (!S_ISSOCK(entry.mode)) {
      local::Put put{.entry = entry, .draft = context_.deliveries.new_draft()};
      if (const auto thing = thing_at(entry.path); thing != things_->end()) {
        const Bond& bond = thing->second;
        put.replaces = bond.replaces || (bond.was_missed && S_ISDIR(entry.mode));
        put.was_renamed = bond.was_renamed;
        put.made_after_ns = heirs_clock_ns_ - age_of(item->second, bond).count();
        // Frames that each make a folder if they miss it mean to share it.
        if (S_ISDIR(entry.mode))
          put.made_after_ns = bond.replaces ? std::numeric_limits<std::int64_t>::max() : job_.began_ns;
      }
      return entry.has_other_names ? carry_name(item, std::move(put)) : carry_piece(item, std::move(put));
    }
  }
  seal_next(items_.rbegin());
}

// A file's later names become links to its first copy. If that cannot be, the name gets a copy of its own.
void Leftovers::carry_name(Items::iterator item, local::Put put) {
  put.other_names = names_[{put.entry.device, put.entry.inode}];
  std::erase(put.other_names, item->first);
  const auto first = std::ranges::find_if(put.other_names, [this](const std::string& name) {
    const auto other = items_.find(name);
    return other != items_.end() && other->second.arrival;
  });
  if (first == put.other_names.end()) return carry_piece(item, std::move(put));
  local::Put link = put;
  link.link_to = *first;
  ask_heir(std::move(link), [this, item, put](const Answer& linked) {
    if (!linked) return carry_piece(item, put);
    item->second.arrival = linked->arrival;
    carry_next(std::next(item));
  });
}

void Leftovers::carry_piece(Items::iterator item, local::Put put) {
  const std::uint64_t size = std::min(piece_size, put.entry.size - put.offset);
  const auto fail = [this, item](int error) {
    complain(item->first, describe(error));
    carry_next(std::next(item));
  };
  const auto send = [this, item, put, size, fail](Answer reply) mutable {
    if (!reply || reply->bytes.size() != size) {
      context_.deliveries.abandon(heir_, put.draft);
      return fail(reply ? ESTALE : reply.error());
    }
    local::Put next = put;
    next.offset += size;
    put.bytes = std::move(reply->bytes);
    ask_heir(std::move(put), [this, item, next, fail](const Answer& written) {
      if (!written) return fail(written.error());
      if (!next.is_last()) return carry_piece(item, next);
      item->second.arrival = written->arrival;
      carry_next(std::next(item));
    });
  };
  if (size == 0) return std::function<void(Answer)>(send)(local::Reply{});
  tend(local::Read{put.entry, put.offset, size}, send);
}

void Leftovers::seal_next(Items::reverse_iterator item) {
  item = std::find_if(item, items_.rend(), [](const Items::value_type& each) {
    const std::uint32_t mode = each.second.entry.mode;
    return S_ISDIR(mode) && (mode & S_IRWXU) != S_IRWXU && each.second.arrival == Arrival::made;
  });
  if (item == items_.rend()) return hand_over();
  ask_heir(local::Seal{item->second.entry}, [this, item](const Answer& reply) {
    if (!reply) complain(item->first, describe(reply.error()));
    seal_next(std::next(item));
  });
}

void Leftovers::hand_over() {
  if (parent_ == init_pid) return clear_away();
  Things things;
  for (auto [thing, bond] : *things_) {
    const auto item = items_.find(thing.name);
    if (thing.kind > Kind::semaphore || (is_copied(thing) && (item == items_.end() || !item->second.arrival)))
      continue;
    if (item != items_.end()) {
      bond.head_start_ns = (age_of(item->second, bond) + (context_.timers.now() - surveyed_at_)).count();
      bond.use = item->second.arrival == Arrival::made ? Use::made : Use::touched;
    }
    things.emplace(thing, bond);
  }
  offer({.machine = heirs_machine_, .things = std::move(things)}, [this](Result<NodeId> node) {
    // Nothing holds the parent of a child that was reported without waiting.
    const Member* member = node ? context_.roster.find(*node) : nullptr;
    if (member != nullptr && member->machine == heirs_machine_) return clear_away();
    find_heir();
  });
}

// Relatives who share a folder may end together. Each goes on depending on it until its own files have gone,
// and then tries again, so that the last one finds it empty and unused.
void Leftovers::clear_away(bool is_last_turn) {
  Things originals, folders;
  Vproc* process = context_.kernel.find(pid_);
  const Things* latest = process != nullptr ? Kernel::ties_of(*process)->things().get() : nullptr;
  const bool may_clear = !has_children_ && !is_on_jobs_home();
  for (const auto& [thing, bond] : *things_) {
    const auto item = items_.find(thing.name);
    if (!may_clear || item == items_.end() || item->second.arrival.value_or(Arrival::same) == Arrival::same ||
        item->second.is_on_the_way || item->second.entry.is_on_other_mount)
      continue;
    // Its maker may have ended since we began.
    Bond now = latest != nullptr && latest->contains(thing) ? latest->at(thing) : bond;
    const bool is_folder = S_ISDIR(item->second.entry.mode);
    if (is_folder && context_.looks.is_sure_to_have_made(job_.id, thing.name)) now.use = Use::made;
    if (now.use == Use::made) originals.emplace(thing, now);
    if (is_folder && !is_last_turn) {
      folders.emplace(thing, now);
      shared_folders_.insert(*item);
    }
  }
  if (process != nullptr) {
    Ties& ties = Kernel::change_ties(*process);
    ties.share_things_of({});
    for (const auto& [thing, bond] : folders) ties.add(thing, bond, process->memory());
  }
  std::erase_if(items_, [&](const auto& item) {
    const auto thing = thing_at(item.first);
    return thing == things_->end() || !originals.contains(thing->first);
  });
  if (originals.empty()) return take_next();
  const auto answered = [this](const Dependents::Findings& found) {
    std::erase_if(items_,
                  [&](const auto& item) { return !found.is_whole || found.used.contains(item.first); });
    std::erase_if(shared_folders_, [this](const auto& folder) { return items_.contains(folder.first); });
    take_next();
  };
  context_.dependents.find(job_.id, pid_, std::move(originals), true, lifetime_.guard(answered));
}

// The deepest go first.
void Leftovers::take_next() {
  if (items_.empty() && !shared_folders_.empty()) {
    items_ = std::exchange(shared_folders_, {});
    return clear_away(/*is_last_turn=*/true);
  }
  if (items_.empty()) {
    if (Vproc* process = context_.kernel.find(pid_)) Kernel::change_ties(*process).share_things_of({});
    return finish();
  }
  local::Take take;
  for (std::size_t bytes = 0; !items_.empty() && bytes < piece_size;) {
    take.entries.push_back(std::move(items_.extract(std::prev(items_.end())).mapped().entry));
    bytes +=
        take.entries.back().path.size() + take.entries.back().target.size() + take.entries.back().acl.size();
  }
  std::ranges::reverse(take.entries);
  tend(std::move(take), [this](const Answer&) { take_next(); });
}

void Leftovers::complain(const std::string& what, std::string_view why) {
  if (complaints_++ != 0) return;
  first_complaint_ = fmt::format("{} stays on machine {}, where process {} left it: {}", what,
                                 context_.roster.machine(), pid_.number, why);
}

void Leftovers::finish() {
  if (complaints_ != 0) {
    const std::string more = complaints_ > 1 ? fmt::format("; {} more things stay too", complaints_ - 1) : "";
    context_.kernel.add_notice(
        job_.id,
        {.text = first_complaint_ + more, .forbids_success = true, .nodes = {context_.roster.here()}});
  }
  if (told_) std::exchange(told_, nullptr)();
  std::exchange(done_, nullptr)();
}

}  // namespace vproc::ties

#include "ties/locality.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/invariant.h"
#include "base/wait_group.h"

namespace vproc::ties {
namespace {

using Kind = Thing::Kind;
using Use = Bond::Use;
using Purpose = Checks::Purpose;

constexpr std::size_t least_worth_sweeping = 256;
constexpr std::size_t largest_surroundings = 16 << 10;  // In bytes. Each child gets a copy.
constexpr std::size_t longest_name = 4096;
constexpr std::size_t most_text_searched = 4 << 20;  // For the names of sockets, at one exec.

bool is_tied_to(const Vproc& process, const Thing& thing) {
  const Ties* ties = Kernel::ties_of(process);
  return ties != nullptr && ties->things() != nullptr && ties->things()->contains(thing);
}

std::size_t bytes_in(const std::vector<std::string>& words) {
  std::size_t bytes = 0;
  for (const std::string& word : words) bytes += word.size() + 1;
  return bytes;
}

// Only a program that knows its name can use one, and a different program must have been told the name.
bool needs_naming(Kind kind) {
  return kind == Kind::semaphore || kind == Kind::socket || kind == Kind::port ||
         kind == Kind::sysv_semaphores;
}

bool is_named_by(const Executed& program, const Thing& thing) {
  std::string_view name = thing.name;
  if (thing.kind == Kind::semaphore) name.remove_prefix(std::min(name.find("/sem.") + 5, name.size()));
  if (name.starts_with('@')) name.remove_prefix(1);
  const bool is_number = thing.kind >= Kind::port;
  const auto has_name = [&](std::string_view text) {
    const auto is_digit_at = [&](std::size_t at) {
      return at < text.size() && text[at] >= '0' && text[at] <= '9';
    };
    for (std::size_t at = text.find(name); at != std::string_view::npos; at = text.find(name, at + 1)) {
      if (!is_number || (!is_digit_at(at - 1) && !is_digit_at(at + name.size()))) return true;
    }
    return false;
  };
  return std::ranges::any_of(program.arguments, has_name) ||
         std::ranges::any_of(program.environment, has_name);
}

}  // namespace

Locality::Locality(Roster& roster, Timers& timers, Post& post, Barrier& barrier, Kernel& kernel,
                   FileSystem& files, Places places)
    : roster_(roster),
      timers_(timers),
      kernel_(kernel),
      files_(files),
      places_(std::move(places)),
      checks_(timers, kernel, files),
      registrars_(roster, barrier.musters()),
      listeners_(roster, timers, post, barrier, kernel, registrars_, places_),
      locks_(roster, timers, post, barrier, kernel, registrars_, files),
      twice_mapped_(timers, kernel, files),
      shm_locks_(roster, timers, kernel, files, listeners_),
      homeward_(roster, timers, kernel, places_, std::bind_front(&Locality::travel, this)) {
  kernel.hooks().ties = this;
}

std::size_t Locality::size() const {
  return checks_.size() + listeners_.size() + locks_.size() + twice_mapped_.size() + shm_locks_.size() +
         legacies_.size() + meeting_.size() + homeward_.size();
}

void Locality::note(Vproc& process, TieNews news) {
  std::visit([&](auto& one) { on(process, std::move(one)); }, news);
}

void Locality::on(Vproc& process, Surroundings now) {
  if (now.empty() && Kernel::ties_of(process) == nullptr) return;
  if (encode(now).size() > largest_surroundings) now = {.open = {{Kind::countless}}};
  Kernel::change_ties(process).surroundings = std::move(now);
}

void Locality::on(Vproc& process, const Made& made) {
  if (made.thing.name.size() > longest_name) return;
  if (made.thing.kind == Kind::file && places_.is_at_home(made.thing.name))
    return homeward_.on_written(process.job().id);
  Kernel::change_ties(process).add(made.thing, {.use = Use::made, .owner = process.pid()}, process.memory());
  if (places_.has_farms_tmp && made.thing.kind == Kind::file &&
      folder_of(made.thing.name).starts_with(shared_memory))
    shm_locks_.on_made(process, made.thing.name);
  sweep_if_grown(process);
  watch();
}

void Locality::on(Vproc& process, const SharedMappings& shared) {
  const Vproc* child = kernel_.find(shared.child);
  if (child == nullptr || child->job().id != process.job().id) return;
  listeners_.inherit_files(process, child->pid());
  twice_mapped_.inherit(process.pid(), *child);
}

// A thing whose name there is no time to search for goes on tying.
void Locality::on(Vproc& process, const Executed& program) {
  listeners_.unmap_files(process);
  twice_mapped_.disinherit(process.pid());
  const Ties* known = Kernel::ties_of(process);
  if (known == nullptr || known->things() == nullptr || program.is_parents_binary) return;
  const std::shared_ptr<const Things> things = known->things();
  std::size_t searches =
      1 + most_text_searched / (1 + bytes_in(program.arguments) + bytes_in(program.environment));
  for (auto entry = things->lower_bound({Kind::semaphore}); entry != things->end() && searches > 0; ++entry) {
    if (!needs_naming(entry->first.kind) || entry->second.owner == process.pid()) continue;
    --searches;
    if (!is_named_by(program, entry->first))
      Kernel::change_ties(process).remove(entry->first, process.memory());
  }
}

bool Locality::may_keep(const Vproc& process) const {
  const Ties* ties = Kernel::ties_of(process);
  return (ties != nullptr && ties->needs_care()) || may_have_shared_memory(process.job().id);
}

// Any of the job's processes here may be about to use a file in /dev/shm. A semaphore ties only its maker's
// family, or one lock in Python would keep a whole shot on one machine.
void Locality::check_with_shared_memory(Vproc& process, Purpose purpose, OnChecked done) {
  if (!may_have_shared_memory(process.job().id)) return checks_.check(process, purpose, std::move(done));
  auto listed = [=, this, pid = process.pid()](const OrErrno<std::vector<std::string>>& names) {
    Vproc* asker = kernel_.find(pid);
    if (asker == nullptr) return done("it has ended");
    if (!names)
      return done("its /dev/shm cannot be listed: " + std::generic_category().message(names.error()));
    for (const std::string& name : *names) {
      const Thing thing = Thing::at(fmt::format("{}/{}", shared_memory, name));
      if (thing.kind != Kind::file || places_.is_untied(thing.name)) continue;
      if (!is_tied_to(*asker, thing)) Kernel::change_ties(*asker).add(thing, {.owner = pid}, asker->memory());
      watch();
      break;
    }
    checks_.check(*asker, purpose, done);
  };
  files_.list(process.job(), std::string(shared_memory), lifetime_.guard(std::move(listed)));
}

// A process may make and remove files for days without ever being asked to move.
void Locality::sweep_if_grown(Vproc& process) {
  const auto size_of = [](const Ties& ties) {
    return static_cast<std::uint32_t>(ties.things() != nullptr ? ties.things()->size() : 0);
  };
  Ties& ties = Kernel::change_ties(process);
  if (size_of(ties) < std::max<std::size_t>(2 * std::size_t{ties.size_when_swept}, least_worth_sweeping))
    return;
  ties.size_when_swept = size_of(ties);
  checks_.check(process, Purpose::sweep, [this, size_of, pid = process.pid()](const std::string&) {
    if (Vproc* swept = kernel_.find(pid))
      Kernel::change_ties(*swept).size_when_swept = size_of(*Kernel::ties_of(*swept));
  });
}

void Locality::check(Vproc& process, OnChecked done) {
  check_with_shared_memory(process, Purpose::find_tie, std::move(done));
}

void Locality::release(Vproc& process, OnChecked done) {
  std::string reason = Kernel::change_ties(process).certain_reason();
  if (!reason.empty()) return done(std::move(reason));
  check_with_shared_memory(process, Purpose::leave, std::move(done));
}

void Locality::bequeath(Vproc& process, std::function<void()> done) {
  const Pid pid = process.pid();
  auto settled = [this, pid, done = std::move(done)] {
    legacies_.erase(pid);
    done();
  };
  legacies_[pid] = std::make_unique<Legacy>(roster_, timers_, kernel_, process, std::move(settled));
  legacies_[pid]->settle(files_);
}

bool Locality::is_ready_for_fifo(Vproc& process, const std::string& path) {
  const Thing fifo{Kind::fifo, path};
  if (path.size() > longest_name || places_.is_untied(path) || is_tied_to(process, fifo) ||
      is_tied_to(process, {Kind::countless}))
    return true;
  if (meeting_.insert(process.pid()).second)
    meet(process.pid(), process.job().id, fifo, process.job().home == roster_.machine());
  return false;
}

// If the job has no other end yet, that may be a program outside it, on the machine where it began.
void Locality::meet(Pid pid, JobId job, const Thing& fifo, bool settles_here) {
  listeners_.meet(job, fifo, settles_here, [=, this](NodeId partner) {
    Vproc* process = kernel_.find(pid);
    if (process == nullptr) listeners_.give_up(job, fifo);
    if (process == nullptr || roster_.is_on_this_machine(partner)) return stay_with(pid, fifo, true);
    const NodeId to = partner != no_node ? partner : roster_.peer_on(process->job().home, job.number);
    if (!roster_.is_up(to)) return meet(pid, job, fifo, true);
    send(*process, to, [=, this](const MoveResult& moved) {
      const Vproc* stayer = moved ? nullptr : kernel_.find(pid);
      if (stayer != nullptr && (partner == no_node || moved.error().error == Error::unavailable))
        return meet(pid, job, fifo, true);
      if (stayer != nullptr && moved.error().error != Error::no_such_process) {
        end_job(*stayer,
                fmt::format(
                    "the job was ended, since a process could not go to its other end of {}, on node {}: {}",
                    fifo.describe(), number_of(partner), moved.error().reason));
      }
      stay_with(pid, fifo, false);
    });
  });
}

void Locality::stay_with(Pid pid, const Thing& fifo, bool is_announced) {
  meeting_.erase(pid);
  Vproc* process = kernel_.find(pid);
  if (process == nullptr) return;
  Kernel::change_ties(*process).add(fifo, {.use = Use::open, .owner = pid}, process->memory());
  watch();
  if (is_announced) listeners_.announce(*process, fifo, [] {});
  process->wake();
}

// To the machine of `to`, which is up. A need waits for room there, unless it is being drained.
void Locality::send(Vproc& process, NodeId to, std::function<void(const MoveResult&)> done) {
  RARE("ties: a process goes to a thing");
  const std::string& machine = roster_.find(to)->machine;
  const NodeId neighbour =
      roster_.accepts_work(to) ? no_node : roster_.peer_on(machine, process.pid().number);
  // The matcher cannot tell a closed node from a sealed neighbour, so a need asks for that very node.
  if (Kernel::tenancy_of(process) == nullptr || (neighbour == no_node && roster_.is_draining(to)))
    return kernel_.send_to_thing(process.pid(), neighbour != no_node ? neighbour : to, lifetime_.guard(done));
  const auto answered = [done = std::move(done)](const std::optional<MoveResult>& moved) {
    done(moved.value_or(tl::unexpected(MoveError{Error::unavailable, "its need is moving already"})));
  };
  kernel_.hooks().room->move_to_machine(process, machine, lifetime_.guard(answered));
}

std::optional<std::string> Locality::travel(Vproc& process, NodeId to) {
  const Pid pid = process.pid();
  std::erase_if(trips_, [this](const auto& trip) {
    return trip.second.refusal && kernel_.find(trip.first) == nullptr;
  });
  if (const auto trip = trips_.find(pid); trip != trips_.end()) {
    return trip->second.refusal ? trips_.extract(trip).mapped().refusal : std::nullopt;
  }
  if (!roster_.is_up(to)) return "no node is up there";
  trips_[pid] = {};
  send(process, to, [this, pid](const MoveResult& result) {
    Vproc* waiting = kernel_.find(pid);
    trips_.erase(pid);
    if (waiting == nullptr) return;
    if (!result && result.error().error != Error::unavailable) trips_[pid] = {result.error().reason};
    waiting->wake();
  });
  return std::nullopt;
}

bool Locality::place_late(const Vproc& process) {
  const auto& choose = kernel_.hooks().place;
  if (!choose || Kernel::tenancy_of(process) != nullptr) return false;
  const NodeId to = choose(process, {.parent = process.ppid(), .is_program = true});
  if (to == roster_.here()) return false;
  kernel_.migrate(process.job().uid, process.pid(), to,
                  lifetime_.guard([this, pid = process.pid()](const MoveResult&) {
                    if (Vproc* waiting = kernel_.find(pid)) waiting->wake();
                  }));
  return true;
}

void Locality::seek(Vproc& process, const Sought& sought, OnSought done) {
  if (sought.thing.name.size() > longest_name) return done({});
  if (sought.aim == Sought::Aim::connect) return connect(process, sought, done);
  if (sought.aim == Sought::Aim::map) return join_mappers(process, sought, sought.names(), done);
  if (sought.aim == Sought::Aim::stream_lock || sought.aim == Sought::Aim::stream_unlock)
    return locks_.seek_stream(process, sought, done);
  if (sought.aim != Sought::Aim::listen) return claim_lock(process, sought, done);
  on(process, Made{sought.thing});
  if (!is_tied_to(process, sought.thing)) return done({});
  const WaitGroup listed([done = std::move(done)] { done({}); });
  listeners_.announce(process, sought.thing, listed.add());
  if (sought.file) listeners_.announce(process, {Kind::socket, sought.file->name()}, listed.add());
  listed.close();
}

void Locality::find_listener(JobId job, const Thing& address, std::optional<FileNumber> file,
                             const std::function<void(NodeId)>& done) {
  listeners_.find(job, address, [=, this](NodeId listener) {
    if (listener != no_node || !file) return done(listener);
    listeners_.find(job, {Kind::socket, file->name()}, done);
  });
}

// A port is no name of the job's own: the caller may well mean some service of its machine.
void Locality::connect(const Vproc& process, const Sought& sought, const OnSought& done) {
  const Thing address = sought.thing;
  if (const auto trip = trips_.find(process.pid()); trip != trips_.end() && !trip->second.refusal)
    return done(Error::interrupted);
  find_listener(process.job().id, address, sought.file, [=, this, pid = process.pid()](NodeId listener) {
    Vproc* caller = kernel_.find(pid);
    if (caller == nullptr || !roster_.is_up(listener)) return done({});
    const std::string& machine = roster_.find(listener)->machine;
    if (address.kind == Kind::port) {
      tell(*caller, fmt::format("a connection to port {} of localhost was refused on machine {}; the job "
                                "listens there on machine {}",
                                address.name, roster_.machine(), machine));
      return done({});
    }
    const std::optional<std::string> refusal = travel(*caller, listener);
    if (!refusal) return done(Error::interrupted);
    tell(*caller, fmt::format("a process could not connect to {}, which is on machine {}, since it could not "
                              "go there: {}",
                              address.name, machine, *refusal));
    done(Error::refused);
  });
}

// Each machine writes whole pages back, over what the others have written there.
void Locality::join_mappers(const Vproc& process, const Sought& sought, std::vector<std::string> names,
                            const OnSought& done) {
  const JobId job = process.job().id;
  const auto found = [=, this, pid = process.pid()](NodeId other) {
    Vproc* caller = kernel_.find(pid);
    // Its number comes first, since its path may be listed for another file.
    const bool is_on_own_disk = sought.file && sought.file->mount == 0;  // Its path means nothing elsewhere.
    if (caller != nullptr && other == no_node && names.size() > 1 && !is_on_own_disk)
      return join_mappers(*caller, sought, {names.begin(), names.end() - 1}, done);
    if (caller == nullptr || other == no_node) return done({});
    const std::string& path = names.front();
    const auto let_map = [&] {
      twice_mapped_.watch(*caller, path, /*is_same_file=*/names.size() > 1, [done] { done({}); });
    };
    if (sought.only_asks) return let_map();
    const std::optional<std::string> refusal =
        sought.cannot_move ? "it has locked the file" : travel(*caller, other);
    if (!refusal) return done(Error::interrupted);
    if (!sought.cannot_move) return let_map();
    // A database that only reads through its mapping does without one.
    kernel_.add_notice(
        job, {.text = fmt::format("a process could not map {} for writing, as its job does on node {}, "
                                  "since it could not go there: {}",
                                  path, number_of(other), *refusal),
              .forbids_success = !sought.only_reads});
    done(Error::refused);
  };
  if (listeners_.gather(process, names.back(), found)) return;
  kernel_.add_notice(job, {std::string(TwiceMapped::too_many)});
  done({});
}

void Locality::claim_lock(const Vproc& process, const Sought& sought, const OnSought& done) {
  const Locks::Mode mode = sought.aim == Sought::Aim::database     ? Locks::Mode::database
                           : sought.aim == Sought::Aim::write_lock ? Locks::Mode::write
                                                                   : Locks::Mode::read;
  locks_.claim(process, sought, mode, [=, this, pid = process.pid()](NodeId holder) {
    Vproc* caller = kernel_.find(pid);
    if (caller != nullptr && mode == Locks::Mode::database && roster_.is_up(holder)) travel(*caller, holder);
    done(holder != no_node ? std::optional(Error::interrupted) : std::nullopt);
  });
}

// For a call whose partner would wait for ever if only the call failed.
void Locality::end_job(const Vproc& process, std::string why) {
  constexpr std::uint64_t last_call = std::numeric_limits<std::uint64_t>::max();
  if (Kernel::is_interrupted(process)) return;
  const Job& job = process.job();
  kernel_.add_notice(job.id, {std::move(why)});
  kernel_.kill({std::uint64_t{process.pid().number} << 32 | process.pid().birth, last_call},
               {Scope::of(job.id), {.signal = SIGKILL, .uid = job.uid}}, [](Result<>) {});
}

void Locality::tell(const Vproc& process, std::string text) {
  kernel_.add_notice(process.job().id, {.text = std::move(text), .forbids_success = false});
}

}  // namespace vproc::ties

#include "ties/locality.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/invariant.h"

namespace vproc::ties {
namespace {

using Kind = Thing::Kind;
using Purpose = Checks::Purpose;

constexpr std::size_t least_worth_sweeping = 256;
constexpr std::size_t largest_surroundings = 16 << 10;  // In bytes. Each child gets a copy.
constexpr std::size_t longest_name = 4096;
constexpr std::string_view temporary_folder = "TMPDIR=";

std::string_view folder_of(std::string_view path) { return path.substr(0, path.rfind('/')); }

bool is_in_whole_folder(const Ties& ties, std::string_view path) {
  if (ties.things() == nullptr) return false;
  for (path = folder_of(path); path.starts_with('/'); path = folder_of(path)) {
    const auto folder = ties.things()->find({Kind::file, std::string(path)});
    if (folder != ties.things()->end() && folder->second.whole) return true;
  }
  return false;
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
      kernel_(kernel),
      places_(std::move(places)),
      checks_(timers, kernel, files),
      listeners_(roster, timers, post, barrier, kernel),
      deliveries_(roster, post, files),
      context_{roster, timers, kernel, files, deliveries_, places_} {
  kernel.hooks().ties = this;
}

std::size_t Locality::size() const {
  return checks_.size() + listeners_.size() + deliveries_.size() + leftovers_.size();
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
  Ties& ties = Kernel::change_ties(process);
  if (made.thing.kind == Kind::file && is_in_whole_folder(ties, made.thing.name)) return;
  ties.add(made.thing, {made.use, made.whole, process.pid()}, process.memory());
  sweep_if_grown(process);
  watch();
}

void Locality::on(Vproc& process, const Executed& program) {
  const Ties* known = Kernel::ties_of(process);
  if (known != nullptr && known->things() != nullptr && !program.is_parents_binary) {
    const std::shared_ptr<const Things> things = known->things();
    for (const auto& [thing, bond] : *things) {
      if (needs_naming(thing.kind) && bond.owner != process.pid() && !is_named_by(program, thing))
        Kernel::change_ties(process).remove(thing, process.memory());
    }
  }
  add_given(process, places_.named_in(program.arguments));
  for (const std::string_view variable : program.environment) {
    if (!variable.starts_with(temporary_folder)) continue;
    std::string folder = normal_path(variable.substr(temporary_folder.size()));
    if (places_.is_inside(folder)) add_given_path(process, std::move(folder));
  }
  if (program.directory.empty() || program.directory.size() > longest_name) return;
  std::vector<std::string> paths = places_.seeming_shared_in(program.arguments, program.directory);
  if (!paths.empty()) Kernel::change_ties(process).unfollowed = std::move(paths);
}

// A file that is yet to be made needs its folder.
void Locality::add_given(Vproc& process, const std::vector<std::string>& paths) {
  for (const std::string& path : paths) {
    add_given_path(process, path);
    if (places_.is_inside(folder_of(path))) add_given_path(process, std::string(folder_of(path)));
  }
}

void Locality::add_given_path(Vproc& process, std::string path) {
  if (path.size() > longest_name) return;
  Ties& ties = Kernel::change_ties(process);
  const Thing thing{Kind::file, std::move(path)};
  if (ties.things() == nullptr || !ties.things()->contains(thing))
    ties.add(thing, {.owner = process.pid()}, process.memory());
  watch();
}

void Locality::check_after_links(Vproc& process, Purpose purpose, OnChecked done) {
  const std::vector<std::string> unfollowed = Kernel::change_ties(process).unfollowed;
  if (unfollowed.empty()) return checks_.check(process, purpose, std::move(done));
  auto followed = [=, this, pid = process.pid()](OrErrno<local::Reply> reply) {
    Vproc* asker = kernel_.find(pid);
    if (asker == nullptr) return done("it has ended");
    if (!reply)
      return done("its arguments cannot be checked: " + std::generic_category().message(reply.error()));
    std::erase_if(reply->paths, [this](const std::string& path) { return !places_.ties(path); });
    add_given(*asker, reply->paths);
    std::vector<std::string>& now = Kernel::change_ties(*asker).unfollowed;
    if (now == unfollowed) now.clear();
    checks_.check(*asker, purpose, done);
  };
  context_.files.tend(process.job(), local::Follow{unfollowed}, lifetime_.guard(std::move(followed)));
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
  check_after_links(process, Purpose::find_tie, std::move(done));
}

void Locality::release(Vproc& process, OnChecked done) {
  std::string reason = Kernel::change_ties(process).certain_reason();
  if (!reason.empty()) return done(std::move(reason));
  check_after_links(process, Purpose::leave, std::move(done));
}

void Locality::bequeath(Vproc& process, std::function<void()> done) {
  const Pid pid = process.pid();
  auto settled = [this, pid, done = std::move(done)] {
    leftovers_.erase(pid);
    done();
  };
  leftovers_[pid] = std::make_unique<Leftovers>(context_, process, home_of(process), std::move(settled));
  leftovers_[pid]->settle();
}

NodeId Locality::home_of(const Vproc& process) {
  const Ties* ties = Kernel::ties_of(process);
  return ties != nullptr && ties->home != no_node ? ties->home : process.job().id.origin();
}

bool Locality::is_ready_for(Vproc& process, std::string_view path) {
  const NodeId home = home_of(process);
  if (roster_.is_on_this_machine(home) || !places_.ties(normal_path(path))) return true;
  const Ties* ties = Kernel::ties_of(process);
  if (ties != nullptr && (ties->cannot_go_home || ties->may_be_tied())) return true;
  if (!travel(process, home)) return false;
  Kernel::change_ties(process).cannot_go_home = true;
  return true;
}

void Locality::explain_absence(const Vproc& process, std::string_view path) {
  const NodeId home = home_of(process);
  if (roster_.is_on_this_machine(home) || !places_.ties(normal_path(path))) return;
  tell(process, fmt::format("{} was looked for on machine {}, which has its own, by a process that could not "
                            "go back to node {}",
                            path, roster_.machine(), number_of(home)));
}

std::optional<std::string> Locality::travel(const Vproc& process, NodeId to) {
  const Pid pid = process.pid();
  std::erase_if(trips_, [this](const auto& trip) {
    return trip.second.refusal && kernel_.find(trip.first) == nullptr;
  });
  if (const auto trip = trips_.find(pid); trip != trips_.end()) {
    return trip->second.refusal ? trips_.extract(trip).mapped().refusal : std::nullopt;
  }
  const Member* member = roster_.find(to);
  if (member == nullptr) return fmt::format("node {} is down", number_of(to));
  const NodeId neighbour = roster_.accepts_work(to) ? no_node : roster_.peer_on(member->machine, pid.number);
  RARE("ties: a process goes to a thing");
  trips_[pid] = {};
  kernel_.migrate(process.job().uid, pid, neighbour != no_node ? neighbour : to,
                  lifetime_.guard([this, pid](const MoveResult& result) {
                    Vproc* waiting = kernel_.find(pid);
                    trips_.erase(pid);
                    if (waiting == nullptr) return;
                    if (!result) trips_[pid] = {result.error().reason};
                    waiting->wake();
                  }));
  return std::nullopt;
}

void Locality::seek(Vproc& process, const Sought& sought, std::function<void(bool is_moving)> done) {
  const JobId job = process.job().id;
  if (sought.thing.name.size() > longest_name) return done(false);
  if (sought.aim == Sought::Aim::listen) {
    on(process, Made{sought.thing});
    const auto& things = Kernel::change_ties(process).things();
    if (things == nullptr || !things->contains(sought.thing)) return done(false);
    return listeners_.announce(job, sought.thing, [done = std::move(done)] { done(false); });
  }
  if (sought.aim == Sought::Aim::share) {
    return listeners_.share(job, sought.thing, process.pid(), [=, this](NodeId other) {
      if (other != no_node) {
        kernel_.add_notice(
            job, {.text = fmt::format(
                      "{} is mapped as shared memory on more than one machine, where its users will not see "
                      "each other's writes, and may damage it; `vp run --place here` keeps them together",
                      sought.thing.name),
                  .forbids_success = false});
      }
      done(false);
    });
  }
  if (sought.aim == Sought::Aim::create) {
    const bool is_ready = is_ready_for(process, sought.thing.name);
    if (is_ready) explain_absence(process, folder_of(sought.thing.name));
    return done(!is_ready);
  }
  listeners_.find(job, sought.thing,
                  [this, pid = process.pid(), sought, done = std::move(done)](NodeId node) {
                    const Vproc* caller = kernel_.find(pid);
                    done(caller != nullptr && roster_.is_up(node) && connect(*caller, sought.thing, node));
                  });
}

// A port is no name of the job's own: the caller may well mean some service of its machine.
bool Locality::connect(const Vproc& process, const Thing& address, NodeId listener) {
  const std::string& machine = roster_.find(listener)->machine;
  if (address.kind == Thing::Kind::port) {
    tell(process, fmt::format("a connection to port {} of localhost was refused on machine {}; the job "
                              "listens there on machine {}",
                              address.name, roster_.machine(), machine));
    return false;
  }
  const std::optional<std::string> refusal = travel(process, listener);
  if (refusal) {
    tell(process,
         fmt::format(
             "a process could not connect to {}, which is on machine {}, since it could not go there: {}",
             address.name, machine, *refusal));
  }
  return !refusal;
}

void Locality::tell(const Vproc& process, std::string text) {
  kernel_.add_notice(process.job().id, {.text = std::move(text), .forbids_success = false});
}

}  // namespace vproc::ties

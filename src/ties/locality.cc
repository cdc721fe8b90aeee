#include "ties/locality.h"

#include <fmt/core.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/invariant.h"

namespace vproc::ties {
namespace {

using Kind = Thing::Kind;
using Use = Bond::Use;
using Purpose = Checks::Purpose;

constexpr std::size_t least_worth_sweeping = 256;
constexpr std::size_t largest_surroundings = 16 << 10;  // In bytes. Each child gets a copy.
constexpr std::size_t longest_name = 4096;
constexpr std::size_t most_renamed = 4096;           // Things below a renamed folder whose bonds follow it.
constexpr std::size_t most_inquiries = 16;           // Of one process at once.
constexpr std::size_t most_text_searched = 4 << 20;  // For the names of sockets, at one exec.
constexpr std::size_t bytes_per_answer = 256;        // Besides its path.
constexpr Duration answers_life = 1s;
constexpr std::string_view temporary_folder = "TMPDIR=";

const Bond* bond_to(const Vproc& process, std::string_view path, Kind kind = Kind::file) {
  const Ties* ties = Kernel::ties_of(process);
  if (ties == nullptr || ties->things() == nullptr) return nullptr;
  const auto entry = ties->things()->find({kind, std::string(path)});
  return entry != ties->things()->end() ? &entry->second : nullptr;
}

bool is_in_whole_folder(const Vproc& process, std::string_view path) {
  for (path = folder_of(path); path.starts_with('/'); path = folder_of(path)) {
    if (const Bond* folder = bond_to(process, path); folder != nullptr && folder->whole) return true;
  }
  return false;
}

// Whether the process means this machine's thing of that name, wherever its home is.
bool is_familys(const Vproc& process, std::string_view path) {
  const Bond* bond = bond_to(process, path);
  return (bond != nullptr && bond->use >= Use::touched) || is_in_whole_folder(process, path);
}

std::string describe_absence(std::string_view path, std::string_view machine, std::string_view home) {
  return fmt::format(
      "{} was looked for on machine {}, which has its own, by a process that could not go back to machine {}",
      path, machine, home);
}

FileAtHome facts_of(const local::Entry& file) {
  return {file.mode, file.gid, file.size, file.inode, file.modified_ns, file.acl, file.default_acl};
}

// Who may use what `maker` is about to make in the place of that. Another user's file passes on no rights.
std::optional<FileAtHome> model_for(std::uint32_t maker, const local::Entry& older) {
  if (older.uid == maker) return facts_of(older);
  constexpr std::uint32_t open_to_all = S_IROTH | S_IXOTH, unchanged_group = ~0U;
  if (S_ISDIR(older.mode) && ((older.mode & open_to_all) != open_to_all || !older.acl.empty()))
    return FileAtHome{.mode = S_IFDIR | local::kept_closed, .gid = unchanged_group};
  if (!S_ISREG(older.mode) || ((older.mode & S_IROTH) != 0 && older.acl.empty())) return std::nullopt;
  return FileAtHome{.mode = S_IFREG | S_IRUSR | S_IWUSR, .gid = older.gid};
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
      kernel_(kernel),
      places_(std::move(places)),
      checks_(timers, kernel, files),
      listeners_(roster, timers, post, barrier, kernel),
      locks_(roster, timers, post, barrier, kernel, files),
      deliveries_(roster, post, files),
      dependents_(roster, timers, post, kernel),
      looks_(timers, kernel),
      context_{roster, timers, kernel, files, deliveries_, dependents_, looks_, places_},
      answers_timer_(timers, [this] { sweep_answers(); }) {
  kernel.hooks().ties = this;
}

std::size_t Locality::size() const {
  return checks_.size() + listeners_.size() + locks_.size() + deliveries_.size() + dependents_.size() +
         looks_.size() + leftovers_.size() + meeting_.size() + inquiries_.size() + answers_.size();
}

void Locality::note(Vproc& process, TieNews news) {
  std::visit([&](auto& one) { on(process, std::move(one)); }, news);
}

void Locality::on(Vproc& process, Surroundings now) {
  if (now.empty() && Kernel::ties_of(process) == nullptr) return;
  if (encode(now).size() > largest_surroundings) now = {.open = {{Kind::countless}}};
  Kernel::change_ties(process).surroundings = std::move(now);
}

// What is in a whole folder is brought even if it is not listed, but its original then stays.
void Locality::on(Vproc& process, const Made& made) {
  const std::string& path = made.thing.name;
  if (path.size() > longest_name) return;
  Ties& ties = Kernel::change_ties(process);
  const bool is_file = made.thing.kind == Kind::file;
  if (is_file && ties.is_half_full() && is_in_whole_folder(process, path)) return;
  Bond bond{.use = made.use, .whole = made.whole, .owner = process.pid(), .maker = made.maker};
  const bool is_renamed = !made.renamed_from.empty();
  if (const Bond* before = bond_to(process, made.renamed_from);
      is_renamed && (before == nullptr || before->use != Use::made))
    bond.use = std::min(bond.use, Use::touched);
  if (made.is_folder) {
    bond.replaces =
        bond.use == Use::made && (is_renamed || looks_.has_tried_to_remove(process.job().id, path));
    bond.was_missed = bond.use == Use::made && looks_.has_missed(process.job().id, path);
    if (made.use == Use::made && !is_renamed) looks_.note(process, {path, Looked::How::made_folder});
  } else if (made.truncates) {
    bond.replaces = !looks_.has_seen(process.job().id, path);
    // What was written under that name before would have shown under an older file's other names.
    const Bond* earlier = bond_to(process, path);
    bond.was_renamed =
        is_renamed && (earlier == nullptr || earlier->use < Use::touched || earlier->was_renamed);
  } else if (is_file) {
    looks_.note(process, {path});
  }
  ties.add(made.thing, bond, process.memory());
  if (is_renamed && made.is_folder) follow_rename(process, made.renamed_from + '/', path + '/');
  sweep_if_grown(process);
  watch();
}

void Locality::follow_rename(Vproc& process, const std::string& from, const std::string& to) {
  Ties& ties = Kernel::change_ties(process);
  std::vector<std::pair<Thing, Bond>> renamed;
  for (auto entry = ties.things()->lower_bound({Kind::file, from});
       entry != ties.things()->end() && entry->first.name.starts_with(from) && renamed.size() < most_renamed;
       ++entry) {
    renamed.emplace_back(Thing{Kind::file, to + entry->first.name.substr(from.size())}, entry->second);
  }
  for (auto& [thing, bond] : renamed) {
    bond.owner = process.pid();
    if (thing.name.size() <= longest_name && !ties.is_half_full()) ties.add(thing, bond, process.memory());
  }
}

// A shell comes here away from home only if it could not go there. Frames may each make a
// folder if they miss it, and it is then merged with a sibling's.
void Locality::on(Vproc& process, const Looked& look) {
  const bool is_listing = look.how == Looked::How::listed;
  if (look.path.size() > longest_name || look.pattern.size() > longest_name) return;
  if (look.how == Looked::How::stood_in) return check_stand_in(process, look);
  // It may have been only a file that was to take the place of home's.
  if (look.how == Looked::How::removed && looks_.has_heard_of(process.job().id, look.path) &&
      looks_.note(process, look))
    expect_none_at_home(process, {look.path}, /*only_older=*/true);
  if (is_listing ? is_in_whole_folder(process, look.path + '/')
                 : look.how != Looked::How::removed && is_familys(process, look.path))
    return;
  const JobId job = process.job().id;
  const Bond* bond = bond_to(process, look.path);
  if (looks_.note(process, look) && look.how == Looked::How::found && bond != nullptr &&
      bond->use == Use::given && is_away(process))
    compare_with_home(process, look.path);
  if (!look.is_by_shell || look.how == Looked::How::found || !is_away(process)) return;
  const auto answered = [=, this, home = home_of(process), began = process.job().began_ns,
                         told = kernel_.expect_notice(job)](const OrErrno<local::Reply>& reply) {
    if (!reply) tell_of_absence(job, look.path, home);
    if (reply && !reply->entries.empty() &&
        (is_listing || !S_ISDIR(reply->entries.front().mode) || reply->entries.front().born_ns < began))
      tell_of_absence(job, reply->entries.front().path, home);
    told();
  };
  ask_home(process, {look.path, look.pattern, /*of_any_user=*/!is_listing}, answered);
}

// The process has changed a folder that stands in for home's, or with a pattern may have listed it. Each
// question is asked once.
void Locality::check_stand_in(const Vproc& process, const Looked& use) {
  if (!looks_.note(process, {use.path + "/" + use.pattern, Looked::How::stood_in})) return;
  // What it writes there now replaces nothing.
  looks_.note(process, {use.path, use.pattern.empty() ? Looked::How::missed : Looked::How::listed});
  if (use.pattern.empty()) return expect_none_at_home(process, {use.path}, /*only_older=*/false);
  for (const char* pattern : {"*", ".*"})
    expect_none_at_home(process, {use.path, pattern, /*of_any_user=*/true}, /*only_older=*/false);
}

void Locality::expect_none_at_home(const Vproc& process, const local::Match& match, bool only_older) {
  if (!is_away(process)) return;
  const JobId job = process.job().id;
  const auto answered = [=, this, home = home_of(process), began = process.job().began_ns,
                         told = kernel_.expect_notice(job)](const OrErrno<local::Reply>& reply) {
    if (!reply || (!reply->entries.empty() && (!only_older || reply->entries.front().born_ns < began)))
      tell_of_absence(job, match.path, home);
    told();
  };
  ask_home(process, match, answered);
}

void Locality::ask_home(const Vproc& process, local::Match match, FileCallback<local::Reply> done) {
  const Pid pid = process.pid();
  ++inquiries_[pid];
  const auto answered = [this, pid, done = std::move(done)](const OrErrno<local::Reply>& reply) {
    const std::size_t left = --inquiries_.at(pid);
    if (left == 0) inquiries_.erase(pid);
    done(reply);
    if (Vproc* asker = kernel_.find(pid); asker != nullptr && left + 1 == most_inquiries) asker->wake();
  };
  deliveries_.deliver(node_of_machine(roster_, home_of(process), process.job().id), process.job(),
                      std::move(match), lifetime_.guard(answered));
}

// A real program starts beside its parent, which may be far from the file that the user meant.
void Locality::compare_with_home(const Vproc& process, const std::string& path) {
  const JobId job = process.job().id;
  const auto is_file = [](const OrErrno<local::Reply>& reply) {
    return reply && !reply->entries.empty() && S_ISREG(reply->entries.front().mode);
  };
  const auto found_here = [=, this, home = home_of(process), owner = process.job(),
                           told = kernel_.expect_notice(job)](const OrErrno<local::Reply>& here) {
    if (!is_file(here)) return told();
    const auto found_there = [=, this](const OrErrno<local::Reply>& there) {
      if (is_file(there) && (there->entries.front().size != here->entries.front().size ||
                             there->entries.front().modified_ns != here->entries.front().modified_ns)) {
        kernel_.add_notice(job, {.text = fmt::format("a program on machine {} was given {}, which is another "
                                                     "file there than on machine {}, its home",
                                                     roster_.machine(), path, home),
                                 .forbids_success = true});
      }
      told();
    };
    deliveries_.deliver(node_of_machine(roster_, home, job), owner, local::Match{path},
                        lifetime_.guard(found_there));
  };
  context_.files.tend(process.job(), local::Match{path}, lifetime_.guard(found_here));
}

// A thing whose name there is no time to search for goes on tying.
void Locality::on(Vproc& process, const Executed& program) {
  const Ties* known = Kernel::ties_of(process);
  if (known != nullptr && known->things() != nullptr && !program.is_parents_binary) {
    const std::shared_ptr<const Things> things = known->things();
    std::size_t searches =
        1 + most_text_searched / (1 + bytes_in(program.arguments) + bytes_in(program.environment));
    for (auto entry = things->lower_bound({Kind::semaphore}); entry != things->end() && searches > 0;
         ++entry) {
      if (!needs_naming(entry->first.kind) || entry->second.owner == process.pid()) continue;
      --searches;
      if (!is_named_by(program, entry->first))
        Kernel::change_ties(process).remove(entry->first, process.memory());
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
    for (std::size_t i = unfollowed.size(); i < reply->paths.size(); ++i)
      Kernel::change_ties(*asker).add({Kind::fifo, reply->paths[i]}, {.owner = pid}, asker->memory());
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

const std::string& Locality::home_of(const Vproc& process) {
  const Ties* ties = Kernel::ties_of(process);
  return ties != nullptr && !ties->home.empty() ? ties->home : process.job().home;
}

// Whether its things still tie it is for the move to find out.
bool Locality::is_ready_for(Vproc& process, std::string_view path) {
  if (!is_away(process)) return true;
  const std::string name = normal_path(path);
  if (!places_.ties(name)) return true;
  if (const auto asked = inquiries_.find(process.pid());
      asked != inquiries_.end() && asked->second >= most_inquiries)
    return false;
  const Ties* ties = Kernel::ties_of(process);
  const bool stays =
      ties != nullptr && (ties->cannot_go_home || !ties->certain_reason().empty() ||
                          bond_to(process, name) != nullptr || is_in_whole_folder(process, name));
  if (stays && !trips_.contains(process.pid())) return true;
  if (!travel(process, node_of_machine(roster_, home_of(process), process.job().id))) return false;
  Kernel::change_ties(process).cannot_go_home = true;
  return true;
}

void Locality::Answers::count_bytes() {
  std::size_t bytes = bytes_per_answer + vetted.size();
  for (const auto& [path, answer] : at_home) bytes += bytes_per_answer + path.size();
  charge.set(bytes);
}

Locality::Answers& Locality::answers_of(const Vproc& process) {
  Answers& answers = answers_[process.pid()];
  if (!answers.charge.has_account()) answers.charge = Charge(&process.memory());
  answers.is_recent = true;
  answers_timer_.set_within(answers_life);
  return answers;
}

void Locality::sweep_answers() {
  for (auto entry = answers_.begin(); entry != answers_.end();) {
    Answers& answers = entry->second;
    const bool is_awaited =
        inquiries_.contains(entry->first) || (!answers.vetted.empty() && !answers.objection);
    const bool stays =
        (std::exchange(answers.is_recent, false) || is_awaited) && kernel_.find(entry->first) != nullptr;
    entry = stays ? std::next(entry) : answers_.erase(entry);
  }
  if (!answers_.empty()) answers_timer_.set(answers_life);
}

std::optional<bool> Locality::is_at_home(Vproc& process, const std::string& path) {
  if (!is_away(process)) return false;
  Answers& answers = answers_of(process);
  if (const auto answer = answers.at_home.find(path); answer != answers.at_home.end()) return answer->second;
  if (answers.at_home.size() > 2 * most_inquiries) answers.at_home.clear();
  answers.at_home[path];
  answers.count_bytes();
  const auto answered = [this, pid = process.pid(), path](const OrErrno<local::Reply>& reply) {
    Vproc* asker = kernel_.find(pid);
    if (asker == nullptr) return;
    auto& known = answers_of(*asker).at_home;
    if (known.contains(path)) known[path] = reply && !reply->entries.empty();
    asker->wake();
  };
  ask_home(process, {path, "", /*of_any_user=*/true}, answered);
  return answers.at_home[path];
}

// A name that is missing is reported as such, since it could be planted before the kernel looks.
std::optional<int> Locality::objection_to(Vproc& process, const local::Vet& use, bool creates,
                                          bool may_be_missing) {
  if (!is_away(process)) return 0;
  if (const std::string name = normal_path(use.path); is_installed(name) && !places_.is_local(name)) return 0;
  Answers& answers = answers_of(process);
  const std::string question =
      fmt::format("{:d}{:d}{:d}{:d}{}", use.runs, use.follows_last, creates, may_be_missing, use.path);
  if (answers.vetted == question) {
    if (answers.objection) answers.vetted.clear();
    return answers.objection;
  }
  answers.vetted = question;
  answers.objection.reset();
  answers.question = ++last_question_;
  answers.count_bytes();
  const Pid pid = process.pid();
  const auto conclude = [this, pid, number = answers.question](int error) {
    Vproc* asker = kernel_.find(pid);
    const auto known = answers_.find(pid);
    if (known == answers_.end() || known->second.question != number) return;
    known->second.objection = error;
    known->second.is_recent = true;
    const auto trip = trips_.find(pid);
    const bool is_on_its_way = trip != trips_.end() && !trip->second.refusal;
    if (error == EINTR || asker == nullptr) known->second.vetted.clear();
    if (asker != nullptr && !is_on_its_way) asker->wake();
  };
  const auto found = [=, this, runs = use.runs,
                      is_local = places_.ties(normal_path(use.path))](const OrErrno<local::Reply>& reply) {
    if (!reply) return conclude(reply.error());
    const bool is_missing = !may_be_missing && !reply->paths.empty() &&
                            (!creates || !reply->lacks_only_last) && places_.is_inside(reply->paths.front());
    const bool is_free = !may_be_missing && creates && is_local && reply->is_free;
    const int otherwise = is_missing ? ENOENT : is_free ? name_is_free : 0;
    vet_each(pid, reply->entries, runs, [=](int error) { conclude(error != 0 ? error : otherwise); });
  };
  context_.files.tend(process.job(), use, lifetime_.guard(found));
  return std::nullopt;
}

// Gives EINTR while the process is on its way home.
void Locality::vet_each(Pid pid, std::vector<local::Entry> planted, bool runs,
                        const std::function<void(int error)>& done) {
  std::erase_if(planted, [this](const local::Entry& entry) { return !places_.is_local(entry.path); });
  Vproc* process = kernel_.find(pid);
  if (process == nullptr || planted.empty()) return done(process != nullptr ? 0 : EINTR);
  const Sought sought{runs ? Sought::Aim::run : Sought::Aim::use,
                      {Kind::file, planted.back().path},
                      planted.back().uid,
                      Kernel::change_ties(*process).cannot_go_home};
  planted.pop_back();
  vet(*process, sought, [=, this](std::optional<Error> error) {
    if (!error) return vet_each(pid, planted, runs, done);
    done(error == Error::interrupted ? EINTR : error == Error::not_permitted ? EACCES : EIO);
  });
}

// A stranger's thing will do if the same stranger has that name at home. One that home lacks may be opened,
// as a service of this machine's may have made it, but is never run.
void Locality::vet(Vproc& process, const Sought& sought, std::function<void(std::optional<Error>)> done) {
  const std::string& path = sought.thing.name;
  const Bond* bond = bond_to(process, path);
  if (!is_away(process) || (bond != nullptr && bond->use == Use::made)) return done({});
  if (path.size() > longest_name) return done(Error::not_permitted);
  const auto answered = [=, this, pid = process.pid(),
                         done = std::move(done)](const OrErrno<local::Reply>& reply) {
    Vproc* caller = kernel_.find(pid);
    if (caller == nullptr) return done(Error::interrupted);
    if (reply && (reply->entries.empty() ? sought.aim == Sought::Aim::use
                                         : reply->entries.front().uid == sought.owner))
      return done({});
    const std::string& home = home_of(*caller);
    std::optional<std::string> refusal = "it is tied, or between a vfork and an exec";
    if (!sought.cannot_move) refusal = travel(*caller, node_of_machine(roster_, home, caller->job().id));
    if (!refusal) return done(Error::interrupted);
    kernel_.add_notice(
        caller->job().id,
        {.text = fmt::format("a process was refused {} on machine {}, where it is another user's, and "
                             "could not go back to machine {}: {}",
                             path, roster_.machine(), home, *refusal),
         .forbids_success = true});
    done(reply ? Error::not_permitted : Error::unavailable);
  };
  ask_home(process, {path, "", /*of_any_user=*/true}, answered);
}

void Locality::explain_absence(const Vproc& process, std::string_view path) {
  if (is_away(process) && places_.ties(path))
    tell(process, describe_absence(path, roster_.machine(), home_of(process)));
}

void Locality::tell_of_absence(JobId job, const std::string& path, std::string_view home) {
  kernel_.add_notice(job, {.text = describe_absence(path, roster_.machine(), home), .forbids_success = true});
}

bool Locality::is_ready_for_fifo(Vproc& process, const std::string& path) {
  const Bond* bond = bond_to(process, path, Kind::fifo);
  if (path.size() > longest_name || places_.is_untied(path) || (bond != nullptr && bond->use != Use::given) ||
      bond_to(process, "", Kind::countless) != nullptr)
    return true;
  if (meeting_.insert(process.pid()).second)
    meet(process.pid(), process.job().id, {Kind::fifo, path}, !is_away(process));
  return false;
}

void Locality::meet(Pid pid, JobId job, const Thing& fifo, bool settles_here) {
  listeners_.meet(job, fifo, settles_here, [=, this](NodeId partner) {
    Vproc* process = kernel_.find(pid);
    if (process == nullptr) listeners_.give_up(job, fifo);
    if (process == nullptr || roster_.is_on_this_machine(partner)) return stay_with(pid, fifo, true);
    const NodeId to = partner != no_node ? partner : node_of_machine(roster_, home_of(*process), job);
    if (!roster_.is_up(to)) return meet(pid, job, fifo, true);
    Kernel::change_ties(*process).remove(fifo, process->memory());
    Kernel::change_ties(*process).unfollowed.clear();
    kernel_.migrate(process->job().uid, pid, to, lifetime_.guard([=, this](const MoveResult& moved) {
      const Vproc* stayer = moved ? nullptr : kernel_.find(pid);
      if (stayer != nullptr && partner == no_node) return meet(pid, job, fifo, true);
      if (stayer != nullptr) {
        tell(*stayer, fmt::format("a process waits in vain at {}, which its job uses on node {}, since it "
                                  "could not go there: {}",
                                  fifo.describe(), number_of(partner), moved.error().reason));
      }
      stay_with(pid, fifo, false);
    }));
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

std::optional<std::string> Locality::travel(const Vproc& process, NodeId to) {
  const Pid pid = process.pid();
  std::erase_if(trips_, [this](const auto& trip) {
    return trip.second.refusal && kernel_.find(trip.first) == nullptr;
  });
  if (const auto trip = trips_.find(pid); trip != trips_.end()) {
    return trip->second.refusal ? trips_.extract(trip).mapped().refusal : std::nullopt;
  }
  const Member* member = roster_.find(to);
  if (member == nullptr) return "no node is up there";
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

void Locality::seek(Vproc& process, const Sought& sought, std::function<void(bool is_moving)> done) {
  const JobId job = process.job().id;
  if (sought.thing.name.size() > longest_name) return done(false);
  if (sought.aim == Sought::Aim::listen) {
    if (sought.thing.kind != Kind::fifo) on(process, Made{sought.thing});  // A FIFO's maker has noted it.
    const auto& things = Kernel::change_ties(process).things();
    if (things == nullptr || !things->contains(sought.thing)) return done(false);
    return listeners_.announce(process, sought.thing, [done = std::move(done)] { done(false); });
  }
  if (sought.aim >= Sought::Aim::read_lock) return claim_lock(process, sought, done);
  if (sought.aim == Sought::Aim::share && !sought.cannot_move)
    return join_mappers(process, sought.thing.name, done);
  if (sought.aim == Sought::Aim::share || sought.aim == Sought::Aim::lock)
    return share(process, sought, done);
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

void Locality::inquire(Vproc& process, const Sought& sought, OnFound done) {
  if (sought.aim == Sought::Aim::clear) return clear_at_home(process, sought, done);
  if (sought.aim < Sought::Aim::use) return seek_at_home(process, sought, done);
  vet(process, sought, [done = std::move(done)](std::optional<Error> error) { done(error, {}); });
}

// A real program looks for many things that no machine has, so it goes home only for what is there. If it
// cannot, it may have raced with a sibling for a newer thing, or may be about to make a folder that it only
// tests.
void Locality::seek_at_home(Vproc& process, const Sought& sought, const OnFound& done) {
  using Aim = Sought::Aim;
  const std::string& path = sought.thing.name;
  if (sought.only_asks && !is_away(process)) return done(Error::refused, {});  // It need not ask again.
  if (path.size() > longest_name || !is_away(process) || is_familys(process, path)) return done({}, {});
  const bool wants_model = sought.aim == Aim::describe && sought.only_asks;
  ask_home(process, {path, "", /*of_any_user=*/wants_model},
           [=, this, pid = process.pid()](const OrErrno<local::Reply>& reply) {
             Vproc* caller = kernel_.find(pid);
             if (caller == nullptr || !reply || reply->entries.empty()) return done({}, {});
             // One that is about to make that name here only wants to know who may use home's.
             if (wants_model) return done({}, model_for(sought.owner, reply->entries.front()));
             // The argument that it has missed means home's file.
             if (bond_to(*caller, path) != nullptr)
               Kernel::change_ties(*caller).remove({Kind::file, path}, caller->memory());
             if (sought.aim == Aim::follow) Kernel::change_ties(*caller).unfollowed.clear();
             if (!sought.cannot_move && !is_ready_for(*caller, path)) return done(Error::interrupted, {});
             if (sought.aim == Aim::follow) {
               compare_with_home(*caller, path);
               return done({}, {});
             }
             const local::Entry& missed = reply->entries.front();
             const bool is_older = missed.born_ns < caller->job().began_ns;
             const bool is_file = S_ISREG(missed.mode), is_folder = S_ISDIR(missed.mode);
             if (is_file && sought.aim == Aim::overwrite) return done({}, {});
             if (is_file && (sought.aim == Aim::remove || (sought.aim == Aim::unlink && is_older)))
               return remove_at_home(*caller, missed, done);
             if (is_older && (is_file || is_folder) && sought.aim == Aim::describe) {
               if (is_file) looks_.note(*caller, {path, Looked::How::stood_in});
               return done({}, facts_of(missed));
             }
             if (is_older && !(is_folder && sought.aim == Aim::test))
               tell_of_absence(caller->job().id, path, home_of(*caller));
             done({}, {});
           });
}

// On one machine the older file would have gone with the process's own. It is removed only if nothing could
// have stopped the process there, as a folder that exists might have. Otherwise the job fails.
void Locality::clear_at_home(const Vproc& process, const Sought& sought, const OnFound& done) {
  const std::string& path = sought.thing.name;
  const Bond* bond = bond_to(process, path);
  if (!is_away(process) || bond == nullptr || !bond->replaces || is_in_whole_folder(process, path) ||
      looks_.has_heard_of(process.job().id, path))
    return done({}, {});
  const bool may_remove = !sought.only_asks && !bond->maker && !places_.is_inside(folder_of(path));
  ask_home(process, {path}, [=, this, pid = process.pid()](const OrErrno<local::Reply>& reply) {
    const Vproc* caller = kernel_.find(pid);
    if (caller == nullptr || !reply || reply->entries.empty()) return done({}, {});
    const local::Entry& older = reply->entries.front();
    const std::int64_t began = caller->job().began_ns;
    if (older.born_ns >= began || (S_ISREG(older.mode) && older.modified_ns >= began))
      return done({}, {});  // A sibling has that name there.
    // One that has been given this name meanwhile was never overwritten.
    const bool is_unchanged = older.born_ns + (older.age - older.unchanged_for).count() < began;
    if (may_remove && is_unchanged && S_ISREG(older.mode) && (older.mode & S_IWUSR) != 0)
      return remove_at_home(*caller, older, done);
    tell_of_absence(caller->job().id, path, home_of(*caller));
    done({}, {});
  });
}

// A file that is in use there is kept.
void Locality::remove_at_home(const Vproc& process, const local::Entry& file, const OnFound& done) {
  const NodeId node = node_of_machine(roster_, home_of(process), process.job().id);
  const auto looked = [=, this, job = process.job().id,
                       home = home_of(process)](const OrErrno<local::Reply>& reply) {
    if (reply && (reply->entries.empty() || reply->entries.front().born_ns != file.born_ns))
      return done({}, facts_of(file));
    tell_of_absence(job, file.path, home);
    done({}, {});
  };
  const auto taken = [=, this, job = process.job()](const OrErrno<local::Reply>&) {
    deliveries_.deliver(node, job, local::Match{file.path}, lifetime_.guard(looked));
  };
  deliveries_.deliver(node, process.job(), local::Take{{file}}, lifetime_.guard(taken));
}

void Locality::share(const Vproc& process, const Sought& sought,
                     const std::function<void(bool is_moving)>& done) {
  const JobId job = process.job().id;
  const std::string harm =
      sought.aim == Sought::Aim::lock
          ? " is locked on more than one machine, where its users do not keep each other out"
          : " is mapped as shared memory on more than one machine, where its users will not see each other's "
            "writes, and may damage it";
  const auto found = [=, this](NodeId other) {
    if (other != no_node) {
      // The first is told at once, and the second at the end.
      kernel_.add_notice(job,
                         {.text = sought.thing.name + harm + "; `vp run --place here` keeps them together",
                          .forbids_success = false});
      kernel_.add_notice(
          job, {.text = "the results may be wrong, since machines could not share " + sought.thing.name,
                .forbids_success = true});
    }
    done(other != no_node);
  };
  if (listeners_.share(process, sought.thing.name, found)) return;
  kernel_.add_notice(job, {.text = "the job locks more files at once than can be compared among its machines",
                           .forbids_success = true});
  done(false);
}

// Each machine writes whole pages back. One that cannot go may well be writing pages of its own, and goes on.
void Locality::join_mappers(const Vproc& process, const std::string& file,
                            const std::function<void(bool is_moving)>& done) {
  listeners_.gather(process, file, [=, this, pid = process.pid()](NodeId node) {
    const Vproc* caller = kernel_.find(pid);
    if (caller == nullptr || node == roster_.here()) return done(false);
    const std::optional<std::string> refusal = travel(*caller, node);
    if (refusal) {
      tell(*caller, fmt::format("{} is mapped for writing on more than one machine, where writes to one page "
                                "overwrite each other; `vp run --place here` keeps a job on one",
                                file));
    }
    done(!refusal);
  });
}

void Locality::claim_lock(const Vproc& process, const Sought& sought,
                          const std::function<void(bool must_wait)>& done) {
  const Locks::Mode mode = sought.aim == Sought::Aim::database     ? Locks::Mode::database
                           : sought.aim == Sought::Aim::write_lock ? Locks::Mode::write
                                                                   : Locks::Mode::read;
  looks_.note(process, {sought.thing.name, Looked::How::locked});
  const auto claimed = [=, this, pid = process.pid()](NodeId holder) {
    const Vproc* caller = kernel_.find(pid);
    if (caller != nullptr && mode == Locks::Mode::database && roster_.is_up(holder)) travel(*caller, holder);
    done(holder != no_node);
  };
  locks_.claim(process, sought, mode, claimed);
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

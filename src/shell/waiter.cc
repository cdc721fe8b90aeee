#include "shell/waiter.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include <climits>

#include "base/launch_variables.h"
#include "frames/redos.h"
#include "frames/survivors.h"
#include "frames/waits.h"
#include "likeness/likeness.h"
#include "room/evictions.h"
#include "shell/builtins/builtin.h"
#include "shell/command_digest.h"
#include "shell/each.h"
#include "shell/need_command.h"
#include "shell/retrier.h"
#include "shell/run/control.h"
#include "shell/run/jobs.h"
#include "shell/run/local_things.h"
#include "shell/run/programs.h"
#include "shell/run/start.h"

namespace vproc::shell {
namespace {

constexpr std::string_view usage =
    "usage: need [-c CORES] [-m SIZE] [-r NAME=COUNT] [-t TAG] [-i FILE] [-o FILE] [--local-tmp]\n"
    "            [--name TEXT] [--log FILE] [--each FRAMES [--chunk N]] [--hold] [--keep[=SECONDS]]\n"
    "            [--retry N [--on fail,memory,timeout]] [--timeout S] [--evict SIGNAL:SECONDS|park] COMMAND "
    "[ARG...]";
const Name make_flags_name("MAKEFLAGS");
constexpr std::size_t copies_at_start = 3;  // Of its files' names: its own, the way back's and the pledge's.
constexpr std::size_t short_names =
    4096;  // A need is not to blame for a full account unless its files' are longer.

std::size_t footprint_of(const room::NeedFiles& files) {
  std::size_t bytes = 0;
  for (const auto* names : {&files.inputs, &files.outputs}) {
    for (const std::string& name : *names) bytes += sizeof(std::string) + name.size();
  }
  return bytes;
}

void set_code(State& state, Services& services, std::string_view text) {
  state.at = {services.library.compile({"need", 1, text}, {}).code};
}

State state_for_need(Process& process) {
  State state = subshell_state(process, Needs{.arguments = false});
  state.options.set(Option::xtrace, false);
  state.forked_in_function = state.forked_in_loop = false;
  if (const Name fed(fed_input_variable); !process.value_of(fed).empty())
    state.variables.put({fed.text, {}, fed.hash});
  return state;
}

bool was_executed_as_need(const State& state) { return last_component(state.settings->name) == "need"; }

void put_exported(State& state, std::string_view name, Text value) {
  const Name variable(name);
  state.variables.put({variable.text, std::move(value), variable.hash, true, true});
}

// A `need` that a real program started has settings and functions of its own, where those of one script share
// their parent's. Of these, a command that is not the shell's own uses only what a program inherits.
void share_with_other_waiters(State& state, Services& services) {
  state.functions = services.no_functions;
  if (state.settings->briefing.for_interpreter) return;  // That is its job's alone.
  const auto inherited = [](const Settings& of) {
    return std::tuple(of.name.view(), encode(of.folder), of.umask, of.niceness,
                      std::string_view(of.scheduling), of.ignored_on_entry, encode(of.limits));
  };
  const auto wanted = inherited(*state.settings);
  auto& recent = services.waiters_settings;
  auto same = std::ranges::find_if(recent, [&](const std::weak_ptr<Settings>& entry) {
    const std::shared_ptr<Settings> settings = entry.lock();
    return settings != nullptr && inherited(*settings) == wanted;
  });
  if (same == recent.end()) {
    Settings& own = unshare(state.settings);
    own.command = own.name;
    own.shell_pid = 0;
    *--same = state.settings;
  }
  state.settings = same->lock();
  std::rotate(recent.begin(), same, same + 1);
}

void put_first(State& state, std::string_view argument) {
  std::vector<Text> arguments{Text(argument)};
  arguments.insert(arguments.end(), state.arguments.list().begin(), state.arguments.list().end());
  state.arguments = make_arguments(arguments);
}

bool is_on_path(Process& process, std::string_view name) {
  const OrErrno<std::string> found = search(process, name, process.value_of(names::path), X_OK);
  return found || found.error() != ENOENT;
}

// Of a `need` that cannot be understood, any word may be the command. What follows a function's name may be
// secret: see Waiter::command_words.
std::span<const Text> public_part_of(std::span<const Text> operands, const State& state) {
  const auto function = std::ranges::find_if(
      operands, [&](const Text& word) { return state.functions->find(word) != nullptr; });
  return {operands.begin(), function == operands.end() ? function : std::next(function)};
}

// A program's licences and tags, by `vp run --need`, are not lost to a `need` that names it.
void add_programs_own_need(const Vproc& self, std::span<const Text> command, room::Need& need) {
  const std::vector<Text> operands = under_job_need(self, command.front(), command);
  if (operands.empty()) return;
  const auto usual = room::parse_need(std::vector<std::string_view>(operands.begin(), operands.end()));
  if (!usual) return;
  for (const auto& [name, count] : usual->need.counts) need.counts.try_emplace(name, count);
  need.tags.insert(usual->need.tags.begin(), usual->need.tags.end());
}

std::string as_listed(const State& state, const std::string& path) {
  const std::string& folder = state.settings->folder.path;
  const bool is_whole = path.empty() || path.starts_with('/');
  return (is_whole ? path : fmt::format("{}/{}", folder == "/" ? "" : folder, path)).substr(0, PATH_MAX);
}

void note_redos(const Vproc& caller, const State& state, Wish& wish) {
  const room::NeedLabels& labels = wish.labels.or_blank();
  const FrameSpan chunk = labels.frames.value_or(FrameSpan{});
  const std::string output = wish.files.outputs.empty() ? "" : as_listed(state, wish.files.outputs.front());
  const Tenancy* outer = Kernel::tenancy_of(caller);
  std::string redos =
      frames::redos_of({labels.name, static_cast<std::uint64_t>(std::int64_t{chunk.last} - chunk.first + 1),
                        output, outer != nullptr ? std::string_view(outer->redone.or_blank()) : ""},
                       caller.job().redos);
  if (!redos.empty()) wish.redone = std::move(redos);
}

// Whatever else a function or a builtin depends on is compared when it comes to use it.
Dependence dependence_of(const State& state, std::string_view command, bool is_own) {
  if (is_own) return state.functions->find(command) != nullptr ? Dependence::folder : Dependence::none;
  return is_managed_program(command) ? Dependence::none : Dependence::folder_and_program;
}

}  // namespace

std::unique_ptr<Pproc> make_speaker(Services& services, State state, std::string_view message, int status) {
  state.functions = std::make_shared<Functions>();
  state.arguments =
      make_arguments(std::array{Text(message), Text::of(status), Text::of(status == 0 ? 1 : 2)});
  set_code(state, services, R"({ printf '%s\n' "$1" >&"$3"; exit "$2"; })");
  return std::make_unique<Shell>(services, std::move(state));
}

std::unique_ptr<Pproc> start_need(Process& process, std::span<const Text> operands, bool only_programs) {
  if (operands.size() == 1 && operands.front() == "--help")
    return make_speaker(process.services, state_for_need(process), usage, 0);

  process.effort.add(operands.size());
  const std::vector<std::string_view> words(operands.begin(), operands.end());
  room::Parsed<room::NeedOptions> options = room::parse_need(words);
  const auto misused = [&](std::string message) {
    State state = state_for_need(process);
    state.arguments = make_arguments(public_part_of(operands, state));
    Wish wish{.queued = process.services.room.wall_time(), .misuse = std::move(message)};
    if (options) wish.labels = std::move(options->labels);
    return make_waiter(process.services, {std::move(state), std::move(wish)});
  };
  if (!options || options->length == operands.size())
    return misused(fmt::format("need: {}\n{}", options ? "no command is given" : options.error(), usage));
  if (!options->each && !options->files.outputs.empty() && is_given_input(process.state)) {
    return misused(
        "need: under -o stdin is /dev/null: name the file with -i, and redirect inside the need, as in "
        "sh -c 'render <scene'");
  }
  const std::span<const Text> command = operands.subspan(options->length);
  if (options->terms.keeping && !options->each && is_given_input(process.state))
    return misused("need: a kept frame has no stdin: redirect inside the need, as in sh -c 'render <scene'");
  if (options->terms.keeping && !only_programs && process.state.functions->find(command.front()) != nullptr)
    return misused("need: only a program can be kept: put the function in a script");
  only_programs |= static_cast<bool>(options->terms.keeping);
  const bool is_own = !only_programs &&
                      (find_builtin(command.front()) != nullptr ||
                       process.state.functions->find(command.front()) != nullptr) &&
                      !(was_executed_as_need(process.state) && is_on_path(process, command.front()));
  if (was_executed_as_need(process.state) && is_own)
    process.self.set_disposition(SIGCHLD, Disposition::default_action);
  if (!options->each) return make_need(process, std::move(*options), command, is_own);

  process.effort.add(options->each->frames.size());
  room::Parsed<frames::Shot> shot = frames::Shot::plan(*options, std::span(words).subspan(options->length));
  if (!shot) return misused("need: " + shot.error());
  State state = state_for_need(process);
  state.arguments = make_arguments(command);
  state.descriptors.set_like_siblings(STDIN_FILENO, process.services.streams.null(O_RDONLY));
  return std::make_unique<Each>(process.services,
                                EachState{std::move(state), {.shot = std::move(*shot), .is_own = is_own}});
}

std::unique_ptr<Pproc> make_need(Process& process, room::NeedOptions options, std::span<const Text> command,
                                 bool is_own, const Batch::Requeued& earlier) {
  State state = state_for_need(process);
  state.arguments = make_arguments(command);
  if (const std::optional<FrameSpan> chunk = options.labels.or_blank().frames) {
    put_exported(state, "VP_FIRST", Text::of(chunk->first));
    put_exported(state, "VP_LAST", Text::of(chunk->last));
  }
  if (!is_own) add_programs_own_need(process.self, command, options.need);
  if (was_executed_as_need(state) && !is_own) share_with_other_waiters(state, process.services);
  const std::string_view run = is_own ? R"("$@")" : R"(exec -- "$@")";
  const bool has_log = !options.labels.or_blank().log.empty();  // It becomes $1 once the need has room.
  set_code(state, process.services,
           fmt::format("{}{}{}", has_log ? R"(exec >>"$1" 2>&1 && shift && )" : "",
                       options.has_local_tmp ? "command vptmp && " : "", run));
  Wish wish{.need = std::move(options.need),
            .terms = options.terms,
            .files = std::move(options.files),
            .labels = std::move(options.labels),
            .queued = process.services.room.wall_time(),
            .dependence = dependence_of(state, command.front(), is_own)};
  wish.awaits_survivor = !process.self.job().overlapped.empty();
  if (options.retries) wish.attempts.emplace(*options.retries, wish.terms.retry_on, wish.terms.holds);
  const Tenancy* outer = Kernel::tenancy_of(process.self);
  wish.is_to_clear = outer != nullptr && outer->is_afresh;
  if (!process.self.job().redos.empty()) note_redos(process.self, state, wish);
  if (!wish.files.outputs.empty()) {
    withhold_input(process, state);
    const CommandDigest digest = digest_of_command(process, state, is_own);
    wish.deed = frames::Deed{.digest = frames::as_redone(digest.present, wish.redone.or_blank()),
                             .earlier_digest = frames::as_redone(digest.earlier, wish.redone.or_blank()),
                             .log = wish.labels.or_blank().log};
  }
  if (earlier.runs != 0) {
    wish.origin = earlier.origin;
    wish.number = earlier.runs + 1;
    wish.has_asked = wish.is_to_clear = wish.is_afresh = true;
    wish.seniority = room::seniority_of(process.self);  // It goes before those that have yet to run.
  }
  return make_waiter(process.services, {std::move(state), std::move(wish)});
}

std::unique_ptr<Pproc> make_waiter(Services& services, NeedState state) {
  if (state.wish.attempts) return std::make_unique<Retrier>(services, std::move(state));
  return std::make_unique<Waiter>(services, std::move(state));
}

Waiter::Waiter(Services& services, NeedState state)
    : Shell(services, std::move(state.shell)), wish_(std::move(state.wish)) {}

// Every user can read these. A function's arguments are on no command line, so a script may trust them with a
// secret. Numbers are kept, since they tell one frame from another.
std::string Waiter::command_words() const {
  const std::span<const Text> words = state_.arguments.list();
  if (words.empty() || state_.functions->find(words.front()) == nullptr)
    return join(words, max_listed_command);
  const auto is_hidden = [](const Text& word) {
    return word.view().find_first_not_of("0123456789") != word.view().npos;
  };
  std::vector<Text> shown{words.front()};
  std::ranges::replace_copy_if(words.subspan(1, std::min(words.size() - 1, max_listed_command)),
                               std::back_inserter(shown), is_hidden, Text("..."));
  return join(shown, max_listed_command);
}

std::optional<std::string> Waiter::waits_for() const {
  if (cache_timer_ != nullptr && cache_timer_->is_set()) return std::string(frames::waiting_for_caches);
  if (wish_.awaits_survivor) return std::string(frames::waiting_for_survivor);
  if (awaits_late_writes_) return std::string(frames::waiting_for_late_writes);
  const room::Place::Range range = place_.range();
  const std::string_view where = range == room::Place::Range::farm      ? ""
                                 : range == room::Place::Range::machine ? " on its own machine"
                                                                        : " on its own node";
  return fmt::format("waiting for {}{}", wish_.need.describe(), where);
}

// One inside another is no attempt of its own, and one that was put back is in the history already.
std::optional<NeedFacts> Waiter::queued_need() const {
  const bool is_inner = room::room_of(*self_) && !Kernel::tenancy_of(*self_)->is_on_its_way;
  if (is_inner || wish_.record) return std::nullopt;
  // Anybody's listing of processes is copied on several nodes, at no cost to this need's user.
  constexpr std::size_t longest_listed_path = 512;
  NeedFacts listed = facts();
  for (std::string* path : {&listed.log, &listed.output}) {
    if (path->size() > longest_listed_path) std::string().swap(*path);
  }
  return listed;
}

NeedFacts Waiter::facts() const {
  const auto& [name, log, chunk] = wish_.labels.or_blank();
  NeedFacts facts{
      name, as_listed(state_, log), wish_.number, wish_.queued, wish_.need.cores, wish_.need.memory, chunk};
  if (!wish_.files.outputs.empty()) facts.output = as_listed(state_, wish_.files.outputs.front());
  facts.origin = wish_.origin != Pid() ? wish_.origin : self_->pid();
  facts.digest = digest();
  return facts;
}

// The history is told of these as the need is made, with its paths made absolute.
std::size_t Waiter::labels_footprint() const {
  const auto& [name, log, chunk] = wish_.labels.or_blank();
  const std::size_t paths = (log.empty() ? 0 : 1) + (wish_.files.outputs.empty() ? 0 : 1);
  return name.size() + log.size() + paths * state_.settings->folder.path.size();
}

// Every user can read it, so it tells no more of a function's arguments than `command_words` does.
std::uint32_t Waiter::digest() const {
  if (self_->job().receipts.empty() || !wish_.labels.or_blank().name.empty()) return 0;
  const std::span<const Text> words = state_.arguments.list();
  const bool is_function = !words.empty() && state_.functions->find(words.front()) != nullptr;
  const std::string whole =
      (is_function ? command_words() : join(words)) + '\0' + state_.settings->folder.path;
  return static_cast<std::uint32_t>(XXH3_64bits(whole.data(), whole.size()));
}

// Now, and not when it is killed in the queue: Ctrl-C then costs nothing, and its node may die with it.
void Waiter::enrol() {
  if (wish_.origin != Pid()) return;
  wish_.origin = self_->pid();
  tell_history(Attempt::Kind::enrolled);
}

void Waiter::tell_history(Attempt::Kind kind) {
  const auto& listener = services_.room.hooks().enrolled;
  if (!listener || room::room_of(*self_)) return;  // One inside another is part of that.
  Attempt entry = record();
  entry.kind = kind;
  if (kind == Attempt::Kind::reused) {
    entry.status = Status::exited(0);
    entry.as_of = services_.room.wall_time();
  }
  listener(*self_, entry);
}

Attempt Waiter::record() const {
  if (wish_.record) return *wish_.record;
  const Pid pid = self_->pid();
  return {.pid = pid.number, .need = facts(), .command = command_words(), .birth = pid.birth};
}

std::optional<Attempt> Waiter::next_attempt() const {
  return wish_.record ? std::nullopt : std::optional(record());
}

void Waiter::give_up(Status status) {
  place_.leave();
  if (std::optional<Attempt> begun = wish_.record.take())
    services_.room.give_up(*self_, std::move(*begun), status);
}

bool Waiter::settle_in() {
  if (!std::exchange(is_weighed_, true)) weigh();
  const bool is_new = !files_charge_.has_account();
  if (is_new)
    files_charge_ =
        Charge(&self_->memory(), copies_at_start * (footprint_of(wish_.files) + labels_footprint()));
  const bool is_refused =
      is_too_large() || (is_new && files_charge_.bytes() > short_names && files_charge_.is_account_full());
  if (is_refused) {  // Its paths would be on their way to the coordinators when nobody pays for them.
    wish_.files = {};
    if (wish_.labels) wish_.labels->log.clear();
  }
  enrol();
  if (is_refused) {
    fail(describe(Error::out_of_memory), 1);
    return false;
  }
  if (!wish_.is_attempt && wish_.number == 1) wish_.seniority = room::seniority_of(*self_);
  follow_parent();
  return true;
}

// It may stay stopped for hours, and must not die with another node than its parent's meanwhile.
void Waiter::on_woken_while_stopped() {
  Shell::on_woken_while_stopped();
  if (wish_.skipped_as) return skip();
  follow_parent();
}

// False while that is being found out, or if the room has been given back.
bool Waiter::may_begin_here() {
  const Tenancy* tenancy = Kernel::tenancy_of(*self_);
  likeness::Likeness* likeness = services_.options.likeness;
  if (tenancy == nullptr || !tenancy->is_on_its_way || likeness == nullptr ||
      wish_.dependence == Dependence::none || services_.room.holds().find(tenancy->hold) == nullptr)
    return true;
  const Text* path = state_.variables.value(names::path);
  const std::string_view program =
      wish_.dependence == Dependence::folder ? "" : state_.arguments.list().front().view();
  const std::optional<likeness::Verdict> verdict = likeness->comparer().poll(
      *self_,
      likeness::Question::about(state_.settings->folder, program, path != nullptr ? path->view() : ""));
  if (!verdict) return false;
  // No other machine would serve a user that this daemon does not, so the command is left to say that.
  if (verdict->kind == likeness::Verdict::Kind::alike || verdict->error == wrong_user) return true;
  if (verdict->kind == likeness::Verdict::Kind::differs)
    wish_.passed_over.push_back({services_.options.roster->machine(), verdict->why});
  services_.room.give_back(*self_);
  are_inputs_same_.reset();
  if (wish_.deed) wish_.deed->leave_room();
  checks_ = {};
  note_.reset();
  services_.room.wake_soon(*self_);
  wish_.followed = no_node;
  follow_parent();
  return false;
}

frames::DeedChecks::Subject Waiter::as_subject() {
  const Job& job = self_->job();
  const Text* make_flags = state_.variables.value(make_flags_name);
  return {services_.streams,
          services_.room,
          *self_,
          state_.descriptors,
          state_.settings->folder,
          wish_.files,
          make_flags != nullptr ? make_flags->view() : "",
          {job.id, job.attempt, wish_.origin.number, wish_.number,
           Kernel::is_undertaken(*self_) && !wish_.record},
          !job.receipts.empty() || wish_.is_attempt || wish_.terms.is_replaceable,
          wish_.terms.keeping.or_blank().left.has_value(),
          make_flags != nullptr};
}

std::vector<frames::Inherited> Waiter::inherited() {
  return frames::roles_of(services_.streams, state_.descriptors, as_subject().make_flags);
}

bool Waiter::is_held_up_by_survivor() {
  if (wish_.awaits_survivor)
    wish_.awaits_survivor =
        services_.options.survivors->hold_up(*self_, state_.settings->folder, wish_.files);
  return wish_.awaits_survivor;
}

bool Waiter::is_held_up_by_late_writes() {
  const auto& may_be_written_late = services_.options.may_be_written_late;
  awaits_late_writes_ = may_be_written_late && may_be_written_late(state_.settings->folder, wish_.files);
  if (awaits_late_writes_) services_.room.wake_soon(*self_);
  return awaits_late_writes_;
}

bool Waiter::is_to_do() {
  if (!has_noted_redo() || is_held_up_by_survivor() || is_held_up_by_late_writes()) return false;
  if (!wish_.deed || wish_.deed->is_to_do) return true;
  const std::optional<bool> is_done = checks_.is_done(as_subject(), *wish_.deed);
  if (!is_done) return false;
  if (*is_done) {
    tell_history(Attempt::Kind::reused);
    self_->exit(Status::exited(0));
  }
  wish_.deed->is_to_do = !*is_done;
  return wish_.deed->is_to_do;
}

bool Waiter::has_room_here() const {
  const Tenancy* tenancy = Kernel::tenancy_of(*self_);
  return tenancy != nullptr && services_.room.holds().find(tenancy->hold) != nullptr;
}

// No stamp ever comes back. So if these are the same, every earlier attempt had these inputs, and whichever
// of them wrote the checkpoint, it is of this scene.
bool Waiter::has_compared_inputs() {
  if (!wish_.may_resume || are_inputs_same_ || !has_room_here()) return true;
  if (!wish_.first_inputs) {
    are_inputs_same_ = true;
    return true;
  }
  const auto stamps = checks_.look_at_inputs(as_subject(), local::Stamp::Purpose::inputs);
  if (stamps) are_inputs_same_ = stamps->has_value() && **stamps == *wish_.first_inputs;
  return stamps.has_value();
}

void Waiter::export_variable(std::string_view name, std::string_view value) {
  put_exported(state_, name, Text(value));
}

// An inner need has its part of the room around it. A stray has none, and is told what it has asked for.
void Waiter::tell_booking(bool is_outermost) {
  room::Amount amount{wish_.need.cores, wish_.need.memory};
  const room::Amount held = services_.room.holds().find(Kernel::tenancy_of(*self_)->hold)->amount;
  if (held.cores != 0)
    amount = is_outermost ? held : wish_.need.on({static_cast<std::uint32_t>(held.cores), held.memory});
  export_variable("VP_CORES", std::to_string(amount.cores));
  export_variable("VP_MEMORY", std::to_string(amount.memory));
}

// The one place that lets a command go on from a checkpoint.
void Waiter::offer_checkpoint() {
  if (wish_.deed) {
    export_variable("VP_CHECKPOINT", frames::DeedChecks::checkpoint_of(as_subject(), *wish_.deed).path);
    export_variable("VP_RESUME", wish_.deed->has_checkpoint == true ? "1" : "0");
  } else if (wish_.is_attempt) {
    export_variable("VP_RESUME", are_inputs_same_ == true ? "1" : "0");
  }
}

// From now on, real programs too read these only through the daemon.
void Waiter::watch_inputs() {
  frames::Rewind::keep_count(services_.streams, state_.descriptors);
  std::vector<std::uint64_t> inputs;
  for (const auto& [fd, stream, role] : inherited()) {
    const bool is_stdin_file = fd == STDIN_FILENO && S_ISREG(services_.streams.type_of(stream));
    if (is_stdin_file ? wish_.has_own_input : role != frames::Role::input) continue;
    if (stream->kind() != Description::Kind::client) stream->keep_count_everywhere();
    if (const std::uint64_t number = Streams::input_number(stream)) inputs.push_back(number);
  }
  room::Evictions::watch_inputs(*self_, std::move(inputs));
}

void Waiter::refuse() {
  enrol();
  if (!room::room_of(*self_)) wish_.record = record();  // So that it counts as failed.
  give_up(Status::exited(need_usage_error));
  self_->exec(make_speaker(services_, std::move(state_), *wish_.misuse, need_usage_error));
}

void Waiter::run() {
  if (wish_.misuse) return refuse();
  if (wish_.skipped_as) return skip();
  if (!may_begin_here() || !settle_in() || !is_to_do() || !is_wanted() || !has_seen_to_earlier_frame() ||
      !may_ask_to_be_kept() || !has_compared_inputs())
    return;
  if (has_room_here() && (!has_cleared_checkpoint() || !has_folders())) return;
  if (wish_.deed && has_room_here() && !checks_.prepare(as_subject(), *wish_.deed)) return;
  if (!has_stamped_kept_inputs() || !has_written_note() || !has_log_away()) return;
  std::set<std::string> avoided;
  for (const UnlikeMachine& machine : wish_.passed_over) avoided.insert(machine.name);
  const bool is_outermost = has_room_here() && Kernel::tenancy_of(*self_)->is_on_its_way;
  if (is_outermost && may_have_mark() && !knows_mark()) return;
  const bool is_first = !std::exchange(wish_.has_asked, true);
  const StandardPipes pipes{Streams::pipe_number(state_.descriptors.get(0)),
                            Streams::pipe_number(state_.descriptors.get(1))};
  const room::Room::Answer answer = services_.room.ask(
      place_, *self_,
      {wish_.need, std::clamp(state_.settings->niceness, -20, 19), wish_.seniority, wish_.is_attempt,
       is_first, [this] { return record(); }, pipes, std::move(avoided), wish_.failed_on, wish_.terms});
  if (answer.state == room::Room::Answer::State::waiting)
    return void(has_cleared_checkpoint());                    // Only now, so that it does not lose its turn.
  const bool was_put_back = wish_.record.take().has_value();  // The room answers for that attempt now.
  if (answer.state == room::Room::Answer::State::failed && !wish_.passed_over.empty())
    return fail(wish_.passed_over.back().why + ", and no other can meet the need", 1);
  if (answer.state == room::Room::Answer::State::failed) {
    // Its caller may be a wrapper that passes on neither its status nor its complaint.
    const auto obstacle = Streams::obstacle_in(state_.descriptors);
    if (obstacle && place_.range() == room::Place::Range::node)
      self_->add_notice({fmt::format("a need was not run: {}, and {}", *obstacle, answer.reason)});
    return fail(answer.reason, 1);
  }
  if (is_outermost) open_way_back();
  leave_orders_with_room();
  tell_booking(is_outermost);
  for (const auto& [name, value] : room::variables_for(answer.devices)) export_variable(name, value);
  offer_checkpoint();
  if (wish_.is_attempt) watch_inputs();
  if (wish_.deed) frames::DeedChecks::pledge(as_subject(), *wish_.deed, was_put_back);
  if (const std::string& log = wish_.labels.or_blank().log; !log.empty()) put_first(state_, log);
  self_->exec(std::make_unique<Shell>(services_, std::move(state_)));
}

State Waiter::copy_of_state() {
  Process process(state_, *self_, services_);
  State copy = subshell_state(process, Needs{});
  copy.at = state_.at;
  return copy;
}

// A real program's host takes over all signals before it knows that the program can be started.
void Waiter::open_way_back() {
  const auto kept = std::make_shared<NeedState>(copy_of_state(), wish_);
  kept->wish.record = Kernel::attempt_of(*self_);
  kept->wish.record->is_away = true;
  kept->wish.followed = no_node;
  if (kept->wish.deed) kept->wish.deed->leave_room();
  std::array<Disposition, max_signal + 1> dispositions{};
  for (int signal = 1; signal <= max_signal; ++signal) dispositions.at(signal) = self_->disposition(signal);
  const auto charge = std::make_shared<Charge>(&self_->memory(), footprint_of(wish_.files));
  const auto way = [kept, charge, dispositions, blocked = self_->blocked(), &services = services_](
                       Vproc& self, std::string defect) {
    if (!defect.empty())
      kept->wish.passed_over.push_back({services.room.machine_of(self.node()), std::move(defect)});
    self.exec(make_waiter(services, std::move(*kept)));
    for (int signal = 1; signal <= max_signal; ++signal)
      self.set_disposition(signal, dispositions.at(signal));
    self.set_blocked(blocked);
  };
  services_.room.open_way_back(*self_, way);
}

void Waiter::fail(std::string_view reason, int status) {
  give_up(Status::exited(status));
  self_->add_usage({.was_unmet = true});
  const bool is_of_batch = wish_.labels.or_blank().frames.has_value();
  const auto complaint = std::pair(self_->ppid(), std::string(reason));
  if (is_of_batch && std::exchange(services_.last_complaint, complaint) == complaint)
    return self_->exit(Status::exited(status));  // Its `need --each` names it with the others.
  const std::string message = fmt::format("need: {}: {}", join(state_.arguments.list().first(1), 80), reason);
  self_->exec(make_speaker(services_, std::move(state_), message, status));
}

void Waiter::on_found_tied() {
  // It was on its way to its room, which is now taken back.
  if (Kernel::tenancy_of(*self_) != nullptr) return place_.narrow(room::Place::Range::machine);
  // A drain now waits for it, and a draining node grants room only to a process that is known to be stuck.
  if (!place_.is_in_line() || place_.range() != room::Place::Range::farm) return;
  if (!services_.room.is_draining() || !services_.room.suits_this_node(wish_.need)) return;
  place_.narrow(room::Place::Range::machine);
  self_->wake();
}

bool Waiter::finish() {
  give_up(Kernel::death_of(*self_));
  return Shell::finish();
}

Pproc::Freeze Waiter::freeze(NodeId to) {
  place_.leave();
  Freeze verdict = Shell::freeze(to);
  if (verdict.state == Freeze::State::refused) place_.narrow(room::Place::Range::node);
  return verdict;
}

// A drain may part it from a parent that stays, which it must then follow anew.
void Waiter::save(Writer& image, NodeId /*to*/) {
  if (!services_.room.is_draining()) return save_image(image, state_, wish_, services_);
  Wish wish = wish_;
  wish.followed = no_node;
  save_image(image, state_, wish, services_);
}

}  // namespace vproc::shell

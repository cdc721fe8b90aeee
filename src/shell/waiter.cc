#include "shell/waiter.h"

#include <unistd.h>

#include <climits>

#include "likeness/likeness.h"
#include "room/evictions.h"
#include "shell/builtins/builtin.h"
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
    "            [--name TEXT] [--log FILE]\n"
    "            [--retry N [--on fail,memory,timeout]] [--timeout S] [--evict SIGNAL:SECONDS|park] COMMAND "
    "[ARG...]";
constexpr int usage_error = 2;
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

// A shell that only says something and exits.
std::unique_ptr<Pproc> speaker(Services& services, State state, std::string_view message, int status) {
  state.functions = std::make_shared<Functions>();
  state.arguments =
      make_arguments(std::array{Text(message), Text::of(status), Text::of(status == 0 ? 1 : 2)});
  set_code(state, services, R"({ printf '%s\n' "$1" >&"$3"; exit "$2"; })");
  return std::make_unique<Shell>(services, std::move(state));
}

// A `need` that a real program started has settings and functions of its own, where those of one script share
// their parent's. Of these, a command that is not the shell's own uses only what a program inherits.
void share_with_other_waiters(State& state, Services& services) {
  state.functions = services.no_functions;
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

// Whatever else a function or a builtin depends on is compared when it comes to use it.
Dependence dependence_of(const State& state, std::string_view command, bool is_own) {
  if (is_own) return state.functions->find(command) != nullptr ? Dependence::folder : Dependence::none;
  return is_managed_program(command) ? Dependence::none : Dependence::folder_and_program;
}

}  // namespace

std::unique_ptr<Pproc> start_need(Process& process, std::span<const Text> operands, bool only_programs) {
  State state = subshell_state(process, Needs{.arguments = false});
  state.options.set(Option::xtrace, false);
  state.forked_in_function = state.forked_in_loop = false;
  if (operands.size() == 1 && operands.front() == "--help")
    return speaker(process.services, std::move(state), usage, 0);

  process.effort.add(operands.size());
  room::Parsed<room::NeedOptions> options =
      room::parse_need(std::vector<std::string_view>(operands.begin(), operands.end()));
  const auto misused = [&](std::string message) {
    state.arguments = make_arguments(operands);
    Wish wish{.queued = process.services.room.wall_time(), .misuse = std::move(message)};
    if (options) wish.labels = std::move(options->labels);
    return make_waiter(process.services, {std::move(state), std::move(wish)});
  };
  if (!options || options->length == operands.size())
    return misused(fmt::format("need: {}\n{}", options ? "no command is given" : options.error(), usage));
  if (!options->files.outputs.empty() && is_given_input(process.state)) {
    return misused(
        "need: under -o stdin is /dev/null: name the file with -i, and redirect inside the need, as in "
        "sh -c 'render <scene'");
  }
  const std::span<const Text> command = operands.subspan(options->length);
  const bool is_program = last_component(state.settings->name) == "need";  // A real program has executed it.
  const bool is_own =
      !only_programs &&
      (find_builtin(command.front()) != nullptr || state.functions->find(command.front()) != nullptr) &&
      !(is_program && is_on_path(process, command.front()));
  state.arguments = make_arguments(command);
  if (is_program && !is_own) share_with_other_waiters(state, process.services);
  if (is_program && is_own) process.self.set_disposition(SIGCHLD, Disposition::default_action);
  const std::string_view run = is_own ? R"("$@")" : R"(exec -- "$@")";
  const bool has_log = !options->labels.or_blank().log.empty();  // It becomes $1 once the need has room.
  set_code(state, process.services,
           fmt::format("{}{}{}", has_log ? R"(exec >>"$1" 2>&1 && shift && )" : "",
                       options->has_local_tmp ? "command vptmp && " : "", run));
  Wish wish{.need = std::move(options->need),
            .terms = options->terms,
            .files = std::move(options->files),
            .labels = std::move(options->labels),
            .queued = process.services.room.wall_time(),
            .dependence = dependence_of(state, command.front(), is_own),
            .retries = options->retries};
  if (!wish.files.outputs.empty()) wish.deed = describe_deed(process, state, is_own);
  if (wish.deed) wish.deed->has_log = has_log;
  return make_waiter(process.services, {std::move(state), std::move(wish)});
}

std::unique_ptr<Pproc> make_waiter(Services& services, NeedState state) {
  if (state.wish.retries) return std::make_unique<Retrier>(services, std::move(state));
  return std::make_unique<Waiter>(services, std::move(state));
}

Waiter::Waiter(Services& services, NeedState state)
    : Shell(services, std::move(state.shell)), wish_(std::move(state.wish)) {}

std::string Waiter::command_words() const { return join(state_.arguments.list(), max_listed_command); }

std::optional<std::string> Waiter::waits_for() const {
  const room::Place::Range range = place_.range();
  const std::string_view where = range == room::Place::Range::farm      ? ""
                                 : range == room::Place::Range::machine ? " on its own machine"
                                                                        : " on its own node";
  return fmt::format("waiting for {}{}", wish_.need.describe(), where);
}

// One inside another is no attempt of its own, and one that was put back is in the history already.
std::optional<NeedFacts> Waiter::queued_need() const {
  const bool is_inner = room::room_of(*self_) && !Kernel::tenancy_of(*self_)->is_on_its_way;
  return is_inner || wish_.record ? std::nullopt : std::optional(facts());
}

NeedFacts Waiter::facts() const {
  auto [name, log] = wish_.labels.or_blank();
  const std::string& folder = state_.settings->folder.path;
  if (!log.empty() && !log.starts_with('/')) log = fmt::format("{}/{}", folder == "/" ? "" : folder, log);
  return {name, log.substr(0, PATH_MAX), wish_.number, wish_.queued, wish_.need.cores, wish_.need.memory};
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
  if (is_new) files_charge_ = Charge(&self_->memory(), copies_at_start * footprint_of(wish_.files));
  if (is_too_large() || (is_new && files_charge_.bytes() > short_names && files_charge_.is_account_full())) {
    fail(describe(Error::out_of_memory), 1);
    return false;
  }
  if (!wish_.is_attempt) wish_.seniority = room::seniority_of(*self_);
  follow_parent();
  return true;
}

// It may stay stopped for hours, and must not die with another node than its parent's meanwhile.
void Waiter::on_woken_while_stopped() {
  Shell::on_woken_while_stopped();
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
  checks_ = {};
  services_.room.wake_soon(*self_);
  wish_.followed = no_node;
  follow_parent();
  return false;
}

bool Waiter::is_to_do() {
  using enum DeedChecks::Finding;
  if (!wish_.deed || wish_.deed->is_to_do) return true;
  const std::optional<DeedChecks::Finding> finding = checks_.examine(as_subject(), *wish_.deed);
  if (!finding) return false;
  if (finding == done) self_->exit(Status::exited(0));
  if (finding == bad_stdout || finding == bad_stderr) {
    if (!room::room_of(*self_)) wish_.record = record();  // So that it counts as failed.
    fail(fmt::format(
             "under -o it may be skipped, so its {} must be the job's own, /dev/null, or a file that is "
             "opened with >>",
             finding == bad_stdout ? "stdout" : "stderr"),
         usage_error);
  }
  wish_.deed->is_to_do = finding == to_do;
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

// That is done as late as can be, since an input may change while the need is queued.
bool Waiter::has_stamped_inputs() {
  if (!wish_.deed || !has_room_here()) return true;
  return checks_.stamp_inputs(as_subject(), *wish_.deed) && checks_.stamp_run(as_subject(), *wish_.deed) &&
         (!wish_.spares_checkpoint || checks_.stamp_checkpoint(as_subject(), *wish_.deed));
}

bool Waiter::has_told_of_outputs() {
  if (has_told_of_outputs_ || !wish_.is_attempt || !wish_.deed || !has_room_here()) return true;
  has_told_of_outputs_ = services_.room.evictions().tell_of_beginning(
      *self_, encode(wish_.deed->run->provenance.value_or(local::Provenance{})));
  return has_told_of_outputs_;
}

// In a job that has attempts, the folder of runs has the last word on this.
bool Waiter::follows_cut() const {
  if (are_inputs_same_ == true) return true;
  return wish_.deed && !wish_.deed->digest.empty() &&
         (self_->job().attempt > 1 || wish_.follows_sparing_failure);
}

// The one place that lets a command go on from a checkpoint.
void Waiter::offer_checkpoint() {
  if (wish_.deed &&
      state_.variables.value(resume_name) != nullptr)  // An outer need's says nothing of our outputs.
    state_.variables.put({resume_name.text, Text::of(0), resume_name.hash, true, true});
  if (!wish_.is_attempt || !follows_cut()) return;
  const auto run = wish_.deed ? wish_.deed->run.value_or(local::StampRun::Finding{})
                              : local::StampRun::Finding{.may_resume = true};
  if (run.may_resume) state_.variables.put({resume_name.text, Text::of(1), resume_name.hash, true, true});
  if (!run.has_only_foreign_files_against_it) return;
  self_->add_notice({.text =
                         "a need began afresh, since a file of its -o may not be its own work: remove old "
                         "outputs before it runs, and give each need its own",
                     .forbids_success = false});
}

void Waiter::refuse() {
  if (!room::room_of(*self_)) wish_.record = record();  // So that it counts as failed.
  give_up(Status::exited(usage_error));
  self_->exec(speaker(services_, std::move(state_), *wish_.misuse, usage_error));
}

void Waiter::run() {
  if (wish_.misuse) return refuse();
  if (!may_begin_here() || !settle_in() || !is_to_do() || !has_compared_inputs() || !has_stamped_inputs() ||
      !has_told_of_outputs())
    return;
  std::set<std::string> avoided;
  for (const UnlikeMachine& machine : wish_.passed_over) avoided.insert(machine.name);
  if (wish_.is_attempt && has_room_here()) Rewind::keep_count(services_.streams, state_.descriptors);
  const bool is_outermost = has_room_here() && Kernel::tenancy_of(*self_)->is_on_its_way;
  const bool is_first = !std::exchange(wish_.has_asked, true);
  const StandardPipes pipes{Streams::pipe_number(state_.descriptors.get(0)),
                            Streams::pipe_number(state_.descriptors.get(1))};
  const room::Room::Answer answer = services_.room.ask(
      place_, *self_,
      {wish_.need, std::clamp(state_.settings->niceness, -20, 19), wish_.seniority, wish_.is_attempt,
       is_first, [this] { return record(); }, pipes, std::move(avoided), wish_.failed_on, wish_.terms});
  if (answer.state == room::Room::Answer::State::waiting) return;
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
  for (const auto& [name, value] : room::variables_for(answer.devices)) {
    const Name variable(name);
    state_.variables.put({variable.text, Text(value), variable.hash, true, true});
  }
  offer_checkpoint();
  if (wish_.deed && !was_put_back) DeedChecks::pledge(as_subject(), *wish_.deed, wish_.labels.or_blank().log);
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
  const std::string message = fmt::format("need: {}: {}", join(state_.arguments.list().first(1), 80), reason);
  self_->exec(speaker(services_, std::move(state_), message, status));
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

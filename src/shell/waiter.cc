#include "shell/waiter.h"

#include <unistd.h>

#include "likeness/likeness.h"
#include "shell/builtins/builtin.h"
#include "shell/run/control.h"
#include "shell/run/jobs.h"
#include "shell/run/local_things.h"
#include "shell/run/programs.h"
#include "shell/run/start.h"

namespace vproc::shell {
namespace {

constexpr std::string_view usage =
    "usage: need [-c CORES] [-m SIZE] [-r NAME=COUNT] [-t TAG] [--retry N] [--local-tmp] COMMAND [ARG...]";
constexpr int usage_error = 2;
constexpr std::size_t most_options = 128;      // In words.
constexpr std::size_t most_refusals = 65'536;  // As many as can have been queued.
const Name attempt_name("VP_ATTEMPT");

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

bool is_on_path(Process& process, std::string_view name) {
  const OrErrno<std::string> found = search(process, name, process.value_of(names::path), X_OK);
  return found || found.error() != ENOENT;
}

// Whatever else a function or a builtin depends on is compared when it comes to use it.
Dependence dependence_of(const State& state, std::string_view command, bool is_own) {
  if (is_own) return state.functions->find(command) != nullptr ? Dependence::folder : Dependence::none;
  return is_managed_program(command) ? Dependence::none : Dependence::folder_and_program;
}

bool asks_to_end(int signal) {
  return signal == SIGINT || signal == SIGTERM || signal == SIGHUP || signal == SIGQUIT;
}

}  // namespace

std::unique_ptr<Pproc> start_need(Process& process, std::span<const Text> operands, bool only_programs) {
  State state = subshell_state(process, Needs{.arguments = false});
  state.options.set(Option::xtrace, false);
  state.forked_in_function = state.forked_in_loop = false;
  if (operands.size() == 1 && operands.front() == "--help")
    return speaker(process.services, std::move(state), usage, 0);

  const auto leading = operands.first(std::min(operands.size(), most_options));
  room::Parsed<room::NeedOptions> options =
      room::parse_need(std::vector<std::string_view>(leading.begin(), leading.end()));
  if (!options || options->length == operands.size() || options->length == most_options) {
    const std::string message =
        fmt::format("need: {}\n{}", options ? "no command is given" : options.error(), usage);
    return speaker(process.services, std::move(state), message, usage_error);
  }
  const std::span<const Text> command = operands.subspan(options->length);
  process.effort.add(command.size());
  const bool is_program = last_component(state.settings->name) == "need";  // A real program has executed it.
  const bool is_own =
      !only_programs &&
      (find_builtin(command.front()) != nullptr || state.functions->find(command.front()) != nullptr) &&
      !(is_program && is_on_path(process, command.front()));
  state.arguments = make_arguments(command);
  if (is_program && !is_own) share_with_other_waiters(state, process.services);
  if (is_program && is_own) process.self.set_disposition(SIGCHLD, Disposition::default_action);
  const std::string_view run = is_own ? R"("$@")" : R"(exec -- "$@")";
  set_code(state, process.services,
           options->has_local_tmp ? fmt::format("command vptmp && {}", run) : std::string(run));
  Wish wish{.need = std::move(options->need),
            .dependence = dependence_of(state, command.front(), is_own),
            .retries = options->retries};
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

bool Waiter::settle_in() {
  if (!std::exchange(is_weighed_, true)) weigh();
  if (is_too_large()) {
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
  services_.room.wake_soon(*self_);
  wish_.followed = no_node;
  follow_parent();
  return false;
}

void Waiter::run() {
  if (!may_begin_here() || !settle_in()) return;
  std::set<std::string> avoided;
  for (const UnlikeMachine& machine : wish_.passed_over) avoided.insert(machine.name);
  const bool is_first = !std::exchange(wish_.has_asked, true);
  const StandardPipes pipes{Streams::pipe_number(state_.descriptors.get(0)),
                            Streams::pipe_number(state_.descriptors.get(1))};
  const room::Room::Answer answer = services_.room.ask(
      place_, *self_,
      {wish_.need, std::clamp(state_.settings->niceness, -20, 19), wish_.seniority, wish_.is_attempt,
       is_first, [this] { return command_words(); }, pipes, std::move(avoided)});
  if (answer.state == room::Room::Answer::State::failed && !wish_.passed_over.empty())
    return fail(wish_.passed_over.back().why + ", and no other can meet the need", 1);
  if (answer.state == room::Room::Answer::State::failed) return fail(answer.reason, 1);
  if (answer.state == room::Room::Answer::State::granted)
    self_->exec(std::make_unique<Shell>(services_, std::move(state_)));
}

void Waiter::fail(std::string_view reason, int status) {
  place_.leave();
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
  place_.leave();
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
  Wish wish = wish_;
  if (services_.room.is_draining()) wish.followed = no_node;
  save_image(image, state_, wish, services_);
}

void Retrier::run() {
  if (wish_.attempts == 0 && !settle_in()) return;
  follow_parent();
  pass_on_signals();
  if (self_->must_yield()) return;
  if (wish_.attempt != 0) {
    const Result<std::optional<Waited>> news =
        self_->wait({.kind = WaitFor::Kind::child, .number = wish_.attempt});
    if (news && !*news) return;
    wish_.last_status = news ? (*news)->status : Status::exited(1);
    if (news) self_->add_usage((*news)->usage);
    for (StreamMark& mark : wish_.marks) mark.has_attempt_moved = !news || (*news)->may_have_changed_room;
    wish_.attempt = 0;
    wish_.must_rewind = true;
  }
  const bool is_over = wish_.last_status != Status::node_failure() || wish_.attempts > *wish_.retries ||
                       wish_.is_told_to_end || Kernel::is_interrupted(*self_);
  if (wish_.attempts != 0 && is_over) return self_->exit(wish_.last_status);
  if (prepare_streams()) start_attempt();
}

bool Retrier::prepare_streams() {
  if (wish_.must_rewind) {
    const std::optional<bool> is_whole =
        rewind_.put_back(services_.streams, *self_, state_.descriptors, wish_.marks);
    if (!is_whole) return false;
    if (!*is_whole) {
      self_->add_notice(
          {"a need was not tried again after node failure, since its streams cannot be put back as they "
           "were"});
      self_->exit(wish_.last_status);
      return false;
    }
    wish_.must_rewind = false;
  }
  return rewind_.mark(services_.streams, *self_, state_.descriptors, wish_.marks);
}

Pproc::Freeze Retrier::freeze(NodeId to) {
  return rewind_.holds_up() ? Freeze{Freeze::State::not_yet} : Waiter::freeze(to);
}

// The attempt gets by itself what is sent to a job, a session or a group that it is in. But a command that
// makes a group, as `timeout` does, would have stayed in ours had it led that in our place.
std::optional<vproc::Scope> Retrier::heirs_of(const SignalInfo& signal) {
  if (wish_.attempt == 0 || signal.audience == SignalInfo::Audience::wider) return std::nullopt;
  if (signal.audience == SignalInfo::Audience::process) return vproc::Scope::of(Pid{wish_.attempt});
  const bool leads_its_own =
      self_->wait({.kind = WaitFor::Kind::group, .number = wish_.attempt, .peek = true}).has_value();
  if (!leads_its_own || self_->pgid() != group_led_by(self_->pid())) return std::nullopt;
  return vproc::Scope::of(self_->kin_group(wish_.attempt));
}

void Retrier::send(vproc::Scope heirs, const SignalInfo& signal) {
  wish_.is_signalling = true;
  self_->kill(heirs, signal.signal, signal.value);
}

bool Retrier::is_sending() {
  if (!wish_.is_signalling) return false;
  const std::optional<Vproc::CallResult> result = self_->take_result();
  if (!result) return true;
  wish_.is_signalling = false;
  const std::optional<Sent> sent = std::exchange(awaited_, std::nullopt);
  if (sent && result->error == Error::queue_full && refused_.size() < most_refusals)
    refused_.push_back(*sent);
  return false;
}

bool Retrier::take_refusal(std::uint32_t sender, int signal) {
  const auto found = std::ranges::find(refused_, Sent{sender, static_cast<std::uint8_t>(signal)});
  if (found == refused_.end()) return false;
  refused_.erase(found);
  return true;
}

// SIGSTOP cannot be caught, so it is passed on from the stop. Our calls take turns, so no SIGCONT overtakes
// it.
void Retrier::on_woken_while_stopped() {
  follow_parent();
  const std::optional<SignalInfo::Audience> audience = Kernel::sigstop_of(*self_);
  if (is_sending()) return;
  const std::optional<vproc::Scope> heirs = audience ? heirs_of({.audience = *audience}) : std::nullopt;
  if (heirs && heirs != wish_.stopped_heirs) {
    wish_.stopped_heirs = heirs;
    send(*heirs, {.signal = SIGSTOP});
  }
  // The rest wait in the attempt's queue, where no later signal to its group can get ahead of them.
  while (wish_.attempt != 0 && !is_sending() && self_->has_signal()) pass_on(*self_->take_signal());
}

bool Retrier::is_passing_on_signals() const {
  if (wish_.attempt == 0) return false;
  const bool owes_stop = Kernel::sigstop_of(*self_) == SignalInfo::Audience::process &&
                         wish_.stopped_heirs != vproc::Scope::of(Pid{wish_.attempt});
  return wish_.is_signalling || self_->has_signal() || owes_stop;
}

void Retrier::pass_on_signals() {
  for (const int stop : {SIGTSTP, SIGTTIN, SIGTTOU}) {  // It may have been stopped by one.
    if (wish_.attempts != 0 && self_->disposition(stop) != Disposition::caught)
      self_->set_disposition(stop, Disposition::caught);
  }
  while (!is_sending()) {
    const std::uint8_t stop = std::exchange(wish_.told_to_stop_by, 0);
    if (stop != 0 && (self_->pending() & bit_of(SIGCONT)) == 0) {
      self_->set_disposition(stop, Disposition::default_action);
      return self_->raise({.signal = stop, .uid = self_->job().uid});
    }
    const std::optional<SignalInfo> signal = self_->take_signal();
    if (!signal && !wish_.stopped_heirs) return;
    if (!signal) {  // What continued us was sent to the heirs too, but may have come before our SIGSTOP.
      send(*std::exchange(wish_.stopped_heirs, std::nullopt), {.signal = SIGCONT});
      continue;
    }
    pass_on(*signal);
  }
}

void Retrier::pass_on(const SignalInfo& signal) {
  const bool is_heeded = !wish_.ignored.contains(signal.signal);
  wish_.is_told_to_end |= is_heeded && asks_to_end(signal.signal);
  // If we are stopped already, whatever continues us also ends this stop.
  if (is_heeded && default_action(signal.signal) == DefaultAction::stop && !self_->must_yield())
    wish_.told_to_stop_by = signal.signal;
  const std::optional<vproc::Scope> heirs = heirs_of(signal);
  if (!heirs) return;
  if (signal.signal == SIGCONT) wish_.stopped_heirs.reset();
  if (signal.audience == SignalInfo::Audience::process) awaited_ = {signal.sender, signal.signal};
  send(*heirs, signal);
}

void Retrier::start_attempt() {
  State child;
  {
    Process process(state_, *self_, services_);
    child = subshell_state(process, Needs{});
  }
  child.at = state_.at;
  child.variables.put({attempt_name.text, Text::of(wish_.attempts + 1), attempt_name.hash, true, true});
  // A licence that has been counted down since the first attempt is waited for.
  Wish wish{.need = wish_.need,
            .seniority = wish_.seniority,
            .is_attempt = true,
            .has_asked = wish_.attempts != 0,
            .dependence = wish_.dependence};
  const Result<Vproc*> forked = self_->fork(make_waiter(services_, {std::move(child), std::move(wish)}), {});
  if (!forked && forked.error() == Error::interrupted && !wish_.is_signalling) self_->wake();
  if (!forked && (forked.error() == Error::interrupted || forked.error() == Error::unavailable)) return;
  if (!forked)
    return services_.room.wake_soon(*self_);  // Its job or its user has all the processes that it may.
  Vproc& attempt = **forked;
  Kernel::make_die_with_parent(attempt);
  wish_.attempt = attempt.pid().number;
  for (StreamMark& mark : wish_.marks) mark.attempt = wish_.attempt;
  ++wish_.attempts;
  for (int signal = 1; signal <= max_signal; ++signal) {
    if (signal == SIGKILL || signal == SIGSTOP) continue;
    if (is_ignoring(self_->disposition(signal))) wish_.ignored[signal] = self_->disposition(signal);
    const auto ignored = wish_.ignored.find(signal);
    attempt.set_disposition(signal,
                            ignored != wish_.ignored.end() ? ignored->second : Disposition::default_action);
    // The attempt's status must be kept, even if our parent ignored SIGCHLD.
    self_->set_disposition(signal, signal == SIGCHLD ? Disposition::default_action : Disposition::caught);
  }
  wish_.blocked |= self_->blocked();
  attempt.set_blocked(wish_.blocked);
  self_->set_blocked(0);
}

}  // namespace vproc::shell

#include "keeper/kept_frame.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include "base/invariant.h"
#include "native/move/blueprint.h"
#include "room/kept_holds.h"
#include "room/leases.h"

namespace vproc::keeper {
namespace {

constexpr std::size_t longest_words = 4096;
constexpr std::size_t most_signals_in_an_order = 256;
constexpr std::uint32_t most_attempts_to_fit = 16;
constexpr Duration ends_period = 100ms;
constexpr Duration patience_with_flush = 500ms;
constexpr Duration patience_with_keeper = 2s;

bool is_left_to_core(int signal) {
  return signal == SIGKILL || default_action(signal) == DefaultAction::stop;
}

bool has_fatal_signal(SignalMask signals) {
  for (int signal = 1; signal <= max_signal; ++signal) {
    if ((signals & bit_of(signal)) != 0 && default_action(signal) == DefaultAction::terminate) return true;
  }
  return false;
}

likeness::FileUse use_in(const Question& question) {
  using enum likeness::FileUse::Kind;
  const likeness::FileUse::Kind kind = question.use == Question::Use::list_own     ? list
                                       : question.use == Question::Use::change_own ? change
                                       : question.use == Question::Use::run_own    ? run
                                                                                   : read;
  return {question.text, kind, !question.stops_at_link, !question.needs_no_bytes};
}

Status status_of(int wait_status) {
  if (WIFEXITED(wait_status)) return Status::exited(WEXITSTATUS(wait_status));
  return WCOREDUMP(wait_status) ? Status::dumped_core(WTERMSIG(wait_status))
                                : Status::killed(WTERMSIG(wait_status));
}

}  // namespace

KeptFrame::KeptFrame(Keepers& keepers, Program program)
    : keepers_(keepers),
      descriptors_(std::move(program.descriptors)),
      words_(fmt::to_string(fmt::join(program.arguments, " ")).substr(0, longest_words)),
      claims_(keepers.node_.timers(), keepers.streams_),
      end_timer_(keepers.node_.timers(), [this] { self_->wake(); }) {
  const Stream& input = descriptors_.get(STDIN_FILENO);
  state_ =
      Unbegun{{.path = std::move(program.path),
               .arguments = std::move(program.arguments),
               .environment = std::move(program.environment),
               .directory = std::move(program.directory),
               .umask = program.umask,
               .limits = std::move(program.limits),
               .niceness = std::min(program.niceness + native::programs_niceness, PRIO_MAX - 1),
               .scheduling =
                   decode<native::Inheritance>(program.scheduling).value_or(native::Inheritance()).scheduling,
               .is_input_withheld = input == nullptr || input->kind() != Description::Kind::null,
               .has_one_output = descriptors_.get(STDOUT_FILENO) == descriptors_.get(STDERR_FILENO)}};
}

// With its node's life, the link closes and the frame freezes.
KeptFrame::~KeptFrame() { keepers_.attended_.erase(this); }

void KeptFrame::save(Writer& /*image*/, NodeId /*to*/) { INVARIANT(false, "a kept frame is being moved"); }

void KeptFrame::begin(Command command) {
  state_ = Detached{};
  const Tenancy& tenancy = *Kernel::tenancy_of(*self_);
  hold_ = tenancy.hold;
  const bool goes_on = tenancy.leases.front().terms.keeping->left.has_value();
  room::Room& room = keepers_.node_.room();
  if (goes_on) {
    link_ = keepers_.take_unattended(hold_);
    if (link_ == nullptr) return self_->exit(Status::evicted());
    take_over_signals(command);
    used_before_ = link_->report().reading;
    if (has_fatal_signal(link_->report().signals)) self_->note_signal(SIGTERM, SignalNews::from_machine);
  } else {
    take_over_signals(command);
    auto started = keepers_.start_keeper(*self_, std::move(command));
    if (!started && room.put_back(*self_, started.error())) return;
    if (!started)
      return fail(fmt::format("its keeper could not be started: {}", describe_errno(started.error())));
    link_ = std::move(*started);
  }
  state_ = Reclaiming{};
  room.close_way_back(*self_);
  keepers_.attended_.insert(this);
  keepers_.hooks_.started();
  link_->on_news = [this] { self_->wake(); };
  attend();
  renew_lease();
}

void KeptFrame::take_over_signals(Command& command) {
  command.blocked = self_->blocked();
  for (int signal = 1; signal <= max_signal; ++signal) {
    const Disposition disposition = self_->disposition(signal);
    if (is_ignoring(disposition)) command.ignored |= bit_of(signal);
    if (disposition == Disposition::ignored_in_background) deaf_in_background_ |= bit_of(signal);
    if (!is_left_to_core(signal)) self_->set_disposition(signal, Disposition::caught);
  }
  self_->set_blocked(0);
}

void KeptFrame::renew_lease() {
  link_->order.lease_end = keepers_.lease_end_;
  link_->send();
}

// The keeper has the patience for the last renewal's running time, which is never more than its vigil's.
void KeptFrame::attend() {
  if (!is<Reclaiming>() && !is<Running>() && !is<Finished>()) return;
  const Duration ran = link_->report().ran;
  using enum room::KeptHolds::Awaiter;
  const room::KeptHolds::Awaiter awaiter = kept_holds().attend(*self_, ran);
  const bool is_awaited = awaiter != nobody && !room::fate_of(*self_);
  const Keeping& keeping = *Kernel::tenancy_of(*self_)->leases.front().terms.keeping;
  link_->order.patience = is_awaited ? keeping.patience_after(ran) : Duration();
  if (!is_awaited || !keepers_.is_stopping_ || link_->is_over()) return;
  // A machine that is being reclaimed may not return, so a frame that has asked for warning gets it.
  const bool is_transient = keepers_.node_.roster().find(self_->node())->capacity.is_transient;
  if (is_transient && Kernel::tenancy_of(*self_)->leases.front().terms.eviction) return;
  // A need on this node would start afresh. It leaves first, or is lost with us.
  if (awaiter == heir && self_->ppid() != init_pid) return;
  state_ = SettingAside{};
  allow_running(false);
}

void KeptFrame::allow_running(bool may_run) {
  is_busy_ = false;
  if (link_ == nullptr) return;
  link_->order.may_run = may_run;
  link_->send();
}

void KeptFrame::once_stopped(std::function<void()> then) {
  once_stopped_ = std::move(then);
  on_woken_while_stopped();
}

void KeptFrame::on_woken_while_stopped() {
  const bool is_frozen = link_ == nullptr || link_->is_obeyed();
  if (once_stopped_ && is_frozen) std::exchange(once_stopped_, nullptr)();
  if (is<SettingAside>() && is_frozen) self_->exit(Status::node_failure());
}

void KeptFrame::run() {
  if (once_stopped_) std::exchange(once_stopped_, nullptr)();
  if (auto* unbegun = std::get_if<Unbegun>(&state_)) begin(std::move(unbegun->command));
  if (is<Detached>()) return;
  pass_on_signals();
  meter();
  write_output();
  if (auto* reclaiming = std::get_if<Reclaiming>(&state_)) reclaim(*reclaiming);
  if (is<Running>() && has_shared_files()) answer_question();
  if (self_->must_yield()) return;
  if (link_->report().end) return conclude(*link_->report().end);
  // The fate has its writes flushed before the next attempt.
  if (link_->is_lost()) {
    keepers_.node_.room().leases().end(hold_, self_->pid(), {Status::node_failure()});
  } else if (is<SettingAside>() && link_->is_obeyed() && !link_->report().output) {
    self_->exit(Status::node_failure());
  }
}

void KeptFrame::pass_on_signals() {
  if (!self_->has_signal()) return;
  using enum Signal::Reach;
  // It may give 0 for half a picture now, and only this attempt knows better.
  if (room::fate_of(*self_)) link_->order.patience = Duration();
  // The rest wait for the keeper's next report.
  while (link_->order.signals.size() < most_signals_in_an_order) {
    const std::optional<SignalInfo> taken = self_->take_signal();
    if (!taken) break;
    const bool is_for_all = taken->audience == SignalInfo::Audience::wider || room::fate_of(*self_);
    const bool ends_the_deaf = taken->is_interrupt && (deaf_in_background_ & bit_of(taken->signal)) != 0;
    const Signal::Reach reach = is_for_all || ends_the_deaf                      ? all
                                : taken->audience == SignalInfo::Audience::group ? group
                                                                                 : Signal::Reach::command;
    link_->order.signals.push_back({taken->signal, reach, ends_the_deaf});
  }
  link_->send();
}

void KeptFrame::meter() {
  const Reading& reading = link_->report().reading;
  const std::uint64_t total = reading.user_us + reading.system_us;
  const std::uint64_t own = total - std::min(total, used_before_.user_us + used_before_.system_us);
  const Footprint latest{std::max(own, footprint_.cpu_us), Kernel::has_died(*self_) ? 0 : reading.memory};
  const Footprint before = std::exchange(footprint_, latest);
  if (latest.cpu_us == before.cpu_us && latest.memory == before.memory) return;
  is_busy_ = latest.cpu_us != before.cpu_us;
  peak_memory_ = std::max(peak_memory_, latest.memory);
  if (const auto& metered = keepers_.node_.kernel().hooks().metered)
    metered(*self_, latest.cpu_us - before.cpu_us, static_cast<std::int64_t>(latest.memory - before.memory));
}

// The keeper lets go of a piece only when this node's death could no longer lose it.
void KeptFrame::write_output() {
  const std::optional<Output>& output = link_->report().output;
  if (!output || !knows_sink(*output)) return;
  Streams& streams = keepers_.streams_;
  if (!is_written_) {
    if (!write_) write_ = Io::write(descriptors_.get(output->fd), output->bytes).without_sigpipe();
    const std::optional<IoResult> result = streams.poll(write_, *self_);
    if (!result) return;
    is_written_ = true;
    // EIO is for a piece that was lost with the file's node, and the next may be written.
    if (result->error != 0 && result->error != EIO)
      (output->fd == STDOUT_FILENO ? link_->order.is_stdout_closed : link_->order.is_stderr_closed) = true;
    if (result->error != 0 && result->error != EPIPE && result->error != EBADF)
      self_->add_notice({fmt::format("a kept frame's output was lost: {}", describe_errno(result->error))});
  }
  if (streams.holds_up_exit(*self_)) return;
  is_written_ = false;
  link_->take_output();
}

// A piece may be written again when the frame goes on. That would spoil a file which is no log.
bool KeptFrame::knows_sink(const Output& output) {
  Sink& sink = sinks_.at(output.fd == STDOUT_FILENO ? 0 : 1);
  if (sink != Sink::unknown) return true;
  const Stream& stream = descriptors_.get(output.fd);
  Streams& streams = keepers_.streams_;
  bool is_log = output.fd != STDOUT_FILENO || stream == nullptr || !S_ISREG(streams.type_of(stream)) ||
                stream->kind() == Description::Kind::client || Streams::is_jobs_own(stream);
  if (!is_log) {
    if (!write_) write_ = Io::on_file(stream, {FileCall::Kind::describe});
    const std::optional<IoResult> described = streams.poll(write_, *self_);
    if (!described) return false;
    is_log = (decode<OpenFileStatus>(described->data).value_or(OpenFileStatus{}).flags & O_APPEND) != 0;
  }
  sink = is_log ? Sink::repeatable : Sink::exact;
  if (is_log) return true;
  kept_holds().abandon(hold_);
  link_->order.patience = Duration();
  link_->send();  // Before the write, since the vigil may never hear.
  self_->add_notice({.text = "a frame is not kept, since it writes to a stdout that was opened with >: use "
                             "--log or >>, or redirect inside the need",
                     .forbids_success = false});
  return true;
}

// Another machine may have taken a log while the frame was away, and the frame has hours to lose. So it waits
// for that for as long as it would be awaited.
bool KeptFrame::has_shared_files() {
  const Report& report = link_->report();
  const Duration longest_wait = is<Reclaiming>() ? patience() : Duration();
  const Claims::Standing standing = claims_.follow(*self_, report.shared_files, longest_wait);
  if (standing.refused == nullptr)
    return standing.has_all && mappings_.follow(keepers_.node_.kernel(), *self_, report.mapped_files);
  if (is<Running>()) {
    fail(
        fmt::format("another machine is writing {} too, and a part would be lost: for a log, use --log, or "
                    ">> outside the need",
                    standing.refused->path));
    return false;
  }
  const std::string text = fmt::format(
      "a kept frame could not go on, since another machine had taken over {}", standing.refused->path);
  self_->add_notice(
      {.text = text.substr(0, Notices::max_text), .forbids_success = false, .nodes = {self_->node()}});
  self_->exit(Status::evicted());
  return false;
}

// It looks at each log so that this machine knows its size, should others have appended.
void KeptFrame::reclaim(Reclaiming& state) {
  if (!has_shared_files()) return;
  for (const auto& files = link_->report().shared_files; state.files_looked_at < files.size();
       ++state.files_looked_at) {
    if (!look_) look_ = Io::stat(files[state.files_looked_at].path, /*follow_link=*/true, {});
    if (!keepers_.streams_.poll(look_, *self_)) return;
  }
  state_ = Running{};
  allow_running(true);
}

void KeptFrame::answer_question() {
  const std::optional<Question>& question = link_->report().question;
  if (!question) return;
  switch (question->use) {
    case Question::Use::refused: return fail(question->text);
    case Question::Use::needs_home:
      return leave_machine(
          fmt::format("machine {} cannot reach {}, which is in a local place of the job's own machine",
                      keepers_.node_.roster().machine(), question->text));
    case Question::Use::marks: return fetch_marks(*question);
    case Question::Use::write_shared: return link_->answer({});
    case Question::Use::made: self_->note(Made{Thing::at(question->text)}); return link_->answer({});
    default:
      if (std::optional<Answer> answer = compare(*question)) link_->answer(std::move(*answer));
  }
}

void KeptFrame::fetch_marks(const Question& question) {
  if (std::exchange(marks_question_, question.number) == question.number) return;
  const auto answer = [this, number = question.number](const likeness::Marks& marks) {
    if (!is<Running>() || !link_->report().question || link_->report().question->number != number) return;
    Answer given;
    for (const auto& [item, mark] : marks) given.marks.push_back({static_cast<std::uint64_t>(item), mark});
    link_->answer(std::move(given));
  };
  keepers_.likeness_.marks().fetch(
      *self_, {{question.text, likeness::Facet{question.facet}}, question.reach, question.is_for_tags},
      lifetime_.guard(answer));
}

std::optional<Answer> KeptFrame::compare(const Question& question) {
  likeness::Comparer& comparer = keepers_.likeness_.comparer();
  if (!question.changed.empty()) comparer.note_change(job(), question.changed);
  const std::optional<likeness::Verdict> verdict =
      comparer.poll(*self_, likeness::Question::about(use_in(question)));
  if (!verdict) return std::nullopt;
  if (verdict->kind == likeness::Verdict::Kind::alike)
    return Answer{.served_folder = comparer.served_folder_of(job(), ties::normal_path(question.text))};
  // As on the model, so that a search of the PATH goes on.
  if (verdict->is_program_extra) return Answer{.error = ENOENT};
  if (verdict->kind == likeness::Verdict::Kind::differs && !verdict->is_everywhere) {
    leave_machine(verdict->why);
  } else {
    fail(verdict->why);
  }
  return std::nullopt;
}

// Any other frame would move. This one starts afresh, as after an eviction, and its need fails once no
// machine is left.
void KeptFrame::leave_machine(const std::string& why) {
  keepers_.node_.room().warn_of_this_machine(*self_);
  if (self_->ppid() == init_pid || Kernel::attempt_of(*self_).need.attempt >= most_attempts_to_fit)
    return fail(why);
  const std::string reason = why.substr(0, Notices::max_text);
  kept_holds().tell_need_to_avoid(*self_, reason);
  self_->add_notice(
      {.text = fmt::format("a kept frame was evicted, since {}", reason).substr(0, Notices::max_text),
       .forbids_success = false,
       .nodes = {self_->node()}});
  self_->exit(Status::evicted());
}

void KeptFrame::conclude(const End& end) {
  if (!end.trouble.empty()) return fail(end.trouble);
  // A wrapper may give 0 for a renderer that such a signal has cut short.
  for (int signal = 1; signal <= max_signal; ++signal) {
    if ((link_->report().signals_from_machine & bit_of(signal)) != 0)
      self_->note_signal(signal, SignalNews::from_machine);
  }
  state_ = Finished{};
  self_->exit(status_of(end.wait_status));
}

void KeptFrame::fail(std::string_view why) {
  const std::string text = fmt::format("a kept frame was ended, since {}", why);
  self_->add_notice({.text = text.substr(0, Notices::max_text), .nodes = {self_->node()}});
  self_->exit(Status::exited(likeness::Likeness::stuck_status));
}

// A frame that has had SIGKILL may wait in the kernel, or for its flush, but cannot run again. Its writes
// must not land on another attempt's. If its need has a fate, room::Flushes waits for them, without its room.
bool KeptFrame::has_ended(const Ending& ending) {
  const Instant now = keepers_.node_.timers().now();
  // Its last output is passed on, unless the reader keeps that waiting.
  const bool is_late = now >= ending.since + patience_with_flush;
  if ((is_late || link_->is_over()) && !std::exchange(link_->order.is_to_end, true)) link_->send();
  if (link_->is_over()) return true;
  if (!is_late) write_output();
  end_timer_.set(ends_period);
  if (link_->report().obeyed < ending.serial) {
    if (now >= ending.since + patience_with_keeper) link_->kill_keeper();
    return false;
  }
  const bool is_last = Kernel::is_interrupted(*self_) || self_->ppid() == init_pid;
  return is_late && (is_last || room::fate_of(*self_));
}

void KeptFrame::begin_to_end() {
  link_->order.is_to_be_killed = true;
  link_->order.patience = Duration();
  link_->send();
  state_ = Ending{keepers_.node_.timers().now(), link_->order.serial};
  if (link_->is_over()) return;
  keepers_.note_ending(hold_, job());
  keepers_.hooks_.ending(*self_);
}

bool KeptFrame::finish() {
  if (link_ != nullptr) meter();
  if (is<SettingAside>() && Kernel::death_of(*self_) == Status::node_failure()) {
    hand_back();
    kept_holds().set_aside(hold_);
    // What the frame has made is still the frame's, and is not left to the need.
    if (Kernel::ties_of(*self_) != nullptr) Kernel::change_ties(*self_) = {};
  } else if (is<Finished>()) {
    hand_back();
    keepers_.end_once_reported(hold_, self_->pid());
  } else if (link_ != nullptr) {
    if (!is<Ending>()) begin_to_end();
    if (!has_ended(std::get<Ending>(state_))) return false;
    hand_back();
  }
  claims_.follow(*self_, {}, {});
  for (Io* call : {&write_, &look_}) {
    keepers_.streams_.lose_patience(*call);
    if (call->holds_up()) return false;
    *call = {};
  }
  descriptors_.close_all();
  return !keepers_.streams_.holds_up_exit(*self_) && !keepers_.streams_.unlocks_hold_up_exit(*self_);
}

void KeptFrame::hand_back() {
  const Reading& reading = link_->report().reading;
  const std::uint64_t system_us =
      std::min(reading.system_us - std::min(reading.system_us, used_before_.system_us), footprint_.cpu_us);
  self_->add_usage(
      {.user_us = footprint_.cpu_us - system_us, .system_us = system_us, .max_rss_kib = peak_memory_ >> 10});
  state_ = Detached{};
  keepers_.attended_.erase(this);
  keepers_.add_unattended(hold_, std::move(link_));
}

}  // namespace vproc::keeper

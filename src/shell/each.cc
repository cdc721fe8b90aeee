#include "shell/each.h"

#include <algorithm>

#include "frames/placeholders.h"
#include "shell/run/process.h"
#include "shell/waiter.h"
#include "vproc/lasting_notices.h"
#include "vproc/requeued.h"

namespace vproc::shell {
namespace {

constexpr std::size_t kills_at_once = 4096;
constexpr std::int64_t fuel_per_need = 40;
constexpr std::size_t bytes_per_need = 32;  // In its tables.

bool tells_job_to_end(int signal) {
  return std::ranges::count(std::array{SIGINT, SIGTERM, SIGHUP, SIGQUIT}, signal) != 0;
}

}  // namespace

Each::Each(Services& services, EachState state)
    : Shell(services, std::move(state.shell)), batch_(std::move(state.batch)) {
  for (std::uint32_t place = 0; place < batch_.children.size(); ++place) {
    if (batch_.children[place].pid != 0) unfinished_[batch_.children[place].pid] = place;
  }
}

void Each::run() {
  if (!tables_charge_.has_account()) {
    tables_charge_ = Charge(&self_->memory());
    weigh();
  }
  batch_.followed = services_.room.follow_parent(*self_, batch_.followed);
  for (const int stop : {SIGTSTP, SIGTTIN, SIGTTOU}) {  // It may have been stopped by one.
    if (batch_.inherited) self_->set_disposition(stop, Disposition::caught);
  }
  if (!has_passed_on_signals() || self_->must_yield()) return;
  const auto end = [this] {
    Process process(state_, *self_, services_);
    return work(process);
  }();
  tables_charge_.set(batch_.shot.chunks.size() * bytes_per_need + check_.footprint());
  if (!end) return;
  if (const auto* status = std::get_if<Status>(&*end)) return self_->exit(*status);
  const auto& [message, status] = std::get<Complaint>(*end);
  state_.scratch.reset();  // A signal may have cut a call short.
  self_->exec(make_speaker(services_, std::move(state_), message, status));
}

std::optional<std::variant<Status, Each::Complaint>> Each::work(Process& process) {
  if (!batch_.is_checked) {
    const room::Parsed<bool> is_checked = check_outputs(process);
    if (!is_checked) return Complaint{"need: " + is_checked.error(), need_usage_error};
    batch_.is_checked = *is_checked;
    self_->wake();
    return std::nullopt;
  }
  collect(process);
  queue_some(process);
  if (process.fuel <= 0) self_->wake();
  if (has_more_to_queue() || !unfinished_.empty()) return std::nullopt;
  return outcome();
}

room::Parsed<bool> Each::check_outputs(Process& process) {
  while (check_.done() < batch_.shot.chunks.size() && !batch_.shot.options.files.outputs.empty()) {
    if (process.fuel <= 0) return false;
    const room::Parsed<std::size_t> bytes = check_.check_next(batch_.shot, state_.settings->folder.path);
    if (!bytes) return tl::unexpected(bytes.error());
    process.burn(Process::bytes_per_fuel + *bytes);
  }
  check_ = {};
  return true;
}

bool Each::has_more_to_queue() const {
  return (batch_.children.size() < batch_.shot.chunks.size() || !batch_.due_again.empty()) &&
         !batch_.is_cut_short;
}

// Those inside another need cannot be named.
bool Each::replaces_needs() const { return !batch_.shot.options.retries && !room::room_of(*self_); }

void Each::queue_some(Process& process) {
  try {
    while (has_more_to_queue() && process.fuel > 0 && queue_next(process)) {
      process.fuel -= fuel_per_need + static_cast<std::int64_t>(process.effort.take());
    }
  } catch (const Suspended&) {
  } catch (const ShellError& error) {
    process.forget_answers();
    if (error.cause == too_many_agents || error.cause == out_of_processes)
      return services_.room.wake_soon(*self_);
    batch_.is_cut_short = true;
    batch_.trouble = error.message;
    self_->add_notice({.text = std::string(frames_never_queued), .forbids_success = false});
  }
}

// False if it must wait.
bool Each::queue_next(Process& process) {
  // A new one may be waiting for its folders.
  const bool is_new = batch_.children.size() < batch_.shot.chunks.size();
  const auto place = is_new ? static_cast<std::uint32_t>(batch_.children.size()) : batch_.due_again.back();
  const FrameSpan chunk = batch_.shot.chunks[place];
  room::NeedOptions options = batch_.shot.options_for(chunk);
  for (const auto* names : {&options.files.inputs, &options.files.outputs}) {
    for (const std::string& name : *names) process.burn(name.size());
  }
  process.burn(options.labels->log.size());
  options.terms.is_replaceable = replaces_needs();
  if (is_new) make_folders(process, options);
  if (batch_.children.empty()) catch_signals();
  std::vector<Text> command;
  for (const Text& word : state_.arguments.list()) {
    const bool is_plain = word.view().find('{') == std::string_view::npos;
    command.push_back(is_plain ? word : Text(frames::fill_in(word, chunk, chunk.first)));
    process.burn(command.back().size());
  }
  process.effort.add(options.files.inputs.size() + options.files.outputs.size());
  // The needs that are queued must be able to fork, or none would ever end.
  const Result<Vproc*> forked = self_->fork(make_need(process, std::move(options), command, batch_.is_own,
                                                      is_new ? Batch::Requeued{} : batch_.requeued.at(place)),
                                            {.leaves_places = !unfinished_.empty()});
  if (!forked) {
    // A signal comes first, or the node has just joined, or the job has all the processes that it may.
    services_.room.wake_soon(*self_);
    return false;
  }
  Vproc& need = **forked;
  Kernel::make_die_with_parent(need);
  for (int signal = 1; signal <= max_signal; ++signal) {
    const auto ignored = batch_.inherited->ignored.find(signal);
    need.set_disposition(
        signal, ignored == batch_.inherited->ignored.end() ? Disposition::default_action : ignored->second);
  }
  need.set_blocked(batch_.inherited->blocked);
  if (is_new) batch_.children.emplace_back();
  if (!is_new) batch_.due_again.pop_back();
  unfinished_[need.pid().number] = place;
  batch_.children[place].pid = need.pid().number;
  return true;
}

// A folder is asked about by its place among the need's, so the answer that is awaited outlasts a move.
void Each::make_folders(Process& process, const room::NeedOptions& options) {
  const std::set<std::string> wanted = frames::folders_of(options);
  if (wanted == made_folders_) return;
  for (auto folder = std::next(wanted.begin(), batch_.folders_made); folder != wanted.end(); ++folder) {
    const int error =
        process
            .ask([&] {
              const Settings& settings = *state_.settings;
              Io io = Io::stamp(local::ProvideFolder{process.absolute(*folder), settings.umask});
              return folder->starts_with('/') ? std::move(io) : std::move(io).within(settings.folder);
            })
            .error;
    if (error != 0) raise_error("cannot make the folder {}: {}", *folder, describe_errno(error));
    process.forget_answers();
    ++batch_.folders_made;
  }
  batch_.folders_made = 0;
  made_folders_ = wanted;
}

// Until it has a child, a signal does to it what it would to any process.
void Each::catch_signals() {
  if (batch_.inherited) return;
  batch_.inherited = Batch::Signals{.blocked = self_->blocked()};
  for (int signal = 1; signal <= max_signal; ++signal) {
    if (is_ignoring(self_->disposition(signal)))
      batch_.inherited->ignored[signal] = self_->disposition(signal);
    // The needs' statuses must be kept, even if our parent ignored SIGCHLD.
    self_->set_disposition(signal, signal == SIGCHLD ? Disposition::default_action : Disposition::caught);
  }
  self_->set_blocked(0);
}

// A program that has executed `need` may have left it children of its own.
void Each::collect(Process& process) {
  for (; process.fuel > 0; --process.fuel) {
    const Result<std::optional<Waited>> news = self_->wait({});
    if (!news || !*news) return;
    const auto place = unfinished_.extract((*news)->pid.number);
    if (!place) continue;
    batch_.children[place.mapped()] = {.has_succeeded = (*news)->status == Status::exited(0)};
    if ((*news)->status != status_of_requeued() || !replaces_needs()) continue;
    ++batch_.requeued.try_emplace(place.mapped(), Batch::Requeued{(*news)->pid}).first->second.runs;
    batch_.due_again.push_back(place.mapped());
  }
}

std::variant<Status, Each::Complaint> Each::outcome() const {
  std::vector<FrameNumber> failed;
  std::size_t all = 0;
  for (std::size_t place = 0; place < batch_.shot.chunks.size(); ++place) {
    const auto [first, last] = batch_.shot.chunks[place];
    const bool has_failed = place >= batch_.children.size() || !batch_.children[place].has_succeeded;
    for (std::int64_t frame = first; frame <= last; ++frame, ++all) {
      if (has_failed) failed.push_back(static_cast<FrameNumber>(frame));
    }
  }
  if (failed.empty()) return Status::exited(0);
  // A shell goes on after a Ctrl-C unless its child has died of that.
  if (batch_.shared_end != 0) return Status::killed(batch_.shared_end);
  std::ranges::sort(failed);
  return Complaint{fmt::format("{}need: {} of {} frames failed: {}.{}",
                               batch_.trouble.empty() ? "" : fmt::format("need: {}\n", batch_.trouble),
                               failed.size(), all, batch_.shot.name(), describe_frames(failed))};
}

// The youngest come first, or queued needs would begin in the room that the eldest leave. Meanwhile no child
// is reaped, so each PID is still its own.
bool Each::has_passed_on_signals() {
  for (std::optional<Batch::Passing>& passing = batch_.passing; passing || self_->has_signal();) {
    if (!passing) {
      take(*self_->take_signal());
      continue;
    }
    if (passing->is_calling && !self_->take_result()) return false;
    std::vector<std::uint32_t> pids;
    while (passing->left > 0 && pids.size() < kills_at_once) {
      if (const std::uint32_t pid = batch_.children[--passing->left].pid; pid != 0) pids.push_back(pid);
    }
    passing->is_calling = !pids.empty();
    if (passing->is_calling) {
      self_->kill_each(std::move(pids), passing->signal);
      self_->wake();
      return false;
    }
    passing.reset();
  }
  const std::uint8_t stop = std::exchange(batch_.told_to_stop_by, 0);
  if (stop == 0) return true;
  self_->set_disposition(stop, Disposition::default_action);
  self_->raise({.signal = stop, .uid = self_->job().uid});
  self_->wake();
  return false;
}

// What is sent to a group or a job reaches the needs by itself.
void Each::take(const SignalInfo& signal) {
  const bool is_ours_alone = signal.audience == SignalInfo::Audience::process;
  const bool is_heeded = !batch_.inherited->ignored.contains(signal.signal) &&
                         (batch_.inherited->blocked & bit_of(signal.signal)) == 0;
  const DefaultAction action = is_heeded ? default_action(signal.signal) : DefaultAction::ignore;
  // It would have ended those that are yet to be queued.
  if (signal.is_interrupt || action == DefaultAction::terminate) batch_.is_cut_short = true;
  if (!is_ours_alone && (is_heeded || signal.is_interrupt) && tells_job_to_end(signal.signal) &&
      batch_.shared_end == 0)
    batch_.shared_end = signal.signal;
  if (action == DefaultAction::stop && !self_->must_yield()) batch_.told_to_stop_by = signal.signal;
  // A SIGCONT for the whole group may have come to the needs before our SIGSTOP did.
  const bool ends_our_stop = signal.signal == SIGCONT && std::exchange(batch_.has_stopped_children, false);
  if (signal.signal == SIGCONT) batch_.told_to_stop_by = 0;
  if (is_ours_alone || ends_our_stop)
    batch_.passing = {signal.signal, static_cast<std::uint32_t>(batch_.children.size())};
}

bool Each::owes_sigstop() const {
  return !unfinished_.empty() && !batch_.has_stopped_children &&
         Kernel::sigstop_of(*self_) == SignalInfo::Audience::process;
}

// SIGSTOP cannot be caught, so it is passed on from the stop.
void Each::on_woken_while_stopped() {
  batch_.followed = services_.room.follow_parent(*self_, batch_.followed);
  Shell::on_woken_while_stopped();
  if (!has_passed_on_signals() || !owes_sigstop()) return;
  batch_.has_stopped_children = true;
  batch_.passing = {SIGSTOP, static_cast<std::uint32_t>(batch_.children.size())};
  self_->wake();
}

bool Each::is_passing_on_signals() const { return batch_.passing || self_->has_signal() || owes_sigstop(); }

// A drain may part it from a parent that stays, which it must then follow anew.
void Each::save(Writer& image, NodeId /*to*/) {
  if (services_.room.is_draining()) batch_.followed = no_node;
  save_image(image, state_, batch_, services_);
}

}  // namespace vproc::shell

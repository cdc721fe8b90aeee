#include "cli/foreground.h"

#include <fmt/core.h>
#include <termios.h>

#include <boost/asio/ip/host_name.hpp>
#include <cstring>
#include <filesystem>
#include <thread>

#include "base/callbacks.h"
#include "base/invariant.h"
#include "cli/emptied_output.h"
#include "cli/report.h"
#include "cli/result_file.h"
#include "cli/standard_descriptors.h"
#include "cli/table.h"
#include "client/lost_start.h"
#include "files/descriptor.h"

namespace vproc::cli {
namespace {

using client::Answer;

// Giving up would hang the job up, and a stall of the cluster must kill nobody.
const client::ClientOptions steadfast{.persistence = 30s, .outwait_stalls = true};
constexpr Duration refusal_pause = 200ms;
constexpr Duration slow_start = 15s;  // Longer than a verdict and an election of etcd's take.
constexpr const char* awaits_record =
    "waiting for the coordinators and their store (etcd) to record the job; their logs say what holds them "
    "up";
constexpr int prompt_refusals = 3, max_refusals = 50;
constexpr Duration input_period = 250ms;
constexpr Duration time_to_die = 80ms;  // With the answer's own patience, it leaves some of 300 ms.
constexpr Duration shell_linger = 300ms;
constexpr Duration reader_patience = 2s;  // For the last output of a job that was interrupted.

// The last link may lead to a file that is yet to be made.
std::string without_links(const std::string& path) {
  constexpr int most_links = 40;
  if (path.empty()) return path;
  std::error_code error;
  std::filesystem::path target = path;
  for (int links = 0; links < most_links && is_symlink(target, error); ++links)
    target = target.parent_path() / read_symlink(target, error);
  const std::string resolved = weakly_canonical(target, error).native();
  return error ? path : resolved;
}

Answer<JobId> latest_attempt(client::Client& cluster, JobId job) {
  for (int refusals = 0;; std::this_thread::sleep_for(refusal_pause)) {
    Answer<JobId> latest = cluster.call(client::FindLatestAttempt{job});
    if (latest || latest.error().error != Error::unavailable || ++refusals == max_refusals) return latest;
    cluster.move_on();
  }
}

// Gives the status of a job that has given 0 so far, as it then is for everybody.
int report_result(client::Client& cluster, JobId job, const ResultFile& result) {
  const bool has_repeats = result.has_repeats();
  if (has_repeats) ResultFile::warn_of_repeats();
  const Answer<int> status = cluster.call(client::ReportResult{job, has_repeats});
  return status ? *status : report(status.error(), fmt::format("job {}", job.number));
}

// A job that is going to be refused must not cost its output file's contents.
Answer<client::Done> ask_to_start_detached(client::Client& cluster, const client::StartJob& request) {
  std::error_code error;
  if (std::filesystem::file_size(request.output, error) != 0 && !error) {
    if (auto verdict = cluster.call(client::JudgeStart{request}); !verdict) return verdict;
  }
  return cluster.call(client::MayStart{request.launch.host, request.real_output});
}

// Here a file that cannot be written can be explained, and no job is started in vain.
net::Outcome<> prepare_output(const client::StartJob& request) {
  if (!request.output.empty()) return OutputFile(request.output).create(true);
  if (::access(".", W_OK) == 0) return {};
  return net::failure(fmt::format("cannot keep the job's output in {}: {}; name a file with --output",
                                  request.launch.directory, std::strerror(errno)));
}

}  // namespace

Foreground::Foreground(client::Client& cluster, Keys keys)
    : cluster_(cluster),
      keys_(keys),
      devices_(cluster.loop(), {.on_ready = [this] { streams_.on_ready(); },
                                .shell_is_reading = [this] { return shell_is_reading(); },
                                .wait = [this] { cluster_.wait(); }}),
      streams_(devices_,
               [this](const std::string& bytes) {
                 share_end_of_input();
                 cluster_.notify(client::StreamFrame{bytes});
               }),
      relay_(cluster, {.foreground = [this](int signal) { return offer_to_foreground(signal); },
                       .found_nobody = [this](Pgid group) { return give_keys_back(group); },
                       .handover = [this] { return handover(); },
                       .is_full_screen =
                           [this] {
                             return streams_.terminal_use().modes &&
                                    (streams_.terminal_use().modes->local & ICANON) == 0;
                           },
                       .interrupted = [this] { on_interrupt(); },
                       .suspending = [this](bool has_begun) { on_suspending(has_begun); },
                       .unheard = [this](bool has_begun) { on_suspending(has_begun); },
                       .stopping = [this] { devices_.restore_terminal(); },
                       .continued = [this] { devices_.resume_terminal(); },
                       .killing = [this] { leave_if_only_silence_is_left(); },
                       .exasperated = [this] { give_up(); }}),
      explainer_(cluster,
                 {.job = [this] { return job_; }, .own_reason = [this] { return reason_for_waiting(); }}) {
  cluster_.on_out_of_touch([this] { relay_.on_out_of_touch(); });
  cluster_.on_reconnect([this] { relay_.on_reconnect(); });
}

int Foreground::run_to_end() {
  bool seeks_permits = false;
  while (!is_done()) {
    if (status_ && output_closer_) output_closer_->stop();
    if (status_ && streams_.awaits_gateway() && !std::exchange(seeks_permits, true)) {
      seek_permits();
    } else if (devices_.wants_line()) {
      devices_.edit_line();
    } else {
      cluster_.wait();
    }
  }
  await_output_file();
  finish_earlier();
  const int status = finish();
  pass_on_ctrl_c();
  return status;
}

// A job may end before its output is in our file: if it is killed while we are stopped, or its node is lost.
void Foreground::seek_permits() {
  cluster_.start(
      client::SeekPermits{}, [this](const client::StreamFrame& frame) { streams_.receive(frame.bytes); },
      [this](const Answer<client::Done>&) { streams_.leave_gateway(); }, client::IfLost::repeat);
}

// The record of a job that has lost its first process or other work, once its next attempt has been decided.
// The cluster itself runs a detached job again, and nobody runs one that is stopped.
std::optional<JobRecord> Foreground::await_fate(int status) {
  const bool is_lost = has_lost_first_process_ && status == Status::node_failure().shell_code();
  if (!is_lost && !notices_.tell_of_lost_work()) return std::nullopt;
  for (bool has_warned = false; !was_interrupted_; std::this_thread::sleep_for(refusal_pause)) {
    const auto listed = cluster_.call(client::ListJobs{.job = job_});
    if (!listed && is_retryable(listed.error().error) && !cluster_.is_out_of_touch()) continue;
    if (!listed || listed->rows.empty() || was_interrupted_) break;
    const JobRecord& record = listed->rows.front().record;
    const bool is_held = record.awaits_successor() && record.is_stopped();
    if (!record.is_owed_rerun() && !is_held) return record;
    if (is_held && !std::exchange(has_warned, true))
      warn(fmt::format("the job is stopped: 'vp kill -s CONT --job {}' lets it run again", job_->number));
  }
  while (relay_.is_interrupting()) cluster_.wait();  // The signal is meant for any later attempt too.
  return std::nullopt;
}

// After a Ctrl-C, which has gone on to any attempt that the cluster had begun meanwhile. Another ends the
// wait.
int Foreground::await_last_attempt(int status) {
  const auto last = std::make_shared<std::optional<Answer<JobRecord>>>();
  cluster_.start(client::WaitJob{*job_}, [last](Answer<JobRecord> given) { *last = std::move(given); });
  for (was_interrupted_ = false; (!*last && !was_interrupted_) || relay_.is_interrupting();) cluster_.wait();
  if (!*last || !**last || (**last)->id == *job_) return status;
  report((**last)->notices);
  return (**last)->exit_code();
}

// If so, our streams are put back as they were.
bool Foreground::should_run_again(const JobRecord& lost) {
  if (lost.background || !lost.is_lost_with_retries()) return false;
  const bool has_anothers_input =
      lost.first_input_from && client::ClientToken{lost.first_input_from->second} != token_;
  const bool lacks_input = has_anothers_input || (streams_.has_taken_input() && !devices_.is_input_a_file());
  if (lacks_input)
    warn("the job is not run again, since it has read input that cannot be given to it a second time");
  const bool is_barred = lacks_input || streams_.lost_output() != 0;
  const bool keeps_half = !is_barred && !lost.has_lasting_output && !devices_.rewind_output();
  if (keeps_half)
    warn(
        "the job is not run again, since its stdout has been changed by another and cannot be cut back: use "
        ">> for a log");
  if (is_barred || keeps_half) {
    // This calls the next attempt off, so that nobody waits for it.
    cluster_.call(client::SendSignal{{client::random_name(), 1}, Scope::of(lost.id), SIGKILL});
    return false;
  }
  devices_.rewind_input();
  warn(fmt::format("running the job again (attempt {})", lost.attempt + 1));
  return true;
}

int Foreground::start(client::StartJob request, Keys keys) {
  return run_attempts(std::move(request), keys, steadfast);
}

// Each attempt has a connection of its own, so that nothing of the last one's can call into it. The last
// one's flag stays raised, or the cluster would take us to have exited, and call the next attempt off.
int Foreground::run_attempts(client::StartJob request, Keys keys, client::ClientOptions options,
                             net::Fd last_flag) {
  ResultFile result;
  Earlier earlier;
  for (;; options.heeds_vp_node = false) {
    auto cluster = client::Client::connect(options);
    if (!cluster) return report(cluster.error());
    std::unique_ptr<Foreground> attempt(new Foreground(**cluster, keys));
    Foreground& self = *attempt;
    request.client = self.token_;
    request.layout = self.streams_.layout();
    for (const int fd : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
      if (was_closed(fd)) request.layout.kinds[fd] = ClientLayout::Kind::closed;
    }
    if (auto& kind = request.layout.kinds[STDOUT_FILENO]; kind == ClientLayout::Kind::file && result.exists())
      kind = ClientLayout::Kind::result;
    request.logs = self.devices_.shared_logs();
    // On a file server our own appends could overwrite the job's.
    if (std::ranges::count(request.logs, STDERR_FILENO, &SharedLog::descriptor) != 0) self.warnings_.hold();
    request.has_terminal = self.devices_.lives_by_terminal();
    self.start_ = request;
    self.send_start();
    self.after(slow_start, [&self] {
      if (!self.job_ && !self.status_) warn(awaits_record);
    });
    self.earlier_ = std::exchange(earlier, {});
    self.serve_earlier();
    if (request.may_overlap && self.run_until_overlap()) {
      options.passport = (*cluster)->passport();
      request.follows = {*self.job_, self.token_};
      earlier = {std::move(*cluster), std::move(attempt)};
      continue;
    }
    const int status = self.run_to_end();
    const bool may_have_retries = request.retries > 0 || request.follows;
    const std::optional<JobRecord> lost = may_have_retries ? self.await_fate(status) : std::nullopt;
    if (!lost || !self.should_run_again(*lost))
      return request.checks_result && status == 0 ? report_result(**cluster, *self.job_, result) : status;
    if (lost->has_lasting_output) result.note_next_attempt();
    request.checks_result = result.has_several_attempts();
    options.passport = (*cluster)->passport();
    last_flag = std::move(self.flag_);
    request.follows = {lost->id, self.token_};
  }
}

int Foreground::attach(JobId job) {
  std::optional<FollowedFile> output;  // Of the last attempt. The next one appends to the same file.
  client::StartJob next{.launch = {.host = boost::asio::ip::host_name()}};
  client::ClientOptions options = steadfast;
  net::Fd last_flag;
  for (;;) {
    const auto cluster = client::Client::connect(options);
    if (!cluster) return report(cluster.error());
    const Answer<JobId> latest = latest_attempt(**cluster, job);
    if (!latest) return report(latest.error(), fmt::format("job {}", job.number));
    job = *latest;
    Foreground self(**cluster, Keys::foreground_group);
    self.job_ = job;
    self.streams_.treat_outputs_as_pipes();
    self.output_file_ = std::exchange(output, std::nullopt);
    self.follow_output();
    if (isatty(STDIN_FILENO) != 0)
      self.streams_.take_over(self.cluster_.call(client::RecallTerminal{job}).value_or(TerminalUse{}));
    self.send_attach();
    const int status = self.run_to_end();
    const std::optional<JobRecord> lost = self.await_fate(status);
    if (!lost && self.was_interrupted_ && self.has_lost_first_process_ && status != try_again)
      return self.await_last_attempt(status);
    options.heeds_vp_node = false;
    options.passport = (*cluster)->passport();
    if (lost && self.should_run_again(*lost)) {
      last_flag = std::move(self.flag_);
      next.follows = {lost->id, self.token_};
      break;
    }
    if (!lost || !lost->successor) return status;
    job = *lost->successor;
    output = std::exchange(self.output_file_, std::nullopt);
    if (output) output->expect_more();
    warn(fmt::format("the job runs again as job {}", job.number));
  }
  return run_attempts(std::move(next), Keys::foreground_group, options, std::move(last_flag));
}

void Foreground::send_start() {
  cluster_.start(client::MayStart{}, [this](const Answer<client::Done>& answer) {
    if (status_) return;
    if (answer) return send(*start_, client::IfLost::fail);
    if (answer.error().error == Error::unavailable) return on_failure(answer.error());
    status_ = report(answer.error(), "cannot start the job");
  });
}

void Foreground::send_attach() {
  start_.reset();
  if (is_on_record_) return send(client::ResumeJob{token_, *job_}, client::IfLost::repeat);
  send(client::AttachJob{token_, *job_}, client::IfLost::repeat);
}

template <class Request>
void Foreground::send(const Request& request, client::IfLost if_lost) {
  call_ = cluster_.start(request, std::bind_front(&Foreground::on_event, this),
                         std::bind_front(&Foreground::on_answer, this), if_lost);
}

// From now on another client in the job's record is a later one, from which we must not take the job back.
void Foreground::note_on_record() {
  is_on_record_ = true;
  cluster_.repeat_as(call_, client::ResumeJob{token_, *job_});
}

void Foreground::on_event(const client::JobEvent& event) {
  std::visit(Overloaded{[this](const client::Attached& attached) { on_attached(attached); },
                        [this](const client::StreamFrame& frame) { on_frame(frame.bytes); },
                        [this](const Notices& notices) { take(notices); },
                        [this](client::FirstProcessLost) { on_first_process_lost(); },
                        [this](client::Draining) { change_node([this] { cluster_.move_on(); }); }},
             event);
}

void Foreground::on_frame(std::string_view frame) {
  if (!streams_.receive(frame)) status_ = complain(final_no, "damaged output");
  share_terminal_use();
  const auto steps = streams_.take_shell_steps();
  if (steps.has_read) relay_.on_shell_has_read();
  relay_.send_kept_stop(steps.has_continued);
  // A script that sends itself SIGSTOP expects some other process to continue it.
  const int stop = streams_.take_stop();
  if (stop == SIGTSTP || (stop == SIGSTOP && group_for_keys())) relay_.follow_stop();
  if (keys_ == Keys::line_editor) leave_if_shell_has_ended();
}

void Foreground::share_end_of_input() {
  const client::NoteInput note{devices_.has_input_ended(), streams_.has_taken_input()};
  if (std::exchange(shared_input_, note) != note) cluster_.notify(note);
}

// A pipe may end while the job is not reading it.
void Foreground::watch_input() {
  share_end_of_input();
  if (devices_.is_pipe(Channel::input)) after(input_period, [this] { watch_input(); });
}

void Foreground::share_terminal_use() {
  if (shared_use_ == streams_.terminal_use()) return;
  shared_use_ = streams_.terminal_use();
  cluster_.notify(client::NoteTerminal{shared_use_});
}

void Foreground::on_attached(const client::Attached& attached) {
  if (!attached_once_ && !output_file_ && !attached.output.empty()) {
    const auto objection = objection_to_reading(attached.output, attached.output_host);
    if (objection) warn("the job's output is not shown, since " + *objection);
    if (!objection)
      output_file_.emplace(OutputFile(attached.output, attached.user, attached.output_as_named));
    follow_output();
  }
  if (!attached_once_ && attached.output.empty() && may_close_output())
    output_closer_.emplace(cluster_, devices_, streams_, attached.job, !start_ || start_->follows);
  job_ = attached.job;
  grace_ = attached.grace;
  shared_input_ = {};
  attached_once_ ? share_end_of_input() : watch_input();
  attached_once_ = true;
  if (start_ || is_on_record_) {
    note_on_record();
  } else {
    cluster_.start(
        client::ClientStops{false},
        [this](const Answer<client::Done>& stored) {
          if (stored) note_on_record();
        },
        client::IfLost::forget);
  }
  if (attached.output.empty()) cluster_.keep_elsewhere(client::StandBy{token_, *job_});
  shared_use_ = {};
  share_terminal_use();
  relay_.aim(attached);
}

// Not if a later attempt may need it, or our own messages go there.
bool Foreground::may_close_output() const {
  return devices_.is_pipe(Channel::output) && !devices_.lead_to_one_place(Channel::output, Channel::error) &&
         (!start_ || start_->retries == 0 || start_->follows);
}

void Foreground::follow_output() {
  copy_output();
  if (output_file_) after(OutputFile::poll_period, [this] { follow_output(); });
}

void Foreground::copy_output() {
  if (!output_file_ || output_file_->is_finished()) return;
  const auto copied = output_file_->copy();
  if (copied) return;
  if (copied.error() == OutputFile::reader_gone) {  // As `vp logs` ends. The job goes on.
    status_ = status_.value_or(Status::killed(SIGPIPE).shell_code());
  } else {
    notices_.add({copied.error()});
  }
  output_file_.reset();
}

void Foreground::await_output_file() {
  if (output_file_) output_file_->note_last_write();
  for (copy_output(); output_file_ && !output_file_->is_finished() && !drop_output_; copy_output()) {
    std::shared_ptr<void> watching;  // For a copy that is under way, `follow_output` wakes us.
    if (!output_file_->is_copying())
      watching = files::watch(cluster_.loop(), STDOUT_FILENO, Direction::out, [] {});
    cluster_.wait();
  }
}

void Foreground::on_answer(const Answer<Status>& answer) {
  if (status_) return;
  if (!answer) return on_failure(answer.error());
  has_lost_first_process_ = answer->kind == Status::Kind::node_failure;
  if (has_lost_first_process_)
    notices_.add({.text = std::string(first_process_lost), .forbids_success = false});
  status_ = answer->shell_code();
  has_died_of_sigint_ = *answer == Status::killed(SIGINT);
  relay_.on_job_ended();
  if (was_interrupted_) drop_output_unless_read();
}

void Foreground::drop_output_unless_read() {
  const auto progress = [this] {
    return devices_.output_taken() + (output_file_ ? output_file_->bytes_copied() : 0);
  };
  after(reader_patience, [this, progress, before = progress()] {
    if (progress() != before) return drop_output_unless_read();
    drop_output_ = true;
  });
}

void Foreground::on_failure(const client::Failure& failure) {
  if (failure.error == Error::unavailable && (attached_once_ || refusals_ < max_refusals)) {
    return change_node([this] {
      cluster_.leave_refusing_node();
      if (job_) {
        send_attach();
      } else {
        send_start();
      }
    });
  }
  if (failure.error == Error::outcome_unknown && start_ && job_) {
    return send_attach();
  }
  if (failure.error == Error::no_such_process && attached_once_) {
    status_ = complain(
        try_again, "the job's node was lost, and the job is not listed: it never began, or ended long ago");
    return;
  }
  status_ = report(failure, job_ ? fmt::format("job {}", job_->number) : "cannot start the job");
  if (failure.error == Error::refused) relay_.release();  // We may still have output to write.
  if (failure.error != Error::outcome_unknown) return;
  warn(job_ ? fmt::format("'vp wait {}' will give its status", job_->number)
            : "it may have begun, and if so is being hung up: see 'vp jobs'");
}

void Foreground::change_node(std::function<void()> change) {
  after(refusals_++ < prompt_refusals ? Duration() : refusal_pause, std::move(change));
}

void Foreground::take(const Notices& notices) {
  for (const Notice& notice : notices.all()) {
    if (!notice.is_prompt()) {
      notices_.add(notice);
      continue;
    }
    const bool is_new = told_.insert(notice.text).second;
    if (is_new) warn(printable(notice.describe()));
  }
}

bool Foreground::leader_has_terminal() const {
  const auto group = streams_.foreground();
  return !status_ && group && job_ && group->number == job_->number;
}

bool Foreground::shell_is_reading() const { return keys_ == Keys::line_editor && leader_has_terminal(); }

// A script with `set -m` gives the terminal to its commands too, but the keys are meant for all of its work.
std::optional<Pgid> Foreground::group_for_keys() const {
  const bool has_shell =
      keys_ == Keys::line_editor || (keys_ == Keys::foreground_group && streams_.terminal_use().has_prompted);
  return has_shell ? streams_.foreground() : std::nullopt;
}

bool Foreground::give_keys_back(Pgid gone) {
  if (keys_ == Keys::line_editor || streams_.terminal_use().shell != gone || streams_.foreground() != gone ||
      gone.number == job_->number)
    return false;
  streams_.forget_shell();
  return true;
}

// The shell is acting on a line, and the command that the user means to stop cannot take the signal yet. On
// one machine that lasts microseconds, but here it takes round trips.
SignalRelay::Handover Foreground::handover() const {
  using enum SignalRelay::Handover;
  if (!group_for_keys()) return none;
  if (streams_.awaits_continue()) return awaits_continue;
  return leader_has_terminal() && !streams_.is_input_awaited() ? busy : none;
}

std::optional<Pgid> Foreground::offer_to_foreground(int signal) {
  const auto group = group_for_keys();
  if (group && signal == SIGWINCH) devices_.resize();
  if (!group || signal == SIGWINCH) return group;
  // A file would be asked too, and its server may have stalled.
  termios modes{};
  const bool keeps_input = devices_.is_terminal(Channel::input) && tcgetattr(STDIN_FILENO, &modes) == 0 &&
                           (modes.c_lflag & NOFLSH) != 0;
  if (!keeps_input) streams_.discard_input();
  if (!keeps_input && (signal == SIGINT || signal == SIGTSTP || signal == SIGQUIT))
    devices_.discard_lines_ahead();
  if (signal == SIGINT) devices_.cancel_line();
  return group;
}

void Foreground::on_interrupt() {
  drop_output_ = status_.has_value();  // The job has ended, and only a stalled reader keeps us.
  was_interrupted_ = true;
  streams_.stop_awaiting_files(grace_ / 2);
  explainer_.start();
}

void Foreground::on_suspending(bool has_begun) {
  if (has_begun) explainer_.start();
  if (!has_begun && !was_interrupted_) explainer_.stop();
}

std::string Foreground::reason_for_waiting() const {
  if (streams_.awaits_gateway() && !cluster_.is_out_of_touch())
    return "the cluster to say whether another job appends to the file that takes this one's output";
  if (status_) return "the job's last output to be read. Another Ctrl-C drops it";
  if (cluster_.is_out_of_touch()) return "";
  return relay_.awaits_record_of_stop() ? "the cluster to record that the job is stopped, so that it is kept"
                                        : "";
}

void Foreground::on_first_process_lost() {
  if (std::exchange(has_lost_first_process_, true)) return;
  warn(fmt::format("{}; waiting for its others, which Ctrl-C ends", first_process_lost));
  ask_if_may_overlap();
}

// The SIGKILL goes on without us, and a silent node either takes it or has its verdict.
void Foreground::leave_if_only_silence_is_left() {
  const auto heard = [this](const Answer<std::string>& silent) {
    if (status_) return;
    if (!silent || silent->empty()) return leave_if_only_silence_is_left();
    drop_output_ = true;
    status_ =
        complain(try_again, fmt::format("the job waits only for {}. It will end by itself, and 'vp wait {}' "
                                        "will give its status",
                                        printable(*silent), job_->number));
  };
  after(time_to_die, [this, heard] {
    if (!status_) cluster_.start(client::ExplainJob{*job_, true}, heard, client::IfLost::repeat_early);
  });
}

void Foreground::give_up() {
  drop_output_ = true;
  if (status_) return;
  status_ = complain(try_again, "the cluster is not answering, so the job may not have ended: see 'vp jobs'");
}

// As with any shell, `exit` gives the terminal back at once, and leaves background commands running.
void Foreground::leave_if_shell_has_ended() {
  const bool had_terminal = std::exchange(shell_has_terminal_, streams_.foreground().has_value());
  if (!had_terminal || shell_has_terminal_) return;
  after(shell_linger, [this] {
    cluster_.start(client::DetachJob{}, [this](const Answer<JobRecord>& job) {
      if (!job || status_) return;
      take(job->notices);
      if (!job->ended)
        warn(fmt::format("job {0} goes on in the background; 'vp kill --job {0}' ends it", job_->number));
      status_ = job->status ? job->status->shell_code()
                            : complain(try_again, "the shell's status is not known yet: see 'vp jobs'");
    });
  });
}

void Foreground::after(Duration delay, std::function<void()> action) {
  const auto timer = std::make_shared<boost::asio::steady_timer>(cluster_.loop(), delay);
  timer->async_wait([timer, action = std::move(action)](auto) { action(); });
}

bool Foreground::is_done() const { return status_ && (drop_output_ || streams_.is_flushed()); }

// We tell of output that we could not write ourselves, with the cause.
void Foreground::drop_own_notice() {
  const Notices given = std::exchange(notices_, {});
  for (const Notice& notice : given.all()) {
    if (notice.text != output_refused || streams_.lost_output() == 0) notices_.add(notice);
  }
}

int Foreground::finish() {
  const bool has_dropped = !streams_.is_flushed() || (output_file_ && !output_file_->is_finished());
  if (has_dropped)
    notices_.add({"some of the job's output was lost, as vp was ended before it had been read"});
  if (!has_dropped)
    devices_.shared_logs();  // What this machine appends next must come after the job's lines.
  warnings_.release();
  int lost = streams_.lost_output();
  if (const auto flushed = has_dropped ? OrErrno<void>() : devices_.flush(); !flushed) lost = flushed.error();
  if (lost != 0) notices_.add({fmt::format("some of the job's output was lost: {}", std::strerror(lost))});
  if (streams_.has_failed_stalled_write())
    notices_.add(
        {"a write failed after the job was interrupted, since the server of its output had stalled"});
  if (!devices_.leave_input())
    notices_.add(
        {"lines of the job's input were skipped or repeated, since another process read the same open file "
         "meanwhile: give each its own, or use a pipe"});
  drop_own_notice();
  report(notices_);
  while (!warnings_.is_empty() && !drop_output_) cluster_.wait();
  warnings_.write_or_drop();
  return notices_.exit_code(*status_);
}

// A shell abandons its loop or its line only if the command dies of the Ctrl-C. A session's leader has no
// such shell.
void Foreground::pass_on_ctrl_c() {
  if (!has_died_of_sigint_ || !relay_.had_ctrl_c() || getsid(0) == getpid()) return;
  devices_.restore_terminal();
  sigset_t only;
  sigemptyset(&only);
  sigaddset(&only, SIGINT);
  std::raise(SIGINT);
  sigprocmask(SIG_UNBLOCK, &only, nullptr);
}

int start_detached(client::StartJob request) {
  const auto connected = client::Client::connect();
  if (!connected) return report(connected.error());
  client::Client& cluster = **connected;
  request.detached = true;
  request.real_output = without_links(request.output);

  std::optional<client::Attached> job;
  std::optional<Answer<Status>> answer;
  int refusals = 0;
  bool may_have_begun = false;
  std::optional<net::Outcome<>> prepared;
  std::optional<EmptiedOutput> emptied;
  NodeId asked{};
  const auto send = [&] {
    const Answer<client::Done> may_start = ask_to_start_detached(cluster, request);
    may_have_begun = may_start.has_value();
    if (!may_have_begun) {
      answer = tl::unexpected(may_start.error());
      return;
    }
    if (!prepared) emptied.emplace(request.output);
    if (!prepared) prepared = prepare_output(request);
    if (!*prepared) return;
    request.client = client::ClientToken{client::random_name()};
    asked = cluster.node();
    cluster.start(
        request,
        [&](const client::JobEvent& event) {
          if (const auto* attached = std::get_if<client::Attached>(&event)) job = *attached;
          if (const auto* warnings = std::get_if<Notices>(&event)) report(*warnings);
        },
        [&](Answer<Status> given) { answer = std::move(given); }, client::IfLost::fail);
  };
  boost::asio::steady_timer patience(cluster.loop(), slow_start);
  patience.async_wait([](boost::system::error_code cancelled) {
    if (!cancelled) warn(awaits_record);
  });
  for (send(); !job;) {
    if (prepared && !*prepared) return complain(final_no, prepared->error());
    if (!answer) cluster.wait();
    if (!answer || job) continue;
    client::Failure failure = answer->error();
    if (may_have_begun && failure.error == Error::outcome_unknown && !cluster.is_out_of_touch()) {
      const auto found = client::find_lost_start(cluster, asked, request.client);
      if (found && *found) {
        job = {(*found)->id, request.grace, (*found)->output};
        break;
      }
      if (found) failure.error = Error::unavailable;
    }
    if (failure.error != Error::unavailable || ++refusals > max_refusals) {
      if (emptied && failure.error != Error::outcome_unknown) emptied->put_back();
      return report(failure, may_have_begun && failure.error == Error::outcome_unknown
                                 ? "the job may have begun"
                                 : "cannot start the job");
    }
    answer.reset();
    if (refusals > prompt_refusals) std::this_thread::sleep_for(refusal_pause);
    cluster.move_on();
    send();
  }
  // So that it is there when we return, though the job may not have opened it yet.
  if (const auto made = OutputFile(job->output).create(false); !made) warn(made.error());
  fmt::print("{}\n", job->job.number);
  return success;
}

}  // namespace vproc::cli

// What `need --keep` adds to a Retrier and to its attempts: docs/internals/keepers.md.
#include <fcntl.h>
#include <fmt/core.h>

#include <filesystem>

#include "mounts/mount.h"
#include "room/vigils.h"
#include "shell/retrier.h"
#include "ties/locality.h"

namespace vproc::shell {
namespace {

constexpr std::size_t most_signals_for_frame = 1024;

SignalMask waits_for_frame() {
  SignalMask signals = 0;
  for (int signal = 1; signal <= max_signal; ++signal) {
    const bool acts_on_need = signal == SIGKILL || signal == SIGCHLD || signal == SIGCONT ||
                              asks_to_end(signal) || default_action(signal) == DefaultAction::stop;
    if (!acts_on_need) signals |= bit_of(signal);
  }
  return signals;
}

}  // namespace

// Nothing refreshes the frame's calls, so all that came before its need must have left the caches. It waits
// first beside its parent, with no room, and then for whatever longer its own machine takes.
bool Waiter::has_outlasted_caches() {
  KeptLauncher* keepers = services_.options.keepers;
  const Duration longest = keepers != nullptr ? keepers->cache_time() : Duration();
  if (wish_.terms.keeping->waited >= longest) return true;
  if (cache_timer_ != nullptr && cache_timer_->is_set()) return false;
  cache_timer_ = std::make_unique<Timer>(services_.timers, [this, longest] {
    wish_.terms.keeping->waited = longest;
    self_->wake();
  });
  cache_timer_->set(longest - wish_.terms.keeping->waited);
  return false;
}

bool Waiter::may_ask_to_be_kept() {
  const Tenancy* tenancy = Kernel::tenancy_of(*self_);
  if (!wish_.terms.keeping || (tenancy != nullptr && !tenancy->is_on_its_way && !tenancy->is_stray))
    return true;
  const std::optional<Keeping::Left>& left = wish_.terms.keeping->left;
  if (!left) return has_outlasted_caches();
  services_.room.vigils().send_to_frame(*self_, *left);
  return has_room_here() && left->host.node == self_->node();
}

// For a need that has its room. A frame that goes on has the stamps of its own start.
bool Waiter::has_stamped_kept_inputs() {
  if (!wish_.terms.keeping || wish_.terms.keeping->left || !has_room_here()) return true;
  if (wish_.deed) {
    wish_.terms.keeping->inputs = wish_.deed->inputs;
    return true;
  }
  const auto stamps = checks_.look_at_inputs(as_subject(), local::Stamp::Purpose::inputs);
  if (stamps) wish_.terms.keeping->inputs = *stamps ? std::optional(**stamps) : std::nullopt;
  return stamps.has_value();
}

std::string Waiter::log_of_need() const {
  const std::string& log = wish_.labels.or_blank().log;
  const ties::Locality* locality = services_.options.locality;
  if (!wish_.terms.keeping || log.empty() || locality == nullptr) return {};
  const std::string path = std::filesystem::path(state_.settings->folder.path) / log;
  const std::string normal = ties::normal_path(path);
  const bool is_shared = !descriptor_named_by(normal) && !mounts::is_kernels(normal) &&
                         !locality->places().is_local(normal) && !locality->places().is_at_home(normal);
  return is_shared ? path : "";
}

// A cut that caught an append of this machine's would force a discard, which costs each frame that is using a
// file. All appends to a log are made by the first node to open it, so the need opens it first.
bool Waiter::has_log_away() {
  if (!has_room_here() || log_of_need().empty()) return true;
  return services_.room.evictions().has_need_opened_log(*self_);
}

// If it cannot be opened, the attempt says so.
bool Retrier::has_opened_log() {
  if (log_ == nullptr) log_ = std::make_unique<Log>();
  if (log_->stream) return true;
  if (!log_->opening) {
    log_->opening = Io::open(log_of_need(), O_WRONLY | O_APPEND | O_CREAT | O_NONBLOCK,
                             0666 & ~state_.settings->umask, {});
  }
  const std::optional<IoResult> opened = services_.streams.poll(log_->opening, *self_);
  if (opened) log_->stream = opened->stream;
  return opened.has_value();
}

// A heir gets only the rest of the frame's output, so that must be as little missed as a skipped need's.
bool Waiter::may_have_note() const {
  return wish_.terms.keeping && wish_.deed && wish_.deed->may_be_skipped &&
         frames::KeptNotes::are_for(self_->job());
}

bool Waiter::has_written_note() {
  if (!may_have_note() || wish_.terms.keeping->left || !has_room_here()) return true;
  if (note_ == nullptr) {
    note_ = std::make_unique<ForNote>();
    note_->own = {.jobs_attempt = self_->job().attempt,
                  .need = self_->ppid(),
                  .command = wish_.deed->digest,
                  .hold = Kernel::tenancy_of(*self_)->hold,
                  .node = self_->node(),
                  .machine = services_.room.machine_of(self_->node()),
                  .began = services_.room.wall_time(),
                  .inputs = wish_.deed->inputs,
                  .folder = state_.settings->folder.path,
                  .outputs = wish_.files.outputs,
                  .outputs_before = *wish_.deed->outputs_before,
                  .tmpdir = self_->job().tmpdir};
  }
  // Its room may have been taken back meanwhile, and other room granted.
  if (!note_->is_done) note_->is_done = note_->calls.write(as_subject(), *note_->own);
  if (!note_->is_done || note_->own->hold == Kernel::tenancy_of(*self_)->hold) return note_->is_done;
  note_.reset();
  return has_written_note();
}

bool Waiter::has_followed_note() {
  if (note_ == nullptr) note_ = std::make_unique<ForNote>();
  const Box<Keeping>& keeping = wish_.terms.keeping;
  if (!note_->earlier) note_->earlier = note_->calls.take_over(as_subject(), *wish_.deed, bool{keeping});
  if (!note_->earlier) return false;
  const std::optional<frames::KeptNote>& note = note_->earlier->note;
  if (!note || note_->is_done) return true;
  const auto now = services_.room.wall_time();
  const room::Vigil vigil{.hold = note->hold,
                          .claimant = room::Claimant::of(self_->pid(), self_->job(), /*has_outputs=*/true),
                          .host = {note->node},
                          .machine = note->machine,
                          .keeping = {.patience = keeping.or_blank().patience, .inputs = note->inputs},
                          .began = services_.timers.now() - (now - std::min(note->began, now))};
  note_->is_done = services_.room.vigils().inherit(vigil, note_->earlier->objection);
  if (!note_->is_done) services_.room.wake_soon(*self_);
  return note_->is_done;
}

bool Waiter::has_seen_to_earlier_frame() {
  const Job& job = self_->job();
  if (wish_.has_sought_note || wish_.is_attempt || !wish_.deed || job.attempt < 2 ||
      !frames::KeptNotes::are_for(job))
    return true;
  if (!has_followed_note()) return false;
  if (const std::optional<frames::KeptNote>& note = note_->earlier->note) {
    if (const room::Vigil* vigil = services_.room.vigils().of(self_->pid())) {
      if (!can_go_on(*vigil)) return false;
      wish_.deed->outputs_before = note->outputs_before;
      self_->add_notice({.text = "a kept frame went on in the job's next attempt",
                         .forbids_success = false,
                         .nodes = {note->node}});
    } else if (!note_->calls.remove(as_subject())) {
      return false;
    }
  }
  checks_ = {};
  note_.reset();
  return wish_.has_sought_note = true;
}

bool Waiter::can_go_on(const room::Vigil& vigil) {
  if (vigil.is_forsaken || vigil.state != room::Vigil::State::found) return false;
  const auto stamps = checks_.look_at_inputs(as_subject(), local::Stamp::Purpose::inputs);
  if (!stamps) return false;
  if (!*stamps || **stamps != vigil.keeping.inputs) {
    services_.room.vigils().forsake(self_->pid(), "a file of its -i has changed, or could not be looked at");
    return false;
  }
  Keeping& keeping = *wish_.terms.keeping;
  keeping.inputs = **stamps;
  keeping.left = {vigil.hold, vigil.host, vigil.ran};
  return true;
}

// For a need whose frame has ended or been given up. After a Ctrl-C the job has no next attempt.
bool Retrier::has_removed_note() {
  if (!wish_.has_note || wish_.terms.keeping->left || Kernel::is_interrupted(*self_)) return true;
  if (note_ == nullptr) note_ = std::make_unique<ForNote>();
  if (!note_->calls.remove(as_subject())) return false;
  note_.reset();
  wish_.has_note = false;
  return true;
}

std::optional<std::string> Retrier::awaited_machine() const {
  const bool may_await = attempts().is<frames::Awaiting>() || (attempts().begun() == 0 && note_ != nullptr);
  const room::Vigil* vigil = may_await ? services_.room.vigils().of(self_->pid()) : nullptr;
  if (vigil == nullptr) return std::nullopt;
  return fmt::format("waiting for machine {}, which has its frame", vigil->machine);
}

// It has moved, and its frame's node may have failed before it knew where to.
bool Retrier::may_have_missed_frame() const { return wish_.has_note && !has_been_here_; }

// A living host that has reported the attempt's end keeps its frame only until it knows that we have that.
bool Retrier::may_have_frame_after(Status status) {
  room::Vigils& vigils = services_.room.vigils();
  const room::Vigil* vigil = vigils.of(self_->pid());
  if (status == Status::node_failure())
    return vigil != nullptr || vigils.was_evicted(self_->pid()) || may_have_missed_frame();
  if (vigil == nullptr || vigil->state != room::Vigil::State::watching) return vigil != nullptr;
  vigils.forsake(self_->pid(), "");
  return false;
}

// The frame lives, so a signal that finds no attempt is kept for the one that goes on with it. One that ends
// or stops the need has been heeded by that.
void Retrier::keep_for_frame(const SignalInfo& signal) {
  const bool is_kept_already =
      signal.signal < SIGRTMIN &&
      std::ranges::count(signals_for_frame_, signal.signal, &SignalInfo::signal) != 0;
  if (wish_.terms.keeping && (waits_for_frame() & bit_of(signal.signal)) != 0 && !is_kept_already &&
      signals_for_frame_.size() < most_signals_for_frame)
    signals_for_frame_.push_back(signal);
}

// Until the attempt has its frame, a signal would act on the attempt itself.
void Retrier::hand_over_signals(Vproc& attempt, bool goes_on) {
  const std::vector<SignalInfo> signals = std::exchange(signals_for_frame_, {});
  if (!goes_on) return;
  attempt.set_blocked(attempt.blocked() | waits_for_frame());
  for (const SignalInfo& signal : signals) attempt.raise(signal);
}

void Retrier::await_frame() {
  room::Vigils& vigils = services_.room.vigils();
  if (may_have_missed_frame() && vigils.of(self_->pid()) == nullptr && !has_followed_note()) return;
  note_.reset();
  has_been_here_ = true;
  const room::Vigil* vigil = vigils.of(self_->pid());
  if (vigil == nullptr) {
    checks_ = {};
    signals_for_frame_.clear();
    return raise(frames::FrameLost{vigils.take_eviction(self_->pid())});
  }
  // An attempt that could not reach it has ended otherwise.
  if (attempts().last_status() != Status::node_failure() || attempts().has_order())
    vigils.forsake(self_->pid(), "");
  if (vigil->is_forsaken || vigil->state != room::Vigil::State::found) return;
  // A piece of its output may be repeated, as all of it would be in a fresh run.
  if (!result_.check(services_.streams, *self_, state_.descriptors, wish_.result)) return;
  if (!can_go_on(*vigil)) return;
  wish_.marks.clear();  // Whatever it has written to its stdout is a log's.
  raise(frames::FrameFound{});
}

void Retrier::hand_over_frame(Wish& attempt) {
  if (!attempt.terms.keeping || !attempt.terms.keeping->left) return;
  const Keeping& keeping = *attempt.terms.keeping;
  attempt.dependence = Dependence::none;
  attempt.may_resume = false;
  if (attempt.deed) attempt.deed->inputs = *keeping.inputs;
  if (std::optional<Duration>& timeout = attempt.terms.timeout)
    timeout = std::max(*timeout - keeping.left->ran, Duration());
}

}  // namespace vproc::shell

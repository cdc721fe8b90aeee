#include "base/invariant.h"
#include "native/move/shell_exec.h"
#include "native/process/process.h"

namespace vproc::native {

void RemoteVproc::not_for_programs() {
  INVARIANT(false, "a real program has made a call that is not relayed to its daemon");
  std::abort();
}

// Changes in the handling of signals are gathered, and go ahead of whatever might depend on them.
void RemoteVproc::send_handling() {
  if (handling_ == sent_handling_) return;
  sent_handling_ = handling_;
  services_.daemon.tell(bridge::SetHandling{key_, handling_});
}

template <class Message>
void RemoteVproc::tell(const Message& message) {
  send_handling();
  services_.daemon.tell(message);
}

template <class Question>
typename Question::Answer RemoteVproc::ask(const Question& question) {
  send_handling();
  return services_.daemon.ask(question);
}

void RemoteVproc::confirm_handling() { ask(bridge::Identify{key_}); }

const Job& RemoteVproc::job() const { return services_.agent.job(); }

const bridge::Identify::Answer& RemoteVproc::identity() const {
  if (!identity_) identity_ = services_.daemon.ask(bridge::Identify{key_});
  return *identity_;
}

// The child is made before the question, since news of it may come ahead of the answer.
Result<Vproc*> RemoteVproc::fork(std::unique_ptr<Pproc> child, const ForkOptions& options,
                                 bool signals_deferred) {
  return fork_sharing(std::move(child), options, signals_deferred, {});
}

Result<Vproc*> RemoteVproc::fork_sharing(std::unique_ptr<Pproc> child, const ForkOptions& options,
                                         bool signals_deferred, std::vector<SignalInfo> shared) {
  RemoteVproc& born = services_.add_child();
  const NodeId seat = process_->seats.offer();
  const auto answer =
      ask(bridge::Fork{key_, born.key_, signals_deferred ? pending_ : 0, seat, options.as_sibling,
                       options.exit_signal, std::move(shared), options.thread});
  if (answer.error) {
    services_.forget(born.key_);
    return fail(*answer.error);
  }
  born.pid_ = answer.child;
  born.node_ = node_;
  born.is_tenant_ = is_tenant_;
  born.counted_ = counted_;
  born.handling_ = born.sent_handling_ = handling_;
  born.adopt(std::unique_ptr<Process>(static_cast<Process*>(child.release())));
  process_->seats.give(*born.process_, answer.place, !options.as_sibling);
  born.wake();
  fruitless_wait_.reset();
  is_childless_ = false;
  return &born;
}

void RemoteVproc::note_exec() {
  const bool is_to_be_kept = is_tenant_ && process_->services().is_on_jobs_model;
  tell(bridge::Executed{key_, process_->command(), is_to_be_kept ? execution_of(*process_).path : ""});
  if (sender) tell(bridge::Copied{key_, sender->transfer(), false});
  sender.reset();
}

void RemoteVproc::note_signal(int signal, SignalNews news) {
  tell(bridge::NoteSignal{key_, static_cast<std::uint8_t>(signal), news});
}

void RemoteVproc::note_key_look() { tell(bridge::NoteKeyLook{key_}); }

void RemoteVproc::note_fifo(const std::string& path, bool is_made) {
  if (is_tenant_) tell(bridge::NoteFifo{key_, path, is_made});
}

// The core ignores the exit of a copy that has not landed. That exits when it is first run.
void RemoteVproc::exit(Status status) {
  if (order_ == bridge::Order::prepare || has_exited_) return;
  has_exited_ = true;
  tell(bridge::Exit{key_, status, process_ != nullptr && process_->traits.is_in_pid_namespace});
  wake();
}

void RemoteVproc::add_usage(const Usage& usage) { tell(bridge::AddUsage{key_, usage}); }

void RemoteVproc::add_notice(const Notice& notice) {
  tell(bridge::AddNotice{key_, notice.text, notice.forbids_success});
}

void RemoteVproc::set_parent_death_signal(int signal) {
  tell(bridge::SetParentDeathSignal{key_, static_cast<std::uint8_t>(signal)});
}

void RemoteVproc::set_subreaper(bool is_subreaper) {
  tell(bridge::Call{key_, bridge::call::SetSubreaper{is_subreaper}});
}

void RemoteVproc::set_user(const UserIds& user) { tell(bridge::SetUser{key_, user}); }

Result<std::optional<Waited>> RemoteVproc::wait(const WaitFor& what) {
  if (is_childless_) return fail(Error::no_children);
  std::string question = encode(what);
  if (fruitless_wait_ == question) return std::nullopt;
  const auto answer = ask(bridge::Wait{key_, what});
  if (answer.error) return fail(*answer.error);
  if (answer.child) services_.outflow.forget_pipes_allowances();
  fruitless_wait_ = answer.child ? std::nullopt : std::optional(std::move(question));
  is_childless_ = answer.was_last;
  return answer.child;
}

void RemoteVproc::set_child_flags(bool no_stop_signals, bool no_zombies) {
  tell(bridge::SetChildFlags{key_, no_stop_signals, no_zombies});
}

std::optional<SignalInfo> RemoteVproc::take_signal_in(SignalMask wanted) {
  if ((pending_ & wanted) == 0) return std::nullopt;
  if (!next_signal_ || (bit_of(next_signal_->info.signal) & wanted) == 0) {
    pending_ &= ~wanted;  // Unless the State that comes with the answer says otherwise.
    return ask(bridge::TakeSignal{key_, wanted});
  }
  const NextSignal taken = *std::exchange(next_signal_, std::nullopt);
  pending_ = taken.others;
  ++signals_taken_;
  tell(bridge::TookSignal{key_, taken.info.signal});
  return taken.info;
}

std::optional<SignalInfo> RemoteVproc::take_first_signal_if_in(SignalMask wanted) {
  if (!next_signal_) ask(bridge::TakeSignal{key_, 0});  // The State that comes with the answer names it.
  if (!next_signal_ || order_ != bridge::Order::run) return std::nullopt;
  return take_signal_in(wanted & bit_of(next_signal_->info.signal));
}

void RemoteVproc::raise(const SignalInfo& info) { ask(bridge::Raise{key_, info.signal}); }

void RemoteVproc::kill(Scope target, int signal, std::optional<std::uint64_t> value, SignalForm form) {
  tell(bridge::Call{key_, bridge::call::Kill{target, signal, value, form}});
}

void RemoteVproc::setpgid(std::uint32_t pid, std::uint32_t pgid) {
  tell(bridge::Call{key_, bridge::call::SetGroup{pid, pgid}});
}

void RemoteVproc::setsid() { tell(bridge::Call{key_, bridge::call::SetSession{}}); }

void RemoteVproc::migrate(std::uint32_t pid, NodeId to) {
  if (pid != 0) not_for_programs();
  tell(bridge::Call{key_, bridge::call::Migrate{to}});
}

void RemoteVproc::inspect_group(std::uint32_t pgid) {
  tell(bridge::Call{key_, bridge::call::InspectGroup{pgid}});
}

void RemoteVproc::inspect(std::uint32_t pid) { tell(bridge::Call{key_, bridge::call::Inspect{pid}}); }

void RemoteVproc::ask_for_ppid() { tell(bridge::Call{key_, bridge::call::AskForPpid{}}); }

void RemoteVproc::report_exec() { tell(bridge::Call{key_, bridge::call::ReportExec{}}); }

void RemoteVproc::ask_if_orphaned() { tell(bridge::Call{key_, bridge::call::AskIfOrphaned{}}); }

void RemoteVproc::note(TieNews news) {
  if (const auto* seen = std::get_if<Surroundings>(&news)) {
    std::string encoded = encode(*seen);
    if (encoded == sent_surroundings_) return;
    sent_surroundings_ = std::move(encoded);
  }
  tell(bridge::Note{key_, std::move(news)});
}

void RemoteVproc::seek(const Sought& sought) { tell(bridge::Call{key_, sought}); }

bridge::VisitHome::Answer RemoteVproc::visit_home(const Stream& file, bool takes_descriptor) {
  return ask(bridge::VisitHome{key_, RemoteStreams::key_of(file), takes_descriptor});
}

std::optional<Vproc::CallResult> RemoteVproc::take_result() { return std::exchange(result_, std::nullopt); }

}  // namespace vproc::native

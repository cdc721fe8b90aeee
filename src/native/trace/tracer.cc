#include "native/trace/tracer.h"

#include <sys/ptrace.h>
#include <sys/resource.h>
#include <sys/signalfd.h>
#include <sys/wait.h>

#include <atomic>

namespace vproc::native {
namespace {

std::atomic<pid_t> tracing_thread = 0;

// For another thread that does not block the signal.
void pass_on_sigchld(int) {
  const int saved = errno;
  tgkill(getpid(), tracing_thread, SIGCHLD);
  errno = saved;
}

int read_sigchld_from_descriptor() {
  const sigset_t sigchld = Tracer::block_sigchld();
  tracing_thread = gettid();
  struct sigaction action {};
  action.sa_handler = pass_on_sigchld;
  action.sa_flags = SA_RESTART;
  sigaction(SIGCHLD, &action, nullptr);
  return signalfd(-1, &sigchld, SFD_CLOEXEC | SFD_NONBLOCK);
}

Status decode_end(int status) {
  if (WIFEXITED(status)) return Status::exited(WEXITSTATUS(status));
  return WCOREDUMP(status) ? Status::dumped_core(WTERMSIG(status)) : Status::killed(WTERMSIG(status));
}

Stop decode_stop(int status, const rusage& used) {
  using enum Stop::Kind;
  if (!WIFSTOPPED(status)) return {.kind = ended, .status = decode_end(status), .usage = usage_in(used)};
  switch (status >> 16) {
    case 0: break;
    case PTRACE_EVENT_SECCOMP: return {trapped};
    case PTRACE_EVENT_STOP: return {parked, WSTOPSIG(status) == SIGTRAP ? 0 : WSTOPSIG(status)};
    case PTRACE_EVENT_EXEC: return {executed};
    case PTRACE_EVENT_EXIT: return {exiting};
    default: return {cloned};
  }
  return WSTOPSIG(status) == (SIGTRAP | 0x80) ? Stop{call_boundary} : Stop{signalled, WSTOPSIG(status)};
}

// 0 if the thread has been killed since it stopped at its clone. The message is then missing, or is its exit
// status.
pid_t child_named_by(pid_t tid) {
  unsigned long child = 0;
  siginfo_t stop{};
  if (ptrace(PTRACE_GETEVENTMSG, tid, nullptr, &child) != 0 ||
      ptrace(PTRACE_GETSIGINFO, tid, nullptr, &stop) != 0)
    return 0;
  const int event = stop.si_code >> 8;
  const bool is_clone =
      event == PTRACE_EVENT_FORK || event == PTRACE_EVENT_VFORK || event == PTRACE_EVENT_CLONE;
  return is_clone ? static_cast<pid_t>(child) : 0;
}

// Unlike `kill`, this does nothing if the tracee is not the first thread of its process.
void kill_if_leader(pid_t tid) { tgkill(tid, tid, SIGKILL); }

}  // namespace

Tracer::Tracer(boost::asio::io_context& io, std::function<void()> on_ready)
    : on_ready_(std::move(on_ready)),
      children_changed_(io, read_sigchld_from_descriptor()),
      listeners_(io, [this](pid_t tid, Question question) {
        stops_.emplace_back(tid, Stop{.kind = Stop::Kind::asked, .question = std::move(question)});
        on_ready_();
      }) {
  await_children();
}

sigset_t Tracer::block_sigchld() {
  sigset_t sigchld;
  sigemptyset(&sigchld);
  sigaddset(&sigchld, SIGCHLD);
  pthread_sigmask(SIG_BLOCK, &sigchld, nullptr);
  return sigchld;
}

Tracer::~Tracer() {
  dismiss_strangers();
  signal(SIGCHLD, SIG_DFL);
}

void Tracer::await_children() {
  children_changed_.async_wait(children_changed_.wait_read, [this](const boost::system::error_code& error) {
    if (error) return;
    std::array<signalfd_siginfo, 2> taken;  // The process's, and this thread's.
    std::ignore = read(children_changed_.native_handle(), taken.data(), sizeof taken);
    has_child_news_ = true;
    await_children();
    on_ready_();
  });
}

void Tracer::collect(pid_t tid, Stop stop) {
  if (stop.kind == Stop::Kind::cloned) {
    stop.child = child_named_by(tid);
    if (stop.child == 0) return;  // The thread's end follows, and its child stays a stranger.
  }
  if (const auto known = tracees_.find(tid); known != tracees_.end()) known->second->on_collected(stop.kind);
  stops_.emplace_back(tid, std::move(stop));
}

void Tracer::dispatch() {
  int status = 0;
  rusage used{};
  while (has_child_news_) {
    const pid_t tid = wait4(has_other_groups_ ? -1 : 0, &status, __WALL | WNOHANG, &used);
    has_child_news_ = tid > 0;
    if (tid > 0) collect(tid, decode_stop(status, used));
  }
  while (!stops_.empty()) {
    const pid_t tid = stops_.front().first;
    const Stop stop = std::move(stops_.front().second);
    stops_.pop_front();
    if (stop.kind == Stop::Kind::ended || stop.kind == Stop::Kind::executed) page_map_.forget(tid);
    if (const auto known = tracees_.find(tid); known != tracees_.end()) {
      Strand* strand = &known->second->strand();
      strand->run([=, this] { report(tid, strand, stop); });
    } else if (stop.kind == Stop::Kind::exiting) {
      report(tid, nullptr, stop);
    } else if (stop.kind != Stop::Kind::asked) {  // If it is, we have killed it since.
      strangers_[tid] = {stop, next_birth_};
    }
  }
  dismiss_strangers();
}

// The tracee may have gone while the stop waited on its strand.
void Tracer::report(pid_t tid, const Strand* strand, const Stop& stop) {
  const auto known = tracees_.find(tid);
  if (known != tracees_.end() && &known->second->strand() == strand) known->second->report(stop);
  if (stop.kind == Stop::Kind::exiting) ptrace(PTRACE_CONT, tid, nullptr, nullptr);
}

void Tracer::add(Tracee& tracee) {
  tracees_[tracee.tid()] = &tracee;
  const auto early = strangers_.extract(tracee.tid());
  if (!early) return;
  stops_.emplace_front(early.key(), early.mapped().stop);
  on_ready_();
}

void Tracer::remove(const Tracee& tracee) {
  const auto entry = tracees_.find(tracee.tid());
  if (entry != tracees_.end() && entry->second == &tracee) tracees_.erase(entry);
}

void Tracer::dismiss(pid_t child) const {
  const auto stranger = strangers_.find(child);
  if (stranger == strangers_.end() || stranger->second.stop.kind != Stop::Kind::ended) kill_if_leader(child);
}

// A thread that was never named is already being killed, by the exit or exec that cut its clone short.
void Tracer::dismiss_strangers() {
  std::erase_if(strangers_, [this](const auto& entry) {
    const auto& [tid, stranger] = entry;
    if (!births_.empty() && *births_.begin() < stranger.births_before) return false;
    if (stranger.stop.kind != Stop::Kind::ended) kill_if_leader(tid);
    return true;
  });
}

Tracer::Birth::Birth(Tracer& tracer) : tracer_(tracer), number_(tracer.next_birth_++) {
  tracer_.births_.insert(number_);
}

Tracer::Birth::~Birth() { tracer_.births_.erase(number_); }

}  // namespace vproc::native

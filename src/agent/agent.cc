#include "agent/agent.h"

#include <sched.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>

#include "agent/orders.h"

namespace vproc::agent {

Agent::Agent(boost::asio::io_context& loop, Job job, os::Fd daemon, Surroundings surroundings)
    : loop_(loop),
      job_(std::move(job)),
      spawner_(std::move(surroundings.spawner)),
      helper_(surroundings.helper),
      channel_(
          Channel::open(loop, std::move(daemon),
                        {.failed = [on_end = std::move(surroundings.on_end)](Channel::Failure) { on_end(); },
                         .let_peer_run = std::move(surroundings.let_node_run)})),
      workers_(loop) {}

Agent::~Agent() { channel_->close(); }

OrErrno<void> Agent::start_keeper() {
  if (has_keeper_ || !is_fenced()) return {};
  sigset_t all, before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  const long keeper = syscall(SYS_clone, CLONE_FILES | CLONE_PARENT | SIGCHLD, 0L, 0L, 0L, 0L);
  if (keeper == 0) {
    prctl(PR_SET_NAME, "vpd-keeper");
    for (;;) pause();
  }
  const int error = errno;
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  if (keeper < 0) return tl::unexpected(error == EAGAIN ? out_of_processes : error);
  has_keeper_ = true;
  return {};
}

OrErrno<Agent::Helper> Agent::ask_spawner(const std::string& request) {
  if (!os::send_parcel(spawner_.get(), {request})) return tl::unexpected(errno);
  os::Parcel answer = os::receive_parcel(spawner_.get());
  const auto started = decode<HelperStarted>(answer.bytes);
  if (!started) return tl::unexpected(agent_lost);
  if (started->error != 0) return tl::unexpected(started->error);
  if (answer.descriptors.empty()) return tl::unexpected(EMFILE);
  return Helper{started->pid, std::move(answer.descriptors.front())};
}

OrErrno<Agent::Helper> Agent::start_search_for_close_watches() {
  return ask_spawner(encode(AgentsRequest(FindCloseWatches{})));
}

OrErrno<Agent::Helper> Agent::start_helper(Duration clock_lead) {
  INVARIANT(is_fenced() || clock_lead == Duration::zero(), "only a spawner can shift clocks");
  if (!is_fenced()) return fork_helper();
  OrErrno<Helper> helper = ask_spawner(encode(AgentsRequest(StartHelper{clock_lead})));
  if (!helper) return helper;
  // The helper's own first word says whether it got its clocks and its user.
  os::Parcel word = os::receive_parcel(helper->socket.get());
  has_had_helper_ = true;
  if (word.descriptors.size() == 4 && serve_proc_) {
    proc_root_ = std::move(word.descriptors[1]);
    mount_namespace_ = std::move(word.descriptors[2]);
    programs_root_ = std::move(word.descriptors[3]);
    serve_proc_(std::move(word.descriptors[0]));
  }
  const int error = decode<int>(word.bytes).value_or(agent_lost);
  if (error != 0) return tl::unexpected(error);
  return helper;
}

// The keeper outlasts the spawner's hold on the namespace, whose end may wait for a file server.
OrErrno<void> Agent::mount_proc() {
  if (has_had_helper_ || !is_fenced()) return {};
  return start_keeper().and_then([this] { return start_helper({}); }).map([](const Helper&) {});
}

OrErrno<Agent::Helper> Agent::fork_helper() const {
  auto [ours, theirs] = os::socket_pair(SOCK_SEQPACKET);
  if (!ours) return tl::unexpected(errno);
  const pid_t pid = fork();
  if (pid < 0) return tl::unexpected(errno == EAGAIN ? out_of_processes : errno);
  if (pid > 0) return Helper{pid, std::move(ours)};
  os::close_all_but({theirs.get()});
  for (const int standard : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (standard != theirs.get()) os::blank(standard);
  }
  helper_(std::move(theirs));
  _exit(1);
}

}  // namespace vproc::agent

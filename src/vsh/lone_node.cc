#include "vsh/lone_node.h"

#include <unistd.h>

#include "base/invariant.h"
#include "files/descriptor.h"
#include "native/native_agent.h"
#include "os/machine.h"

namespace vproc::vsh {
namespace {

constexpr Duration look_interval = 20ms;
constexpr Duration stop_look_interval = 1ms;  // That look costs as much as dozens of commands.
constexpr Incarnation only_node{lone_node, 1};
constexpr std::uint64_t signal_caller = std::uint64_t{1} << 63;

// Scripts name their files after their PIDs, so the children of one machine's shells must each have their
// own. An odd factor keeps different PIDs different, and this one sets neighbours far apart.
std::uint32_t own_serial_offset() { return static_cast<std::uint32_t>(getpid()) * 648'055U; }

std::shared_ptr<void> make_agent_parts(agent::Agent& agent) {
  struct Parts {
    explicit Parts(agent::Agent& agent) : files(agent), programs(agent, files) {}
    files::FileServer files;
    NativeAgent programs;
  };
  return std::make_shared<Parts>(agent);
}

}  // namespace

LoneNode::LoneNode(Front front, const ShellOptions& options)
    : front_(front),
      node_(only_node, {.kernel = {.serial_offset = own_serial_offset()}}, {}),
      agents_(loop_, std::bind_front(&Node::submit, &node_),
              {.make_parts = make_agent_parts,
               .helper = NativeAgent::run_zygote,
               .take_turn = [this] { turn(); }}),
      files_(loop_, [this](std::function<void()> task) { node_.submit(std::move(task)); }),
      streams_(node_.roster(), node_.timers(), node_.post(), node_.barrier(), node_.kernel(), files_),
      programs_(node_, streams_, agents_, files_, std::bind_front(&ShellHost::start, &shell_)),
      shell_(node_.timers(), streams_, node_.room(), &programs_, with_look_at_front(options)),
      devices_(loop_, [this] { terminal_.on_ready(); }),
      terminal_(devices_,
                [this](std::string frame) {
                  node_.submit([this, frame = std::move(frame)] { attachment_->receive(frame); });
                }),
      look_timer_(node_.timers(), [] {}) {
  node_.kernel().add_host(HostKind::shell, shell_);
  node_.kernel().hooks().leader_exited = [this](const LeaderExit& exit) { on_leader_exit(exit); };
  const Member self{.node = only_node.node,
                    .since = only_node.since,
                    .capacity = {os::usable_cores(), os::usable_memory()}};
  node_.install({only_node.since, {self}, {only_node.node}});
}

ShellOptions LoneNode::with_look_at_front(ShellOptions options) {
  options.is_signal_coming = std::bind_front(&LoneNode::is_signal_coming, this);
  return options;
}

void LoneNode::run(Inheritance inheritance) {
  while (!node_.kernel().is_ready()) turn();
  start(std::move(inheritance));
  watch_signals();
  for (turn(); !status_ || !terminal_.is_flushed(); turn()) wait_for_work();
  devices_.restore_terminal();
  if (has_job_ended_) front_.end_both(*status_);

  os::blank(STDERR_FILENO);
  front_.release(*status_);
  for (; !has_job_ended_ || !terminal_.is_flushed(); turn()) wait_for_work();
  front_.end_both(*status_);  // A front that is slow hears of our end before it reads of its release.
}

void LoneNode::turn() {
  if (attachment_ && !status_) follow_front();
  node_.turn(std::chrono::steady_clock::now());
}

// A real program that has taken the script's place needs no turns, hence the timer.
void LoneNode::follow_front() {
  if (followed_ == Followed::end) return;
  Vproc* process = node_.kernel().find(leader_of(job_.id));
  if (process != nullptr && node_.kernel().pproc_of(*process).kind() == HostKind::native)
    look_timer_.set_within(look_interval);
  follow_end();
  follow_stop();
}

// A turn may run thousands of commands, and none may begin once the caller has seen the front end.
bool LoneNode::is_signal_coming(Pid shell) {
  if (shell != leader_of(job_.id)) return false;
  follow_end();
  if (std::chrono::steady_clock::now() >= next_stop_look_) follow_stop();
  return followed_ == Followed::end || is_stop_coming_;
}

void LoneNode::follow_end() {
  if (followed_ == Followed::end || !front_.has_ended()) return;
  followed_ = Followed::end;
  node_.submit([this] { kill(Scope::of(leader_of(job_.id)), SIGKILL); });
}

void LoneNode::follow_stop() {
  next_stop_look_ = std::chrono::steady_clock::now() + stop_look_interval;
  if (followed_ != Followed::nothing || is_stopped_ || !front_.is_stopped()) return;
  followed_ = Followed::stop;
  is_stop_coming_ = true;
  node_.submit([this] {
    is_stop_coming_ = false;
    kill(Scope::of(leader_of(job_.id)), SIGSTOP);
  });
}

void LoneNode::wait_for_work() {
  // The watch on signals is always pending, so the loop never runs out of work.
  if (const auto deadline = node_.next_deadline(); !deadline) {
    loop_.run_one();
  } else if (*deadline > node_.timers().now()) {
    loop_.run_one_until(*deadline);
  }
  loop_.poll();
}

void LoneNode::start(Inheritance inheritance) {
  inheritance.program.descriptors = adopt(inheritance);
  const auto leader = node_.kernel().start_job(
      inheritance.job, shell_.start_briefed(std::move(inheritance.program),
                                            {.folder = inheritance.folder, .knows_folder = true}));
  INVARIANT(leader.has_value(), "a new node cannot start a job: {}", describe(leader.error()));
  for (int signal = 1; signal <= max_signal; ++signal) {
    if ((front_.ignored_at_start() & bit_of(signal)) != 0)
      (*leader)->set_disposition(signal, Disposition::ignored);
  }
  job_ = (*leader)->job();
  attachment_ = streams_.attach(
      job_.id, [this](const std::string& frame) { terminal_.receive(frame); }, Attaching::first);
}

Descriptors LoneNode::adopt(const Inheritance& inheritance) {
  ClientLayout layout;
  layout.kinds.fill(ClientLayout::Kind::terminal);
  const Descriptors terminal = streams_.client_descriptors(layout);
  Descriptors all;
  for (const auto& [fd, flags, copy] : inheritance.descriptors) {
    all.set(fd, copy < 0 ? terminal.get(fd) : streams_.adopt(inheritance.job, files_.adopt(copy), flags));
  }
  return all;
}

void LoneNode::on_leader_exit(const LeaderExit& exit) {
  status_ = exit.status;
  has_job_ended_ = exit.job_ended;
  if (exit.job_ended) return;
  // Only a shell that leads its real session is the terminal's controlling process.
  if (getsid(0) == getppid()) streams_.leader_exited(exit);
  node_.submit([this] { node_.kernel().await_job_end(job_.id, true, [this] { has_job_ended_ = true; }); });
}

void LoneNode::watch_signals() {
  signal_watch_ = files::watch(loop_, front_.signal_descriptor(), Direction::in, [this] {
    while (const auto signal = front_.take_signal()) node_.submit([this, signal] { forward(*signal); });
    watch_signals();
  });
}

void LoneNode::forward(Front::Signal signal) {
  if (signal.is_for_group) return signal_subshells(signal.number);
  const Pid leader = leader_of(job_.id);
  const auto foreground = terminal_.foreground();
  if (signal.number == SIGCONT && followed_ == Followed::stop) followed_ = Followed::nothing;
  if (signal.number == SIGCONT && std::exchange(is_stopped_, false)) {
    devices_.resume_terminal();
    return kill(Scope::of(job_.id), SIGCONT);
  }
  // The leader's group is orphaned, since its parent is outside the node, so TSTP would be discarded.
  if (signal.number == SIGTSTP && !foreground) {
    if ((front_.ignored_at_start() & bit_of(SIGTSTP)) != 0) return;
    is_stopped_ = true;
    kill(Scope::of(job_.id), SIGSTOP);
    devices_.restore_terminal();
    return front_.stop();
  }
  if (!signal.from_terminal || signal.number == SIGHUP) return kill(Scope::of(leader), signal.number);
  if (signal.number != SIGWINCH) terminal_.discard_input();
  kill(Scope::of(foreground.value_or(group_led_by(leader))), signal.number);
}

// The front and the real programs are members of the real group, and so have had the signal already.
void LoneNode::signal_subshells(int signal) {
  const Pid leader = leader_of(job_.id);
  std::vector<Pid> subshells;
  for (Vproc* process : node_.kernel().residents()) {
    const bool is_shell = node_.kernel().pproc_of(*process).kind() == HostKind::shell;
    if (is_shell && process->pid() != leader && process->pgid() == group_led_by(leader))
      subshells.push_back(process->pid());
  }
  for (const Pid subshell : subshells) kill(Scope::of(subshell), signal);
}

void LoneNode::kill(Scope target, int signal) {
  const SignalInfo info{
      .signal = static_cast<std::uint8_t>(signal),
      .uid = job_.uid,
      .is_suspension = signal == SIGSTOP || (signal == SIGCONT && target == Scope::of(job_.id))};
  node_.kernel().kill({signal_caller + ++kills_, 1}, {target, info}, [](Result<>) {});
}

}  // namespace vproc::vsh

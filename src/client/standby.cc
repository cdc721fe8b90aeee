#include "client/standby.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <csignal>
#include <cstring>
#include <system_error>
#include <thread>

#include "client/job_requests.h"
#include "client/node_requests.h"
#include "net/socket.h"
#include "os/fd.h"

namespace vproc::client {
namespace {

constexpr const char* title = "vp-standby";
constexpr Duration ping_period = 2s;
constexpr Duration first_pause = 50ms, longest_pause = 2s;  // A node gives us a second to come back.
constexpr CallId ping_call = ~CallId{0}, parting_call = 2;
constexpr Duration parting_patience = 500ms;

// While it lasts, this thread outlives the client, even if it was stopped, and must watch the lifeline.
class Reprieve {
 public:
  explicit Reprieve(int lifeline) : lifeline_(lifeline) {
    if (lifeline_ >= 0) ::prctl(PR_SET_PDEATHSIG, SIGCONT);
  }
  Reprieve(const Reprieve&) = delete;
  Reprieve& operator=(const Reprieve&) = delete;
  ~Reprieve() {
    if (lifeline_ < 0) return;
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (pollfd end{lifeline_}; ::poll(&end, 1, 0) > 0) ::_exit(0);
  }

 private:
  int lifeline_;
};

// A node cannot tell a closed connection from one that was reset.
[[noreturn]] void tell_of_exit(net::Channel& channel) {
  channel.send(request_frame(parting_call, ClientExited{}));
  const auto take = [](std::string_view frame) {
    const auto answer = decode<AnswerFrame>(frame);
    if (answer && answer->call == parting_call) ::_exit(0);
  };
  for (pollfd input{channel.fd(), POLLIN}; ::poll(&input, 1, parting_patience / 1ms) > 0;) {
    if (!channel.receive(take)) break;
  }
  ::_exit(0);
}

// Returns when the connection is closed, or has left a ping unanswered for twice the time between pings.
// `lifeline` is -1 if another thread watches it.
void hold(net::Dialer& dialer, net::Channel& channel, int lifeline) {
  const Reprieve reprieve(lifeline);
  const auto take = [&](std::string_view frame) {
    const auto answer = decode<AnswerFrame>(frame);
    if (!answer || answer->call != passport_call) return;
    if (auto passport = decode<net::Passport>(answer->body)) dialer.take_passport(std::move(*passport));
  };
  for (int silences = 0; silences < 3;) {
    std::array<pollfd, 2> watched{{{channel.fd(), POLLIN}, {lifeline}}};
    if (::poll(watched.data(), watched.size(), ping_period / 1ms) > 0) {
      if (watched[1].revents != 0) tell_of_exit(channel);
      if (!channel.receive(take)) return;
      silences = 0;
    } else if (++silences == 1) {
      channel.send(request_frame(ping_call, Ping{}));
    }
  }
}

// A silent connection is kept until there is another, since it may be our own link that is down.
[[noreturn]] void stand_by(net::Dialer dialer, const net::DialOptions& wanted, const std::string& frame,
                           int lifeline) {
  dialer.while_searching = [] {};  // That is the client's own.
  std::unique_ptr<net::Channel> channel;
  for (Duration pause = first_pause;; pause = std::min(2 * pause, longest_pause)) {
    auto dialed = dialer.connect(wanted);
    if (dialed && std::ranges::count(wanted.avoid, dialed->node) == 0) {
      net::make_patient(dialed->channel->fd());
      dialed->channel->send(frame);
      channel = std::move(dialed->channel);
      const Instant began = net::now();
      hold(dialer, *channel, lifeline);
      if (net::now() - began > pause) pause = first_pause;
    }
    std::this_thread::sleep_for(pause);
  }
}

// So that what looks for the client by its name or its arguments does not find two.
void take_title() {
  ::prctl(PR_SET_NAME, title);
  const auto arguments = net::read_file("/proc/self/cmdline");
  if (arguments && !arguments->empty()) std::strncpy(program_invocation_name, title, arguments->size() - 1);
}

[[noreturn]] void run_child(pid_t client, int lifeline, const net::Dialer& dialer, NodeId own_node,
                            const std::string& frame) noexcept {
  sigset_t all;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, nullptr);
  if (::prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || ::getppid() != client) ::_exit(1);
  ::setsid();
  take_title();
  os::close_all_but({lifeline});
  for (const int standard : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) os::blank(standard);
  if (::write(lifeline, "", 1) != 1) ::_exit(1);
  const bool is_beside_node = dialer.directory().find(own_node).has_value();
  const net::DialOptions elsewhere{.avoid =
                                       is_beside_node ? dialer.directory().nodes() : std::vector{own_node}};
  try {
    if (!is_beside_node)
      std::thread(stand_by, dialer, net::DialOptions{.node = own_node}, frame, -1).detach();
  } catch (const std::system_error&) {
    stand_by(dialer, elsewhere, frame, lifeline);
  }
  stand_by(dialer, elsewhere, frame, lifeline);
}

}  // namespace

Standby::Standby(const net::Dialer& dialer, NodeId own_node, const std::string& frame) {
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) return;
  lifeline_ = net::Fd(ends[0]);
  const pid_t client = ::getpid();
  child_ = ::fork();
  if (child_ == 0) run_child(client, ends[1], dialer, own_node, frame);
  ::close(ends[1]);
  char ready = 0;
  while (::read(lifeline_.get(), &ready, 1) < 0 && errno == EINTR) {
  }
}

// If the child has ended and SIGCHLD is ignored, its PID may be another's by now.
Standby::~Standby() {
  if (child_ <= 0) return;
  pollfd end{lifeline_.get(), POLLIN};
  if (::poll(&end, 1, 0) <= 0) ::kill(child_, SIGKILL);
  while (::waitpid(child_, nullptr, 0) < 0 && errno == EINTR) {
  }
}

}  // namespace vproc::client

#include "procview/job_proc.h"

#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <future>
#include <thread>

#include "procview/real_proc.h"
#include "procview/server.h"

namespace vproc::procview {
namespace {

constexpr Duration retry_period = 100ms;
constexpr auto readable = boost::asio::posix::stream_descriptor::wait_read;

// The thread keeps the device in a descriptor table of its own. Otherwise a killed agent could never end: one
// of its threads would wait for an answer until the device was closed, and itself keep the device open.
void serve(int device, int doorbell, Mail& mail, const Directory& directory, std::promise<bool> has_started) {
  if (close_range(0, ~0U, CLOSE_RANGE_UNSHARE) != 0) return has_started.set_value(false);
  const os::Fd agent(static_cast<int>(syscall(SYS_pidfd_open, getpid(), 0)));
  const auto copy = [&](int fd) {
    return os::Fd(static_cast<int>(syscall(SYS_pidfd_getfd, agent.get(), fd, 0)));
  };
  os::Fd own_device = copy(device), own_doorbell = copy(doorbell);
  const bool is_ready = own_device && own_doorbell;
  has_started.set_value(is_ready);
  if (is_ready) Server(std::move(own_device), std::move(own_doorbell), mail, directory).run();
}

}  // namespace

JobProc::JobProc(agent::Agent& agent, Directory& directory)
    : agent_(agent),
      directory_(directory),
      device_(agent.loop()),
      doorbell_(agent.loop()),
      retry_timer_(agent.loop()) {
  agent.on_proc_mounted(std::bind_front(&JobProc::await_first_request, this));
  agent.channel().on<Portray>([this](const Portray& question) {
    if (question.link.empty()) return portray_programs(question, std::nullopt);
    directory_.translate_link(question.link, std::bind_front(&JobProc::portray_programs, this, question));
  });
  agent.channel().on<Told>([this](Told told) {
    mail_.answers.put(std::move(told));
    send(doorbell_.native_handle(), "", 1, MSG_DONTWAIT | MSG_NOSIGNAL);
  });
}

void JobProc::await_first_request(os::Fd device) {
  device_.assign(device.release());
  device_.async_wait(readable, [this](const boost::system::error_code&) { start_server(); });
}

// While the user is out of threads or descriptors, the request waits.
void JobProc::start_server() {
  if (try_to_start_server()) return;
  retry_timer_.expires_after(retry_period);
  retry_timer_.async_wait([this](const boost::system::error_code&) { start_server(); });
}

bool JobProc::try_to_start_server() {
  auto [ours, theirs] = os::socket_pair(SOCK_STREAM);
  if (!ours) return false;
  std::promise<bool> promise;
  std::future<bool> has_started = promise.get_future();
  sigset_t all, before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  bool has_thread = true;
  try {
    std::thread(serve, device_.native_handle(), theirs.get(), std::ref(mail_), std::cref(directory_),
                std::move(promise))
        .detach();
  } catch (const std::system_error&) {
    has_thread = false;
  }
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  if (!has_thread || !has_started.get()) return false;
  const os::Fd closed(device_.release());  // Unlike `close`, this takes it out of the loop's epoll.
  doorbell_.assign(ours.release());
  pass_on_asks();
  return true;
}

void JobProc::pass_on_asks() {
  std::array<char, 4096> rings{};
  if (recv(doorbell_.native_handle(), rings.data(), rings.size(), MSG_DONTWAIT) == 0) return;
  if (mail_.has_hidden_descriptors.exchange(false)) agent_.channel().send(DescriptorsHidden{});
  for (HeldLink& link : mail_.held_links.take_all()) {
    directory_.on_link_to_stream(link.thread);
    mail_.released_links.put(std::move(link));
    send(doorbell_.native_handle(), "", 1, MSG_DONTWAIT | MSG_NOSIGNAL);
  }
  for (const Ask& ask : mail_.asks.take_all()) {
    directory_.has_been_asked_of_others = true;
    agent_.channel().send(ask);
  }
  doorbell_.async_wait(readable, [this](const boost::system::error_code&) { pass_on_asks(); });
}

// With no thread to be had, the programs are shown as the core knows them.
void JobProc::portray_programs(const Portray& question, const std::optional<std::string>& link) {
  const auto portray_all = [programs = directory_.with_pids(question.pids), is_brief = question.is_brief,
                            link] {
    OrErrno<std::vector<Portrait>> portraits;
    for (const Program& program : programs) {
      if (auto portrait = portray(program, is_brief)) portraits->push_back(std::move(*portrait));
    }
    for (Portrait& portrait : *portraits) portrait.link = link;
    return portraits;
  };
  agent_.workers().run(0, portray_all, [this, id = question.id](OrErrno<std::vector<Portrait>> portraits) {
    agent_.channel().send(Portrayed{id, std::move(portraits).value_or(std::vector<Portrait>())});
  });
}

}  // namespace vproc::procview

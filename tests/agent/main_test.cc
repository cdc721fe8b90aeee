// The tests' main function, and what their agents do.
#include <fcntl.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>

#include "agent/fixture.h"
#include "files/file_server.h"
#include "spawner/spawner.h"

namespace vproc::testing_agents {
namespace {

[[noreturn]] void tick(const StartTicker& order) {
  close_range(3, ~0U, 0);
  if (order.leaves_group) setpgid(0, 0);
  const int file = open(order.path.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0666);
  while (write(file, ".", 1) == 1) usleep(1000);
  _exit(1);
}

void wake_often() {
  signal(SIGCONT, [](int) {});
  sigevent event{};
  event.sigev_notify = SIGEV_SIGNAL;
  event.sigev_signo = SIGCONT;
  timer_t timer{};
  timer_create(CLOCK_MONOTONIC, &event, &timer);
  const itimerspec often{{0, 30'000'000}, {0, 30'000'000}};
  timer_settime(timer, 0, &often, nullptr);
}

int will_fd = -1;

void take_will(os::Fd file) { will_fd = file.release(); }

void execute_will(os::Fd file) {
  std::array<char, PATH_MAX> bytes{};
  std::ignore = pread(file.get(), bytes.data(), bytes.size() - 1, 0);
  const std::string path = bytes.data();
  std::ofstream(path + ".begun") << getpid();
  while (access((path + ".go").c_str(), F_OK) != 0) usleep(1000);
  std::ofstream(path + ".done").flush();
}

void run_agent(Job job, os::Fd daemon, os::Fd spawner, os::SharedWords /*users*/) {
  boost::asio::io_context loop(1);
  const int socket = daemon.get();
  agent::Agent self(loop, std::move(job), std::move(daemon),
                    {.spawner = std::move(spawner), .on_end = [] { _exit(0); }});
  const files::FileServer files(self);
  agent::Channel& channel = self.channel();
  channel.on<StartTicker>([&](const StartTicker& order) {
    std::ignore = self.start_keeper();
    const pid_t child = fork();
    if (child == 0) tick(order);
    channel.send(Started{getpid(), getppid(), child});
  });
  channel.on<SendRaw>(
      [&](const SendRaw& raw) { std::ignore = write(socket, raw.bytes.data(), raw.bytes.size()); });
  channel.on<StopReading>([](StopReading) { pause(); });
  channel.on<WakeSelf>([](WakeSelf) { wake_often(); });
  channel.on<MakeWill>(
      [](const MakeWill& will) { std::ignore = pwrite(will_fd, will.path.data(), will.path.size(), 0); });
  channel.on<TryHelper>([&](TryHelper order) {
    const auto helper = self.start_helper(order.lead);
    if (!helper) return channel.send(HelperSaw{helper.error()});
    channel.send(decode<HelperSaw>(os::receive_parcel(helper->socket.get()).bytes).value_or(HelperSaw{EIO}));
  });
  loop.run();
}

void run_helper(os::Fd agent) {
  if (fork() == 0)
    os::send_parcel(agent.get(), {encode(HelperSaw{0, getuid(), read_clock(CLOCK_MONOTONIC)})});
}

}  // namespace
}  // namespace vproc::testing_agents

int main(int argc, char** argv) {
  using namespace vproc;
  using namespace testing_agents;
  if (argv[0] == agent::spawner_name) spawner::run(argv[0], {run_agent, run_helper, take_will, execute_will});
  testing::InitGoogleTest(&argc, argv);
  return RUN_ALL_TESTS();
}

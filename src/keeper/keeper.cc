#include "keeper/keeper.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <poll.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/sysmacros.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <deque>
#include <fstream>
#include <set>

#include "base/errnos.h"
#include "keeper/doors.h"
#include "keeper/file_watch.h"
#include "keeper/frame.h"
#include "os/coverage.h"
#include "os/lifeline.h"
#include "os/mountinfo.h"
#include "os/self.h"
#include "spawner/become.h"
#include "spawner/fence.h"
#include "spawner/proc_text.h"

namespace vproc::keeper {
namespace {

constexpr Duration keepers_round = 200ms;
constexpr std::size_t largest_output = 32 << 10;
// An NFS server takes back the locks of a client that it has not heard from for a minute and a half.
constexpr Duration life_of_locks = 60s;

struct Child {
  pid_t pid = 0;  // Until it is reaped.
  os::Fd socket;
};

// Without root, a PID namespace takes a user namespace, in which we are ourselves.
bool enter_user_namespace() {
  const auto put = [](const char* file, const std::string& text) {
    return (std::ofstream(file) << text << std::flush).good();
  };
  const std::string users = fmt::format("{0} {0} 1", geteuid()), groups = fmt::format("{0} {0} 1", getegid());
  return unshare(CLONE_NEWUSER) == 0 && put("/proc/self/uid_map", users) &&
         put("/proc/self/setgroups", "deny") && put("/proc/self/gid_map", groups);
}

// A lock's line in /proc has the numbers of its file's device.
bool holds_shared_lock() {
  std::vector<std::string> own_devices;
  for (const mounts::Mount& mount : os::read_mounts().value_or(os::Mounts())) {
    if (!mount.is_served())
      own_devices.push_back(fmt::format(" {:02x}:{:02x}:", major(mount.device), minor(mount.device)));
  }
  for (const pid_t process : spawner::family_of(getpid())) {
    const std::string folder = fmt::format("/proc/{}/fdinfo", process);
    for (const int fd : spawner::numbers_in(folder)) {
      const std::string lock =
          spawner::field_of(spawner::text_of(fmt::format("{}/{}", folder, fd)), "lock").str();
      const auto has_it = [&lock](const std::string& device) { return lock.find(device) != lock.npos; };
      if (!lock.empty() && std::ranges::none_of(own_devices, has_it)) return true;
    }
  }
  return false;
}

class Keeper {
 public:
  Keeper(Booking booking, os::Fd signals)
      : booking_(std::move(booking)), signals_(std::move(signals)), door_(open_door(doors_fd)) {}

  void start(const Start& start, char* title) {
    if (!door_ || !start_children(start, title))
      fail(fmt::format("its machine could not give it a keeper: {}", describe_errno(errno)));
    close(tmp_fd);
  }

  // Until the frame has gone, and no daemon can want its status.
  void serve() {
    while (!is_over() || connection_ || !is_to_end_) {
      follow_orders();
      report();
      wait();
    }
    release_lifeline();
    remove_door(doors_fd, getpid());
  }

 private:
  template <class Main>
  static bool fork_child(Child& child, Main main) {
    auto [ours, theirs] = os::socket_pair(SOCK_SEQPACKET);
    child = {ours ? fork() : -1, std::move(ours)};
    if (child.pid == 0) main(std::move(theirs));
    return (child.pid = std::max(child.pid, 0)) != 0;
  }

  // The watch comes first, since every later child is in the frame's PID namespace.
  bool start_children(const Start& start, char* title) {
    Outputs write_ends;
    for (std::size_t i = 0; i < (start.command.has_one_output ? 1 : 2); ++i) {
      std::array<int, 2> ends{};
      if (pipe2(ends.data(), O_CLOEXEC) != 0) return false;
      outputs_.at(i) = os::Fd(ends[0]);
      write_ends.at(i) = os::Fd(ends[1]);
      // So that it can open /dev/stdout.
      std::ignore = fchown(ends[0], static_cast<uid_t>(start.setting.job.uid), -1);
    }
    os::Fd for_watch, for_init;
    if (start.files) std::tie(for_watch, for_init) = os::socket_pair(SOCK_SEQPACKET);
    const auto watch = [&](os::Fd socket) { watch_files(start, std::move(socket), std::move(for_watch)); };
    if (start.files && (!for_watch || !fork_child(watch_, watch))) return false;
    if ((geteuid() != 0 && !enter_user_namespace()) || unshare(CLONE_NEWPID) != 0) return false;
    return fork_child(init_, [&](os::Fd socket) {
      run_frame(start, title, std::move(socket), std::move(for_init), std::move(write_ends));
    });
  }

  bool is_over() const { return init_.pid == 0 && watch_.pid == 0; }

  void fail(std::string trouble) {
    if (trouble_.empty() && !is_to_end_) trouble_ = std::move(trouble);
    is_killed_ = true;
  }

  // What is left of a frame that has been killed is only the watch's flush, which needs no lease.
  void follow_orders() {
    const Duration now = os::boot_time();
    if (!connection_ && now >= patience_ends_) is_to_end_ = true;
    if (is_running_) ran_ += std::clamp(order_.lease_end, looked_at_, now) - looked_at_;
    looked_at_ = now;
    if (is_to_end_) {
      door_ = os::Fd();
      outputs_ = {};
      output_.reset();
    }
    const bool was_running = std::exchange(
        is_running_, connection_ && order_.may_run && now < order_.lease_end && !is_to_end_ && !is_killed_);
    if (is_to_end_ || is_killed_) {
      kill_frame();
    } else if (is_running_) {
      if (!was_running) thaw();
      tell_init();
    } else if (was_running || now >= next_freeze_ || (init_.pid != 0 && spawner::was_continued(init_.pid))) {
      freeze();
      next_freeze_ = now + keepers_round;
    }
    if (!connection_) release_lifeline();
    is_report_due_ |= std::exchange(obeyed_, order_.serial) != order_.serial;
  }

  // A thread that has had SIGSTOP forks no more, so a pass that meets no new thread has missed none.
  static void freeze() {
    for (std::set<pid_t> stopped, before{0}; std::exchange(before, stopped) != stopped;) {
      for (const pid_t process : spawner::family_of(getpid())) {
        for (const pid_t thread : spawner::threads_of(process)) stopped.insert(thread);
      }
      spawner::freeze({});
    }
  }

  // A process that the watch traces is stopped as any other is.
  static void thaw() {
    for (const pid_t child : spawner::children_of(getpid())) {
      for (const pid_t process : spawner::family_of(child)) kill(process, SIGCONT);
    }
  }

  void kill_frame() {
    if (init_.pid != 0) {
      for (const pid_t process : spawner::family_of(init_.pid)) kill(process, SIGKILL);
    }
    if (watch_.pid != 0) kill(watch_.pid, SIGCONT);
    if (question_) answer_watch({.error = EPERM});
  }

  void release_lifeline() {
    if (const os::Fd lifeline = std::move(lifeline_)) os::Lifeline::remove_holder(lifeline.get());
  }

  // Its first word is the leave to begin.
  void tell_init() {
    while (!for_init_.empty() && os::send_parcel(init_.socket.get(), {encode(for_init_.front())}))
      for_init_.pop_front();
  }

  void answer_watch(const Answer& answer) {
    question_.reset();
    os::send_parcel(watch_.socket.get(), {encode(answer)});
  }

  void report() {
    const bool has_ended = is_over() && !output_ && !outputs_[0] && !outputs_[1];
    is_report_due_ |= has_ended != std::exchange(had_ended_, has_ended);
    if (!connection_ || !is_report_due_) return;
    Report report{.obeyed = obeyed_,
                  .ran = ran_,
                  .reading = reading_,
                  .question = question_,
                  .keeper = getpid(),
                  .signals = sent_signals_,
                  .signals_from_machine = signals_from_machine_};
    if (!has_greeted_) report.booking = booking_;
    report.shared_files = shared_files_.claimed;
    report.mapped_files = shared_files_.mapped;
    if (!has_sent_output_) report.output = output_;
    if (has_ended) report.end = End{wait_status_.value_or(SIGKILL), trouble_};
    if (!os::send_parcel(connection_.get(), {stored::write(report)})) return;
    is_report_due_ = false;
    has_greeted_ = has_sent_output_ = true;
  }

  void wait() {
    Duration longest = keepers_round;
    if (is_running_) longest = std::clamp(order_.lease_end - os::boot_time(), Duration(), longest);
    alarm_.postpone(longest + 50ms);
    const auto output = [this](std::size_t i) { return output_ ? -1 : outputs_.at(i).get(); };
    std::array<pollfd, 7> watched{
        {{connection_.get(), static_cast<short>(POLLIN | (is_report_due_ ? POLLOUT : 0))},
         {connection_ ? -1 : door_.get(), POLLIN},
         {init_.socket.get(), static_cast<short>(POLLIN | (is_running_ && !for_init_.empty() ? POLLOUT : 0))},
         {watch_.socket.get(), POLLIN},
         {signals_.get(), POLLIN},
         {output(0), POLLIN},
         {output(1), POLLIN}}};
    poll(watched.data(), watched.size(), static_cast<int>((longest + 999us) / 1ms));
    if ((watched[0].revents & ~POLLOUT) != 0) take_order();
    if (watched[1].revents != 0) take_daemon();
    if ((watched[2].revents & ~POLLOUT) != 0) hear(init_);
    if (watched[3].revents != 0) hear(watch_);
    reap();
    // They take turns, so that a flood on one holds the other up for only one piece.
    const std::size_t first = outputs_sent_ % 2;
    for (const std::size_t i : {first, 1 - first}) {
      if (watched.at(5 + i).revents != 0 && !output_ && outputs_.at(i)) read_output(i);
    }
  }

  void take_daemon() {
    is_to_end_ = watch_.pid != 0 && os::boot_time() > last_lease_end_ + life_of_locks && holds_shared_lock();
    if (is_to_end_) return;
    connection_ = accept_daemon(door_);
    order_ = {};
    obeyed_ = 0;
    has_greeted_ = has_sent_output_ = false;
    is_report_due_ = true;
  }

  void take_order() {
    os::Parcel parcel = os::receive_parcel(connection_.get());
    if (!parcel.descriptors.empty()) lifeline_ = std::move(parcel.descriptors.front());
    std::optional<Order> order = stored::read<Order>(parcel.bytes);
    if (!order) {
      connection_ = os::Fd();
      if (order_.serial != 0) patience_ends_ = std::min(order_.lease_end, os::boot_time()) + patience_;
      return;
    }
    order_ = std::move(*order);
    is_killed_ |= order_.is_to_be_killed;
    is_to_end_ |= order_.is_to_end;
    last_lease_end_ = std::max(last_lease_end_, order_.lease_end);
    patience_ = order_.patience.value_or(patience_);
    for (const Signal& signal : order_.signals) {
      for_init_.push_back(signal);
      sent_signals_ |= bit_of(signal.number);
    }
    if (output_ && order_.output_taken == output_->number) output_.reset();
    if (question_ && order_.question_answered == question_->number) answer_watch(order_.answer);
    if (order_.is_stdout_closed) outputs_[0] = os::Fd();
    if (order_.is_stderr_closed) outputs_[1] = os::Fd();
  }

  void hear(Child& child) {
    auto news = decode<ChildsNews>(os::receive_parcel(child.socket.get()).bytes);
    is_report_due_ = true;
    if (!news) {
      child.socket = os::Fd();
    } else if (const auto* reading = std::get_if<Reading>(&*news)) {
      reading_ = *reading;
    } else if (auto* files = std::get_if<SharedFiles>(&*news)) {
      shared_files_ = std::move(*files);
    } else if (const auto* signal = std::get_if<SignalFromMachine>(&*news)) {
      signals_from_machine_ |= bit_of(signal->number);
    } else if (auto* question = std::get_if<Question>(&*news)) {
      question_ = std::move(*question);
    } else if (End& end = std::get<End>(*news); !end.trouble.empty()) {
      fail(std::move(end.trouble));
    } else if (&child == &init_) {
      wait_status_ = end.wait_status;
    }
  }

  // A child is reaped only once all that it said has been heard. The watch ends when its socket is shut.
  void reap() {
    for (signalfd_siginfo taken{}; read(signals_.get(), &taken, sizeof taken) > 0;) {
    }
    if (init_.pid != 0 && !init_.socket && waitpid(init_.pid, nullptr, WNOHANG) > 0) {
      init_.pid = 0;
      reading_.memory = 0;
      if (!wait_status_) fail("its first process was killed");
    }
    if (init_.pid == 0) {
      question_.reset();
      shutdown(watch_.socket.get(), SHUT_WR);
    }
    if (int status = 0; watch_.pid != 0 && !watch_.socket && waitpid(watch_.pid, &status, WNOHANG) > 0) {
      watch_.pid = 0;
      if (status != 0) fail("the process that watched its files was killed");
    }
  }

  void read_output(std::size_t which) {
    std::string bytes(largest_output, '\0');
    const ssize_t size = read(outputs_.at(which).get(), bytes.data(), bytes.size());
    if (size <= 0) {
      outputs_.at(which) = os::Fd();
      return;
    }
    bytes.resize(size);
    output_ = {++outputs_sent_, static_cast<std::int32_t>(STDOUT_FILENO + which), std::move(bytes)};
    has_sent_output_ = false;
    is_report_due_ = true;
  }

  const Booking booking_;
  os::Fd signals_, door_;
  spawner::WakeUpAlarm alarm_;

  os::Fd connection_{connection_fd}, lifeline_;
  Order order_;
  std::uint64_t obeyed_ = 0;
  bool has_greeted_ = false, has_sent_output_ = false, is_report_due_ = true, had_ended_ = false;
  Duration patience_{}, patience_ends_{}, last_lease_end_{};

  Child init_, watch_;
  std::deque<Signal> for_init_{Signal{}};
  SignalMask sent_signals_ = 0, signals_from_machine_ = 0;
  bool is_running_ = false;
  bool is_killed_ = false;
  bool is_to_end_ = false;  // And nobody wants its status.
  Duration ran_{}, looked_at_{}, next_freeze_{};
  Outputs outputs_;
  std::optional<Output> output_;
  std::uint64_t outputs_sent_ = 0;
  std::optional<Question> question_;
  SharedFiles shared_files_;
  Reading reading_;
  std::optional<int> wait_status_;
  std::string trouble_;
};

std::optional<Start> read_start() {
  const os::Fd file(start_fd);
  std::string bytes(std::max<off_t>(lseek(file.get(), 0, SEEK_END), 0), '\0');
  return pread(file.get(), bytes.data(), bytes.size(), 0) > 0 ? decode<Start>(bytes) : std::nullopt;
}

}  // namespace

void run(char* title) {
  sigset_t all;
  sigfillset(&all);
  sigprocmask(SIG_SETMASK, &all, nullptr);
  signal(SIGCHLD, SIG_DFL);
  close_range(tmp_fd + 1, ~0U, 0);
  prctl(PR_SET_NAME, title);
  setsid();
  spawner::leave_daemons_ways();
  os::blank(STDERR_FILENO);  // The daemon's log may be a shared file.
  std::optional<Start> start = read_start();
  if (!start) _exit(1);
  Keeper keeper(start->booking, os::Fd(signalfd(-1, &all, SFD_NONBLOCK | SFD_CLOEXEC)));
  keeper.start(*std::exchange(start, std::nullopt), title);
  keeper.serve();
  os::save_coverage();
  _exit(0);
}

}  // namespace vproc::keeper

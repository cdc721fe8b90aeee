#include "native/trace/listener.h"

#include <linux/seccomp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/utsname.h>

#include <atomic>
#include <boost/asio/post.hpp>
#include <mutex>

#include "native/trace/procfs.h"
#include "os/quiet_thread.h"

namespace vproc::native {
namespace {

// Newer than Debian 12's headers.
constexpr unsigned long set_flags = SECCOMP_IOW(4, __u64);  // SECCOMP_IOCTL_NOTIF_SET_FLAGS
constexpr unsigned long wake_on_same_processor = 1;         // SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP

constexpr unsigned repeats_to_share = 8;  // A processor. Askers that take turns would all be drawn onto one.
constexpr int offers_before_loan = 24, most_borrowers = 8;
// A question that is passed on costs more than one that is let go on saves.
constexpr int most_credit = 256, cost_of_passing_on = 2;
constexpr std::chrono::milliseconds idle_loan = 50ms, stuck_loan = 10ms;

struct Loan {
  enum class State : std::uint8_t { hearing, filtering, filtering_for_long, over };
  std::atomic<State> state = State::hearing;
};

}  // namespace

struct Listener {
  explicit Listener(RealFd its_fd) : fd(std::move(its_fd)) {}
  Listener(const Listener&) = delete;
  ~Listener() { stop_watching(); }

  void stop_watching() {
    if (watched) watched->release();
    watched.reset();
  }

  RealFd fd;
  std::optional<boost::asio::posix::stream_descriptor> watched;  // Has `fd` unless that is lent.
  std::atomic<bool> shares_processor = false;
  int offers = 0;
  std::shared_ptr<Loan> loan;
};

namespace {

// This would block unless poll had seen a question. If that has been withdrawn since, it fails.
std::optional<seccomp_notif> receive(const Listener& listener) {
  seccomp_notif heard{};
  return ioctl(listener.fd.get(), SECCOMP_IOCTL_NOTIF_RECV, &heard) == 0 ? std::optional(heard)
                                                                         : std::nullopt;
}

Registers registers_in(const seccomp_notif& heard) {
  Registers registers{};
  registers.set_call(heard.data.nr);
  registers.rip = heard.data.instruction_pointer;
  for (int i = 0; i < std::ssize(heard.data.args); ++i) registers.set_arg(i, heard.data.args[i]);
  return registers;
}

bool has_question(const Listener& listener, std::chrono::milliseconds within = {}) {
  pollfd state{.fd = listener.fd.get(), .events = POLLIN};
  return poll(&state, 1, static_cast<int>(within.count())) == 1 && (state.revents & POLLIN) != 0;
}

void share_processor(Listener& listener, bool shares) {
  if (listener.shares_processor.exchange(shares) != shares)
    ioctl(listener.fd.get(), set_flags, shares ? wake_on_same_processor : 0);
}

void respond(Listener& listener, std::uint64_t id, std::optional<long> result, bool expects_another) {
  share_processor(listener, expects_another);
  const seccomp_notif_resp response{
      .id = id, .val = result.value_or(0), .flags = result ? 0U : unsigned{SECCOMP_USER_NOTIF_FLAG_CONTINUE}};
  while (ioctl(listener.fd.get(), SECCOMP_IOCTL_NOTIF_SEND, &response) != 0 && errno == EINTR) {
  }
}

// On the borrowing thread, for as long as that pays. If it sleeps, it is woken on its asker's processor, and
// the answer then leaves the asker where it was, unless we need that processor for another's question.
void serve(Listener& listener, Loan& loan, const Listeners::Filter& filter,
           const std::function<void(seccomp_notif)>& pass_on) {
  std::uint32_t last_asker = 0;
  unsigned in_a_row = 0;
  for (int credit = most_credit; credit > 0;) {
    const bool sleeps = !has_question(listener);
    if (sleeps) share_processor(listener, true);
    if (sleeps && !has_question(listener, idle_loan)) return;
    const std::optional<seccomp_notif> heard = receive(listener);
    if (!heard) continue;
    in_a_row = std::exchange(last_asker, heard->pid) == heard->pid ? in_a_row + 1 : 0;
    loan.state = Loan::State::filtering;
    const bool goes_on = filter(static_cast<pid_t>(heard->pid), registers_in(*heard));
    const bool is_over = loan.state.exchange(Loan::State::hearing) == Loan::State::over;
    if (goes_on) {
      respond(listener, heard->id, {}, in_a_row >= repeats_to_share || (sleeps && !has_question(listener)));
    } else {
      pass_on(*heard);
    }
    credit = is_over ? 0 : goes_on ? std::min(credit + 1, most_credit) : credit - cost_of_passing_on;
  }
}

}  // namespace

// An older kernel may drop an answer that races with a signal, and so have a write made twice.
bool Listeners::are_supported() {
  utsname system{};
  uname(&system);
  return std::pair(procfs::field(system.release, ""), procfs::field(system.release, ".")) >=
         std::pair(6UL, 18UL);
}

// A borrowing thread may outlast the loop.
struct Listeners::Mail {
  void post(std::function<void()> work) {
    const std::scoped_lock lock(mutex);
    if (loop != nullptr) boost::asio::post(*loop, std::move(work));
  }

  std::mutex mutex;
  boost::asio::io_context* loop = nullptr;
};

Listeners::Listeners(boost::asio::io_context& loop, std::function<void(pid_t tid, Question)> on_question)
    : loop_(loop), on_question_(std::move(on_question)), mail_(std::make_shared<Mail>()) {
  mail_->loop = &loop;
}

Listeners::~Listeners() {
  for (const auto& listener : all_) listener->stop_watching();
  const std::scoped_lock lock(mail_->mutex);
  mail_->loop = nullptr;
}

void Listeners::add(RealFd listener) {
  take_back(*all_.insert(std::make_shared<Listener>(std::move(listener))).first);
}

void Listeners::take_back(const std::shared_ptr<Listener>& listener) {
  listener->loan.reset();
  lent_.erase(listener);
  listener->watched.emplace(loop_, listener->fd.get());
  listen(listener);
}

void Listeners::listen(const std::shared_ptr<Listener>& listener) {
  const auto on_readable = [this,
                            listener = std::weak_ptr(listener)](const boost::system::error_code& error) {
    const auto open = listener.lock();
    if (error || open == nullptr || open->loan) return;
    pollfd state{.fd = open->fd.get(), .events = POLLIN};
    while (poll(&state, 1, 0) == 1 && (state.revents & POLLIN) != 0) hear(open);
    if ((state.revents & POLLHUP) != 0) {
      open->stop_watching();
      all_.erase(open);
    } else {
      listen(open);
    }
  };
  listener->watched->async_wait(listener->watched->wait_read, lifetime_.guard(on_readable));
}

// A question counts against a loan as it would during one, until an offer makes up for that.
void Listeners::hear(const std::shared_ptr<Listener>& listener) {
  listener->offers = std::max(listener->offers, 0) - cost_of_passing_on;
  if (const auto heard = receive(*listener))
    on_question_(static_cast<pid_t>(heard->pid), {listener, heard->id, registers_in(*heard)});
}

void Listeners::offer_to_lend(const Question& question, const Filter& filter) {
  const std::shared_ptr<Listener>& listener = question.listener;
  if (listener->loan) return;
  listener->offers += cost_of_passing_on + 1;
  if (listener->offers < offers_before_loan) return;
  listener->offers = 0;
  if (mail_.use_count() > most_borrowers) return;
  const auto loan = std::make_shared<Loan>();
  // Its asker may have ended meanwhile, and its ID may be a new program's.
  const std::function<void(seccomp_notif)> take_up = lifetime_.guard([this, listener](seccomp_notif heard) {
    if (ioctl(listener->fd.get(), SECCOMP_IOCTL_NOTIF_ID_VALID, &heard.id) == 0 || errno != ENOENT)
      on_question_(static_cast<pid_t>(heard.pid), {listener, heard.id, registers_in(heard)});
  });
  const std::function<void()> end = lifetime_.guard([this, listener, loan] {
    if (listener->loan == loan) take_back(listener);
  });
  const auto borrow = [=, mail = mail_] {
    serve(*listener, *loan, filter,
          [&](seccomp_notif heard) { mail->post(std::bind_front(take_up, heard)); });
    mail->post(end);
  };
  if (!os::start_quiet_thread(borrow)) return;
  listener->loan = loan;
  listener->stop_watching();
  lent_.insert(listener);
  if (lent_.size() == 1) watch_loans();
}

// A thread that waits for one asker's memory must not hold up the others.
void Listeners::watch_loans() {
  loans_timer_.expires_after(stuck_loan);
  loans_timer_.async_wait(lifetime_.guard([this](const boost::system::error_code& cancelled) {
    if (cancelled) return;
    for (const auto& listener : std::set(lent_)) {
      const auto change = [&](Loan::State from, Loan::State to) {
        return listener->loan->state.compare_exchange_strong(from, to);
      };
      if (change(Loan::State::filtering_for_long, Loan::State::over)) {
        take_back(listener);
      } else {
        change(Loan::State::filtering, Loan::State::filtering_for_long);
      }
    }
    if (!lent_.empty()) watch_loans();
  }));
}

void Listeners::answer(const Question& question, std::optional<long> result, bool expects_another) {
  respond(*question.listener, question.id, result, expects_another);
  if (!expects_another || std::ranges::count(expected_, question.listener) != 0) return;
  expected_.push_back(question.listener);
}

void Listeners::await_expected(std::array<int, 2> others) {
  if (!expected_.empty())
    boost::asio::post(loop_, lifetime_.guard([this, others] { poll_expected(others); }));
}

void Listeners::poll_expected(std::array<int, 2> others) {
  auto listeners = std::exchange(expected_, {});
  std::erase_if(listeners, [](const auto& listener) { return listener->loan != nullptr; });
  if (listeners.empty()) return;
  std::vector<pollfd> states;
  states.reserve(listeners.size() + others.size());
  for (const auto& listener : listeners) states.push_back({.fd = listener->fd.get(), .events = POLLIN});
  for (const int other : others) states.push_back({.fd = other, .events = POLLIN});
  const timespec patience{.tv_nsec = quick.count()};
  ppoll(states.data(), states.size(), &patience, nullptr);
  for (std::size_t i = 0; i < listeners.size(); ++i) {
    if ((states[i].revents & POLLIN) != 0) hear(listeners[i]);
  }
}

}  // namespace vproc::native

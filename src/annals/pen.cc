#include "annals/pen.h"

#include <fmt/core.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>

#include "annals/excerpt.h"
#include "annals/writer.h"
#include "os/history_user.h"
#include "os/self.h"

namespace vproc::annals {
namespace {

constexpr int channel_fd = 3;
constexpr Duration complaint_interval = 1min;

struct WritePage {
  history::Shelfmark book;
  SealKey secret{};
  ViewNumber term = 0;
  history::Page page;
};
struct ReadExcerpt {
  history::Shelfmark book;
  history::Excerpt wanted;
};
struct ReadReckoning {
  history::Shelfmark book;
  history::JobFacts job;
};
struct Done {
  bool has_succeeded = false;
  std::string text;  // What was read, or why it failed.
};

Done try_to(const std::function<std::string()>& work) try {
  return {true, work()};
} catch (const std::runtime_error& error) {
  return {false, error.what()};
}

// If the daemon is killed, a write that is under way gets one second more.
void end_soon_after_daemon() {
  std::signal(SIGUSR1, [](int) { ::alarm(1); });
  std::signal(SIGALRM, SIG_DFL);
  sigset_t none;
  ::sigemptyset(&none);
  ::sigprocmask(SIG_SETMASK, &none, nullptr);
  ::prctl(PR_SET_PDEATHSIG, SIGUSR1);
}

}  // namespace

void Pen::run() {
  ::prctl(PR_SET_NAME, std::string(process_name).c_str());
  end_soon_after_daemon();
  os::close_all_but({channel_fd});
  ::umask(022);
  boost::asio::io_context loop(1);
  const auto channel =
      agent::Channel::open(loop, os::Fd(channel_fd), {.failed = [](agent::Channel::Failure) { ::_exit(0); }});
  std::optional<Writer> writer;
  channel->on<WritePage>([&](const WritePage& order) {
    if (!writer) writer.emplace(order.book, order.secret);
    channel->send(try_to([&] {
      writer->write(order.term, order.page);
      return std::string();
    }));
  });
  channel->on<ReadExcerpt>([&](const ReadExcerpt& order) {
    channel->send(try_to([&] { return read_excerpt(order.book, order.wanted); }));
  });
  channel->on<ReadReckoning>([&](const ReadReckoning& order) {
    channel->send(try_to([&] {
      const auto volumes = Volume::list(order.book, order.job.id.number);
      const auto own = volumes.find(order.job.began);
      return encode(own != volumes.end() ? own->second.reckoning() : std::nullopt);
    }));
  });
  loop.run();
  ::_exit(0);
}

Pen::Pen(boost::asio::io_context& loop, agent::Deliver deliver, std::string folder, const SealKey& secret,
         std::function<void(std::string_view)> complain)
    : loop_(loop),
      deliver_(std::move(deliver)),
      folder_(std::move(folder)),
      secret_(secret),
      complain_(std::move(complain)) {}

Pen::~Pen() { rest(); }

history::Shelfmark Pen::shelfmark() const {
  if (!public_key_) public_key_ = public_key_of(secret_);
  return {folder_, Uid{::geteuid() == 0 ? os::history_user : ::geteuid()}, *public_key_};
}

template <class Order>
void Pen::ask(const Order& order, std::function<void(Text)> done) {
  done_ = std::move(done);
  const OrErrno<void> started = channel_ ? OrErrno<void>() : start();
  if (started) return channel_->send(order);
  const auto trouble = fmt::format("cannot start {}: {}", process_name, describe_errno(started.error()));
  deliver_(lifetime_.guard([this, trouble] { finish(tl::unexpected(trouble)); }));
}

void Pen::write(ViewNumber term, const history::Page& page, std::function<void(Outcome)> done) {
  ask(WritePage{shelfmark(), secret_, term, page}, [this, done = std::move(done)](const Text& result) {
    if (result) return done({});
    if (const auto now = std::chrono::steady_clock::now(); now >= next_complaint_) {
      next_complaint_ = now + complaint_interval;
      complain_(result.error());
    }
    done(tl::unexpected(result.error()));
  });
}

void Pen::read(const history::Excerpt& wanted, std::function<void(Text)> done) {
  ask(ReadExcerpt{shelfmark(), wanted}, std::move(done));
}

void Pen::read_reckoning(const history::JobFacts& job,
                         std::function<void(std::optional<history::Reckoning>)> done) {
  ask(ReadReckoning{shelfmark(), job}, [done = std::move(done)](const Text& bytes) {
    done(bytes ? decode<std::optional<history::Reckoning>>(*bytes).value_or(std::nullopt) : std::nullopt);
  });
}

OrErrno<void> Pen::start() {
  auto [ours, theirs] = os::socket_pair(SOCK_STREAM);
  if (!ours) return tl::unexpected(errno);
  OrErrno<os::Fd> process = os::execute_self(loop_, process_name, {theirs.get()});
  if (!process) return tl::unexpected(process.error());
  process_ = std::move(*process);
  const auto on_loss = [this](agent::Channel::Failure) {
    rest();
    if (done_) finish(tl::unexpected(fmt::format("{} was killed", process_name)));
  };
  channel_ = agent::Channel::open(loop_, std::move(ours), {.deliver = deliver_, .failed = on_loss});
  channel_->on<Done>([this](Done done) {
    finish(done.has_succeeded ? Text(std::move(done.text)) : tl::unexpected(std::move(done.text)));
  });
  return {};
}

void Pen::rest() {
  if (channel_) std::exchange(channel_, nullptr)->close();
  if (process_) ::syscall(SYS_pidfd_send_signal, std::exchange(process_, {}).get(), SIGKILL, nullptr, 0);
}

}  // namespace vproc::annals

#include "spawner/warden_link.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "base/wire.h"
#include "mounts/nfs.h"
#include "os/lifeline.h"
#include "os/readiness.h"
#include "os/self.h"

namespace vproc::spawner {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration patience_at_verdict = 2s;
constexpr Duration patience_with_debts = 15s;

bool has_nfs() {
  const auto is_nfs = [](const mounts::Mount& mount) { return mounts::nfs_port(mount).has_value(); };
  return std::ranges::any_of(os::read_mounts().value_or(os::Mounts()), is_nfs);
}

}  // namespace

void WardenLink::await_former_life(const Post& post) {
  if (access(post.lock.c_str(), F_OK) != 0) return;
  boost::asio::io_context loop(1);
  WardenLink link(loop, {post.gate, post.lock, post.keepers}, {[](Instant) {}, [](const auto&) {}});
  link.has_life_ended_ = true;
  link.start();
  const bool is_settled = link.await([&link] { return link.unanswered_ == 0; }, patience_with_debts);
  link.let_go();
  if (is_settled) loop.run_for(patience_at_verdict);  // Which reaps it.
}

WardenLink::WardenLink(boost::asio::io_context& loop, Post post, Hooks hooks)
    : loop_(loop), post_(std::move(post)), hooks_(std::move(hooks)), socket_(loop) {}

// After a failure, programs stay frozen until a later renewal succeeds.
void WardenLink::start() {
  std::error_code ignored;
  std::filesystem::create_directories(post_.lock.parent_path(), ignored);
  const os::Fd lock(open(post_.lock.c_str(), O_RDWR | O_CREAT | O_CLOEXEC | O_NOFOLLOW, S_IRUSR | S_IWUSR));
  auto [ours, theirs] = os::socket_pair(SOCK_SEQPACKET);
  if (!lock || !ours) return;
  os::send_parcel(ours.get(),
                  {encode(WardensOrder(Appointment{post_.gate, has_life_ended_, absolute(post_.keepers)}))});
  auto started = os::execute_self(loop_, warden_name, {theirs.get(), post_.lifeline, lock.get()});
  if (!started) return;
  os::Lifeline::add_holder(post_.lifeline);
  process_ = std::move(*started);
  socket_.assign(ours.release());
  unanswered_ = 1;
  settling_since_ = Clock::now();
  listen();
}

void WardenLink::listen() {
  os::when_ready(socket_, socket_.wait_read, lifetime_, [this] {
    await([] { return false; }, 0s);
    if (has_warden()) listen();
  });
}

bool WardenLink::await(const std::function<bool()>& is_over, Duration patience) {
  const Clock::time_point end = Clock::now() + patience;
  while (has_warden() && !is_over()) {
    pollfd news{socket_.native_handle(), POLLIN, 0};
    const int ready = poll(&news, 1, static_cast<int>(std::max(end - Clock::now(), 0ns) / 1ms));
    if (ready == 0) return false;
    if (ready == 1) take_news();
  }
  return has_warden();
}

void WardenLink::take_news() {
  auto news = decode<WardensNews>(os::receive_parcel(socket_.native_handle()).bytes);
  if (!news) {  // It was killed, and the next renewal starts another.
    socket_.close();
    unanswered_ = 0;
    os::Lifeline::remove_holder(post_.lifeline);
    return;
  }
  may_kill_ |= std::holds_alternative<MayKill>(*news);
  if (const auto* leave = std::get_if<MayRun>(&*news); leave != nullptr && unanswered_ == 0)
    hooks_.let_programs_run_until(Instant(leave->until));
  if (auto* settled = std::get_if<Settled>(&*news)) {
    --unanswered_;
    has_life_ended_ &= unanswered_ != 0;
    hooks_.landed_late(std::move(settled->late));
  }
}

void WardenLink::renew(Instant lease_end, bool has_agents, int farm_tmp) {
  is_needed_ = is_needed_ || (mount_changes_.take() && has_nfs());
  if (!is_needed_) return hooks_.let_programs_run_until(lease_end);
  if (!has_warden()) start();
  if (!has_warden()) return;
  const std::string order = encode(WardensOrder(Renewal{lease_end.time_since_epoch(), has_agents}));
  os::send_parcel(socket_.native_handle(), order, std::span(&farm_tmp, farm_tmp >= 0 ? 1 : 0));
  syscall(SYS_pidfd_send_signal, process_.get(), SIGCONT, nullptr, 0);
}

void WardenLink::tell_claims(Claims claims) {
  if (!has_warden() || unanswered_ == 0) return;
  os::send_parcel(socket_.native_handle(), {encode(WardensOrder(std::move(claims)))});
  settling_since_ = std::min(settling_since_, Clock::now());
}

void WardenLink::on_verdict(Verdict verdict) {
  if (!is_needed_) return;
  has_life_ended_ = true;
  if (!has_warden()) return start();
  syscall(SYS_pidfd_send_signal, process_.get(), SIGCONT, nullptr, 0);
  if (!os::send_parcel(socket_.native_handle(), {encode(WardensOrder(verdict))})) {
    syscall(SYS_pidfd_send_signal, process_.get(), SIGKILL, nullptr, 0);
    return;
  }
  // A second verdict ends the holding.
  settling_since_ =
      unanswered_++ == 0 ? Clock::now() + verdict.patience : std::min(settling_since_, Clock::now());
  may_kill_ = false;
  await([this] { return may_kill_; }, patience_at_verdict);
}

void WardenLink::let_go() {
  if (has_warden()) socket_.close();
}

bool WardenLink::is_stuck() const {
  return unanswered_ != 0 && Clock::now() > settling_since_ + patience_with_debts;
}

}  // namespace vproc::spawner

#include "native/process/inflow.h"

#include "native/process/services.h"

namespace vproc::native {
namespace {

// A slower reader would gain little, and what was borrowed for it would mostly be given back.
constexpr std::uint64_t least_streak = 256 << 10;
constexpr Duration streak_time = 100ms;
constexpr Duration refusal_life = 50ms;
constexpr Duration idle_life = 20ms;
constexpr std::uint64_t worth_telling = 128 << 10;

}  // namespace

Inflow::Inflow(Services& services)
    : services_(services), timer_(services.timers, [this] { close_if_idle(); }) {
  services.agent.channel().on<bridge::Borrowed>([this](const bridge::Borrowed& block) { on(block); });
}

void Inflow::note_read(const std::shared_ptr<Proxy>& proxy, bridge::Key reader, std::size_t count) {
  if (proxy->stream()->kind() != Description::Kind::pipe) return;
  const Instant now = services_.timers.now();
  const bridge::StreamKey key = RemoteStreams::key_of(proxy->stream());
  if (key != candidate_ || now - streak_began_ > streak_time) {
    candidate_ = key;
    streak_began_ = now;
    streak_ = 0;
  }
  streak_ += count;
  if (streak_ < least_streak || loan_ || (key == refused_ && now - refused_at_ <= refusal_life)) return;
  if (proxy->readers != 0 || !proxy->pollers.empty()) return;  // They would have to wait for the loan's end.
  streak_ = 0;
  loan_ = {proxy, reader, now};
  timer_.set(idle_life);
  services_.daemon.tell(bridge::Borrow{++last_loan_, key, reader});
}

bool Inflow::serves(const Proxy& proxy, bridge::Key reader) const {
  return loan_ && loan_->proxy.get() == &proxy && loan_->reader == reader;
}

void Inflow::on(const bridge::Borrowed& block) {
  if (!loan_ || block.loan != last_loan_) return;
  services_.wake(loan_->reader);
  if (!block.data.empty()) return void(loan_->blocks.emplace_back(block.data));
  loan_->is_last = true;
  if (!loan_->blocks.empty()) return;
  if (loan_->read == 0) {
    refused_ = RemoteStreams::key_of(loan_->proxy->stream());
    refused_at_ = services_.timers.now();
  }
  close();
}

// Each block ends where a write ended, and so does a read that comes out short.
std::string Inflow::take(std::size_t limit) {
  Loan& loan = *loan_;
  if (loan.blocks.empty()) return {};
  std::string data = loan.blocks.front().substr(loan.taken, limit);
  loan.last_used = services_.timers.now();
  loan.read += data.size();
  loan.taken += data.size();
  if (loan.taken == loan.blocks.front().size()) {
    loan.blocks.pop_front();
    loan.taken = 0;
  }
  if (loan.is_last && loan.blocks.empty()) {
    close();
  } else if (loan.read - loan.told_read >= worth_telling) {
    loan.told_read = loan.read;
    services_.daemon.tell(bridge::ReadBorrowed{last_loan_, loan.read});
  }
  return data;
}

void Inflow::close(const Proxy& proxy) {
  if (loan_ && loan_->proxy.get() == &proxy) close();
}

void Inflow::close(bridge::Key reader) {
  if (loan_ && loan_->reader == reader) close();
}

void Inflow::close_if_idle() {
  const Duration left = loan_->last_used + idle_life - services_.timers.now();
  if (left <= 0s) return close();
  timer_.set(left);
}

void Inflow::close() {
  timer_.cancel();
  services_.daemon.tell(bridge::ReadBorrowed{last_loan_, loan_->read, true});
  services_.wake(loan_->reader);
  loan_.reset();
}

}  // namespace vproc::native

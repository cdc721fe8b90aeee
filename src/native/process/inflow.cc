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
// Small reads are counted and not timed, since the slower each is answered, the more a loan saves.
constexpr std::size_t largest_small_read = 8 << 10;
constexpr int least_small_reads = 64, reads_that_repay_a_loan = 4;
constexpr Duration block_life = 250ms;  // Other readers wait meanwhile.

}  // namespace

Inflow::Inflow(Services& services)
    : services_(services), timer_(services.timers, [this] { close_if_due(); }) {
  services.agent.channel().on<bridge::Borrowed>([this](const bridge::Borrowed& block) { on(block); });
}

void Inflow::note_read(const std::shared_ptr<Proxy>& proxy, bridge::Key reader, std::size_t wanted,
                       std::size_t count) {
  if (proxy->stream()->kind() != Description::Kind::pipe) return;
  const Instant now = services_.timers.now();
  const bridge::StreamKey key = RemoteStreams::key_of(proxy->stream());
  if (key != candidate_ || now - streak_began_ > streak_time) {
    candidate_ = key;
    streak_began_ = now;
    streak_ = 0;
  }
  streak_ += count;
  if (streak_ >= least_streak) return borrow(proxy, reader, /*is_one_block=*/false);
  if (count == wanted && count <= largest_small_read && ++small_reads_[reader] == least_small_reads) {
    small_reads_.erase(reader);
    borrow(proxy, reader, /*is_one_block=*/true);
  }
}

void Inflow::borrow(const std::shared_ptr<Proxy>& proxy, bridge::Key reader, bool is_one_block) {
  const Instant now = services_.timers.now();
  const bridge::StreamKey key = RemoteStreams::key_of(proxy->stream());
  if (loan_ || (key == refused_ && now - refused_at_ <= refusal_life)) return;
  if (proxy->readers != 0 || !proxy->pollers.empty()) return;  // They would have to wait for the loan's end.
  const Duration life = is_one_block ? block_life : idle_life;
  streak_ = 0;
  loan_ = {proxy, reader, is_one_block, now + life};
  timer_.set(life);
  services_.daemon.tell(bridge::Borrow{++last_loan_, key, reader, is_one_block});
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
  if (!loan.is_one_block) loan.ends_at = services_.timers.now() + idle_life;
  // The next read then begins another loan.
  if (loan.is_one_block && ++loan.reads == reads_that_repay_a_loan)
    small_reads_[loan.reader] = least_small_reads - 1;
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
  small_reads_.erase(reader);
  if (loan_ && loan_->reader == reader) close();
}

void Inflow::close_if_due() {
  const Duration left = loan_->ends_at - services_.timers.now();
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

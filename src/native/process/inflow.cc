#include "native/process/inflow.h"

#include <sys/ioctl.h>

#include "native/process/services.h"

namespace vproc::native {
namespace {

// A slower reader would gain little, and what was borrowed for it would mostly be given back.
constexpr std::uint64_t least_streak = 256 << 10;
constexpr Duration streak_time = 100ms;
constexpr Duration refusal_life = 50ms;
constexpr std::size_t capacity = Conduit::largest;
constexpr std::size_t usual_capacity = 64 << 10;
constexpr std::uint64_t worth_telling = 128 << 10;

}  // namespace

Inflow::Inflow(Services& services) : services_(services) {
  services.agent.channel().on<bridge::Borrowed>([this](const bridge::Borrowed& block) { on(block); });
}

bool Inflow::note_read(const Stream& stream, std::size_t count) {
  if (stream->kind() != Description::Kind::pipe) return false;
  const Instant now = services_.timers.now();
  const bridge::StreamKey key = RemoteStreams::key_of(stream);
  if (key != candidate_ || now - streak_began_ > streak_time) {
    candidate_ = key;
    streak_began_ = now;
    streak_ = 0;
  }
  streak_ += count;
  return streak_ >= least_streak && !conduit_ && (key != refused_ || now - refused_at_ > refusal_life);
}

void Inflow::try_conduit(const std::shared_ptr<Proxy>& proxy, bridge::Key reader) {
  // A read of another process may be under way, and would have to wait for the loan's end.
  if (conduit_ || proxy->direction() != Direction::in || proxy->readers != 0) return;
  streak_ = 0;
  RealFd read_end = proxy->open(O_NONBLOCK);
  if (!read_end || !Conduit::enlarge(*proxy, capacity)) return;
  read_end_ = std::move(read_end);
  ++loan_;
  fed_ = seen_read_ = told_read_ = 0;
  is_last_ = has_given_back_ = false;
  const auto on_closed = [this] {
    const std::multiset<Vproc*> pollers = conduit_->proxy().pollers;
    conduit_.reset();
    read_end_ = RealFd();
    std::ranges::for_each(pollers, &Vproc::wake);
  };
  conduit_.emplace(
      services_, proxy,
      Conduit::Hooks{
          .pump = [this] { return pump(); }, .empty = [this] { take_back(); }, .closed = on_closed});
  services_.daemon.tell(bridge::Borrow{loan_, RemoteStreams::key_of(proxy->stream()), reader});
}

void Inflow::close(const Proxy& proxy) {
  if (conduit_ && &conduit_->proxy() == &proxy) conduit_->close();
}

void Inflow::close() {
  if (conduit_) conduit_->close();
}

void Inflow::on(const bridge::Borrowed& block) {
  if (!conduit_) return;
  services_.circles.after(
      files::Sweep::refresh, conduit_->proxy().inode(),
      [this, loan = block.loan, data = std::string(block.data)]() mutable { take(loan, std::move(data)); });
}

void Inflow::take(std::uint64_t loan, std::string block) {
  if (loan != loan_ || !conduit_ || !conduit_->is_open()) return;
  if (block.empty()) {
    is_last_ = true;
    if (fed_ != 0) return;
    refused_ = RemoteStreams::key_of(conduit_->proxy().stream());
    refused_at_ = services_.timers.now();
    return;
  }
  waiting_.push_back(std::move(block));
  feed();
}

// Each block ends where a write ended. So does each read, if the pipe has no more than one of Linux's would.
void Inflow::feed() {
  for (; !waiting_.empty(); waiting_.pop_front()) {
    const std::uint64_t unread = fed_ - bytes_read();
    if (unread != 0 && unread + waiting_.front().size() > usual_capacity) return;
    std::string& next = waiting_.front();
    const std::size_t taken =
        std::max<ssize_t>(write(conduit_->proxy().our_end(), next.data(), next.size()), 0);
    fed_ += taken;
    if (taken == next.size()) continue;
    next.erase(0, taken);
    return;
  }
}

// A program may have opened the pipe again and written to it, which harms only its own input.
std::uint64_t Inflow::bytes_read() const {
  int unread = 0;
  ioctl(read_end_.get(), FIONREAD, &unread);
  return fed_ - std::min<std::uint64_t>(unread, fed_ - seen_read_);
}

std::size_t Inflow::pump() {
  feed();
  const std::uint64_t before = std::exchange(seen_read_, bytes_read());
  if (is_last_ && seen_read_ == fed_ && waiting_.empty()) {
    conduit_->close();
  } else if (seen_read_ - told_read_ >= worth_telling) {
    told_read_ = seen_read_;
    services_.daemon.tell(bridge::ReadBorrowed{loan_, told_read_});
  }
  return seen_read_ - before;
}

// One read takes all that is left, so the count is exact though a reader may be running.
void Inflow::take_back() {
  const auto left = std::make_unique_for_overwrite<char[]>(capacity);
  const std::uint64_t unread = std::max<ssize_t>(read(read_end_.get(), left.get(), capacity), 0);
  if (std::exchange(has_given_back_, true)) return;
  services_.daemon.tell(bridge::ReadBorrowed{loan_, fed_ - std::min(unread, fed_ - seen_read_), true});
  waiting_.clear();
}

}  // namespace vproc::native

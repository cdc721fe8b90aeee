#include "native/process/proxies.h"

#include <poll.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <termios.h>

#include "native/remote/streams.h"

namespace vproc::native {
namespace {

// Raw, so that one byte makes it readable and is not echoed.
RealFd open_pty() {
  RealFd master = RealFd::open("/dev/ptmx", O_RDWR | O_NOCTTY | O_NONBLOCK);
  termios modes{};
  if (!master || unlockpt(master.get()) != 0 || tcgetattr(master.get(), &modes) != 0) return RealFd();
  cfmakeraw(&modes);
  tcsetattr(master.get(), TCSANOW, &modes);
  return master;
}

RealFd open_pipe_end(Direction direction) {
  auto [reader, writer] = RealFd::pipe();
  if (!reader || fcntl(reader.get(), F_SETPIPE_SZ, page_size) != page_size) return RealFd();
  return direction == Direction::in ? std::move(reader) : std::move(writer);
}

}  // namespace

Proxy::Proxy(boost::asio::io_context& loop, Stream stream, Direction direction)
    : stream_(std::move(stream)), our_end_(loop), direction_(direction) {
  RealFd ours = stream_->is_terminal() ? open_pty() : RealFd();
  is_pty_ = static_cast<bool>(ours);
  if (is_pty_) direction_ = Direction::in;
  if (!is_pty_) ours = open_pipe_end(direction == Direction::in ? Direction::out : Direction::in);
  boost::system::error_code error;
  if (!ours || our_end_.assign(ours.get(), error)) return;
  ours.release();
}

RealFd Proxy::open(int flags) {
  const int ours = handle();
  // Without O_CLOEXEC, which this call would leave in the description's flags, where fdinfo shows it for
  // good.
  if (is_pty_) return RealFd(ioctl(ours, TIOCGPTPEER, O_RDWR | O_NOCTTY | flags));
  return RealFd::reopen(ours, (direction_ == Direction::in ? O_RDONLY : O_WRONLY) | flags);
}

void Proxy::end_conduit() {
  our_end_.assign(unwatched_.release());
  await_last_close_();
}

std::string Proxy::path() {
  char name[32] = "";
  if (is_pty_) ptsname_r(our_end_.native_handle(), name, sizeof name);
  return name;
}

// The pipe holds one page. Filled, it is readable and not writable.
void Proxy::show_ready(Direction direction, bool ready) {
  if (is_conduit() || direction != direction_ || ready == shows_ready(direction)) return;
  filled_ = !filled_;
  const RealFd theirs = ready ? RealFd() : open(O_NONBLOCK);
  const int end = ready ? our_end_.native_handle() : theirs.get();
  char byte = 0;
  std::ignore = filled_ ? write(end, &byte, 1) : read(end, &byte, 1);
  if (!ready) std::ranges::for_each(pollers, &Vproc::wake);
}

RealFd Proxies::open(const Stream& stream, Direction direction, int flags) {
  if (const auto known = by_stream_.find(stream.get()); known != by_stream_.end())
    return known->second->open(flags);
  const auto proxy = std::make_shared<Proxy>(loop_, stream, direction);
  RealFd theirs = proxy->open(flags);
  const auto inode = procfs::inode_behind(procfs::self, theirs.get());
  if (!inode) return RealFd();
  proxy->inode_ = *inode;
  by_stream_[stream.get()] = by_inode_[*inode] = proxy;
  proxy->await_last_close_ = [this, weak = std::weak_ptr(proxy)] { await_last_close(weak.lock()); };
  await_last_close(proxy);
  return theirs;
}

void Proxies::await_last_close(const std::shared_ptr<Proxy>& proxy) {
  const auto on_hang_up = [this, weak = std::weak_ptr(proxy)](const boost::system::error_code& error) {
    const std::shared_ptr<Proxy> proxy = weak.lock();
    if (error || proxy == nullptr || proxy->is_conduit() || proxy->is_hung_up()) return;
    pollfd ours{.fd = proxy->our_end_.native_handle()};
    if (poll(&ours, 1, 0) != 1) return await_last_close(proxy);  // It has been opened again.
    by_stream_.erase(proxy->stream().get());
    by_inode_.erase(proxy->inode());
  };
  proxy->our_end_.async_wait(proxy->our_end_.wait_error, on_hang_up);
}

void Proxies::hang_up(Proxy& proxy) {
  if (proxy.is_hung_up() || proxy.is_conduit()) return;
  proxy.show_ready(proxy.direction_, true);
  proxy.place_ = RealFd::reopen(proxy.handle(), O_PATH);
  if (!proxy.is_hung_up()) return;
  proxy.our_end_.close();
  drop_hung_up_later();
}

// Nothing tells us of the last close of those, so we open our end for an instant and look.
void Proxies::drop_hung_up_later() {
  if (std::exchange(will_look_, true)) return;
  look_timer_.expires_after(500ms);
  look_timer_.async_wait([this](const boost::system::error_code& error) {
    if (error) return;
    will_look_ = false;
    std::erase_if(by_inode_, [this](const auto& entry) {
      Proxy& proxy = *entry.second;
      if (!proxy.is_hung_up()) return false;
      const RealFd end = RealFd::reopen(
          proxy.handle(), (proxy.direction_ == Direction::in ? O_WRONLY : O_RDONLY) | O_NONBLOCK);
      pollfd ours{.fd = end.get()};
      if (poll(&ours, 1, 0) == 1) return by_stream_.erase(proxy.stream().get()) != 0;
      drop_hung_up_later();
      return false;
    });
  });
}

void Proxies::drop_closed_files() {
  std::vector<procfs::Inode> inodes;
  std::vector<pollfd> ends;
  for (const auto& [inode, proxy] : by_inode_) {
    if (RemoteStreams::type_of(proxy->stream()) != S_IFREG) continue;
    inodes.push_back(inode);
    ends.push_back({.fd = proxy->our_end_.native_handle()});
  }
  if (ends.empty() || poll(ends.data(), ends.size(), 0) <= 0) return;
  for (std::size_t i = 0; i < ends.size(); ++i) {
    if (ends[i].revents != 0) by_stream_.erase(by_inode_.extract(inodes[i]).mapped()->stream().get());
  }
}

std::shared_ptr<Proxy> Proxies::find(const procfs::Inode& inode) const {
  const auto found = by_inode_.find(inode);
  return found == by_inode_.end() ? nullptr : found->second;
}

std::shared_ptr<Proxy> Proxies::behind(pid_t tid, int fd) const {
  const auto inode = procfs::inode_behind(tid, fd);
  return inode ? find(*inode) : nullptr;
}

std::shared_ptr<Proxy> Proxies::terminal() const {
  std::shared_ptr<Proxy> best;
  for (const auto& [stream, proxy] : by_stream_) {
    if (stream->is_terminal() && (!best || (stream->is_readable() && stream->is_writable()))) best = proxy;
  }
  return best;
}

}  // namespace vproc::native

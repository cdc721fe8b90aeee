#include "native/process/proxies.h"

#include <fmt/format.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <termios.h>

#include "native/remote/streams.h"
#include "procview/real_proc.h"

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

bool goes_both_ways(const Stream& stream) {
  const std::uint32_t type = RemoteStreams::type_of(stream);
  return stream->is_readable() && stream->is_writable() && (type == S_IFIFO || type == S_IFREG);
}

bool has_path(const Stream& stream) { return stream->has_path(RemoteStreams::type_of(stream)); }

RealFd open_pipe_end(Direction direction, int pages) {
  auto [reader, writer] = RealFd::pipe();
  const int size = pages * static_cast<int>(page_size);
  if (!reader || fcntl(reader.get(), F_SETPIPE_SZ, size) != size) return RealFd();
  return direction == Direction::in ? std::move(reader) : std::move(writer);
}

}  // namespace

Proxy::Proxy(boost::asio::io_context& loop, Stream stream, Direction direction)
    : stream_(std::move(stream)), our_end_(loop), direction_(direction) {
  RealFd ours = stream_->is_terminal() ? open_pty() : RealFd();
  is_pty_ = static_cast<bool>(ours);
  is_two_way_ = goes_both_ways(stream_);
  if (is_pty_ || is_two_way_) direction_ = Direction::in;
  if (!is_pty_)
    ours = open_pipe_end(direction_ == Direction::in ? Direction::out : Direction::in, is_two_way_ ? 2 : 1);
  if (!is_pty_ && has_path(stream_)) fchmod(ours.get(), procview::mode_of_files_proxy);
  boost::system::error_code error;
  if (!ours || our_end_.assign(ours.get(), error)) return;
  ours.release();
}

RealFd Proxy::open(int flags) {
  const int ours = handle();
  // Without O_CLOEXEC, which this call would leave in the description's flags, where fdinfo shows it for
  // good.
  if (is_pty_) return RealFd(ioctl(ours, TIOCGPTPEER, O_RDWR | O_NOCTTY | flags));
  if (is_two_way_) return RealFd::reopen(ours, O_RDWR | flags);
  return RealFd::reopen(ours, (direction_ == Direction::in ? O_RDONLY : O_WRONLY) | flags);
}

void Proxy::set_pumping(bool is_pumping) {
  is_pumping_ = is_pumping;
  watch_for_strays_();
  std::ranges::for_each(pollers, &Vproc::wake);
}

void Proxy::leave_loop() {
  if (!unwatched_) unwatched_ = RealFd(our_end_.release());
}

void Proxy::rejoin_loop() {
  if (!unwatched_) return;
  our_end_.assign(unwatched_.release());
  await_last_close_();
}

void Proxy::await_bytes(std::function<void()> then) {
  our_end_.async_wait(our_end_.wait_read,
                      [then = std::move(then)](const boost::system::error_code& cancelled) {
                        if (!cancelled) then();
                      });
}

Carrier Proxy::carrier() const { return carrier_of(stream_->kind(), RemoteStreams::type_of(stream_)); }

std::string Proxy::path() {
  char name[32] = "";
  if (is_pty_) ptsname_r(our_end(), name, sizeof name);
  return name;
}

// Filled, a pipe of one page is readable and not writable. A whole page goes only into an empty one, and so
// is never mixed with strays, which also fill it.
void Proxy::show_ready(Direction direction, bool ready) {
  if (!can_show() || direction != direction_ || ready == shows_ready(direction)) return;
  const RealFd theirs = ready ? RealFd() : open(O_NONBLOCK);
  const int end = ready ? our_end() : theirs.get();
  std::array<char, page_size> filling{};
  const std::size_t size = direction == Direction::out ? filling.size() : 1;
  const bool has_filled = !filled_ && write(end, filling.data(), size) > 0;
  if (filled_) std::ignore = read(end, filling.data(), size);
  filled_ = has_filled;
  if (ready) watch_for_strays_();
  if (!ready) std::ranges::for_each(pollers, &Vproc::wake);
}

std::string Proxy::take_strays() {
  const bool is_plain_output = direction_ == Direction::out && !filled_;
  if (is_pumping_ || is_hung_up() || !(is_plain_output || is_pty_ || is_two_way_)) return {};
  int held = 0;
  if (ioctl(our_end(), FIONREAD, &held) != 0 || held <= (is_two_way_ && filled_ ? 1 : 0)) return {};
  if (is_two_way_) show_ready(Direction::in, false);
  const RealFd theirs = is_two_way_ ? open(O_NONBLOCK) : RealFd();
  std::string strays(bridge::longest_stray, '\0');
  strays.resize(
      std::max<ssize_t>(read(is_two_way_ ? theirs.get() : our_end(), strays.data(), strays.size()), 0));
  return strays;
}

RealFd Proxies::open(const Stream& stream, Direction direction, int flags) {
  if (const auto known = by_stream_.find(stream.get()); known != by_stream_.end())
    return known->second->open(flags);
  RealFd theirs;
  const auto proxy = add(stream, direction, flags, theirs);
  if (proxy == nullptr) return RealFd();
  by_stream_[stream.get()] = proxy;
  return theirs;
}

std::shared_ptr<Proxy> Proxies::add(const Stream& stream, Direction direction, int flags, RealFd& theirs) {
  auto proxy = std::make_shared<Proxy>(loop_, stream, direction);
  theirs = proxy->open(flags);
  const auto inode = procfs::inode_behind(procfs::self, theirs.get());
  if (!inode) return nullptr;
  proxy->inode_ = *inode;
  by_inode_[*inode] = proxy;
  if (RemoteStreams::type_of(stream) == S_IFDIR) folders_.push_back(proxy);
  proxy->await_last_close_ = [this, weak = std::weak_ptr(proxy)] { await_last_close(weak.lock()); };
  proxy->watch_for_strays_ = [this, weak = std::weak_ptr(proxy)] { watch_for_strays(weak.lock()); };
  await_last_close(proxy);
  return proxy;
}

void Proxies::unlist(const Proxy& proxy) {
  const auto listed = by_stream_.find(proxy.stream().get());
  if (listed != by_stream_.end() && listed->second.get() == &proxy) by_stream_.erase(listed);
}

void add_needs(Watched& watched, int fd, const Proxy& proxy) {
  const Stream& stream = proxy.stream();
  const bool is_socket = RemoteStreams::type_of(stream) == S_IFSOCK;  // It may be used against its direction.
  if (stream->is_readable() || is_socket) watched.reads.insert(fd);
  if (stream->is_writable() || is_socket) watched.writes.insert(fd);
}

bool Proxies::has_files() const {
  return std::ranges::any_of(
      by_inode_, [](const auto& entry) { return RemoteStreams::type_of(entry.second->stream()) == S_IFREG; });
}

bool Proxies::has_folders() {
  std::erase_if(folders_, [](const std::weak_ptr<Proxy>& proxy) { return proxy.expired(); });
  return !folders_.empty();
}

bool Proxies::may_have_guessed_wrong() {
  std::erase_if(guessed_, [](const auto& lookup) {
    return lookup->is_over && (!lookup->device || lookup->device == lookup->guess);
  });
  return !guessed_.empty();
}

// A program's own look at the file may end before ours does.
std::uint64_t Proxies::device_as_shown(std::uint64_t device, std::uint64_t inode) const {
  const auto guessed = std::ranges::find_if(guessed_, [&](const auto& lookup) {
    return lookup->inode == inode && (!lookup->is_over || lookup->device == device);
  });
  return guessed != guessed_.end() ? *(*guessed)->guess : device;
}

void Proxies::await_last_close(const std::shared_ptr<Proxy>& proxy) {
  const auto on_close = [this, weak = std::weak_ptr(proxy)](const boost::system::error_code& error) {
    const std::shared_ptr<Proxy> proxy = weak.lock();
    if (error || proxy == nullptr || proxy->unwatched_ || proxy->is_hung_up()) return;
    pollfd ours{.fd = proxy->our_end_.native_handle()};
    if (poll(&ours, 1, 0) != 1) return await_last_close(proxy);  // It has been opened again.
    send_strays(*proxy);
    on_last_close(*proxy);
    unlist(*proxy);
    by_inode_.erase(proxy->inode());
  };
  proxy->our_end_.async_wait(proxy->our_end_.wait_error, on_close);
  watch_for_strays(proxy);
}

void Proxies::watch_for_strays(const std::shared_ptr<Proxy>& proxy) {
  const bool can_show = proxy->is_pty_ || (proxy->direction_ == Direction::out && !proxy->filled_);
  if (!can_show || proxy->is_pumping_ || proxy->is_hung_up() || proxy->has_sent_strays_ ||
      std::exchange(proxy->awaits_strays_, true))
    return;
  const auto on_bytes = [this, weak = std::weak_ptr(proxy)](const boost::system::error_code&) {
    const std::shared_ptr<Proxy> proxy = weak.lock();
    if (proxy == nullptr) return;
    proxy->awaits_strays_ = false;
    send_strays(*proxy);
    pollfd ours{.fd = proxy->our_end()};
    if (poll(&ours, 1, 0) != 1) watch_for_strays(proxy);  // Unless it has been closed.
  };
  proxy->our_end_.async_wait(proxy->our_end_.wait_read, on_bytes);
}

void Proxies::send_strays(Proxy& proxy) {
  std::string strays = proxy.take_strays();
  if (strays.empty()) return;
  proxy.has_sent_strays_ = true;
  daemon_.tell(bridge::WroteAstray{RemoteStreams::key_of(proxy.stream()), std::move(strays)});
}

void Proxies::send_strays() {
  std::vector<Proxy*> all;
  std::vector<pollfd> ends;
  for (const auto& [inode, proxy] : by_inode_) {
    all.push_back(proxy.get());
    ends.push_back({.fd = proxy->our_end(), .events = POLLIN});
  }
  poll(ends.data(), ends.size(), 0);
  for (std::size_t i = 0; i < all.size(); ++i) {
    if (ends[i].revents != 0 || all[i]->is_two_way_) send_strays(*all[i]);
  }
}

void Proxies::on(const bridge::StrayTaken& taken) {
  for (const auto& [inode, proxy] : by_inode_) {
    if (RemoteStreams::key_of(proxy->stream()) != taken.stream) continue;
    proxy->has_sent_strays_ = false;
    watch_for_strays(proxy);
  }
}

void Proxies::translate_link(const std::string& text, std::function<void(std::string)> done) {
  const auto named = std::ranges::find_if(by_inode_, [&](const auto& entry) {
    return has_path(entry.second->stream()) && text == fmt::format("pipe:[{}]", entry.first.number);
  });
  if (named == by_inode_.end()) return done(text);
  names_sought_[++last_question_] = std::move(done);
  daemon_.tell(bridge::NameFile{last_question_, RemoteStreams::key_of(named->second->stream())});
}

void Proxies::on(const bridge::FileNamed& answer) {
  if (const auto sought = names_sought_.extract(answer.id)) sought.mapped()(answer.path);
  if (const auto sought = inodes_sought_.extract(answer.id)) *sought.mapped() = answer.inode;
}

std::optional<std::uint64_t> Proxies::inode_of_file(Proxy& proxy) {
  if (proxy.lookup != nullptr) return proxy.lookup->inode;
  if (proxy.files_inode_ == nullptr) {
    proxy.files_inode_ = std::make_shared<std::uint64_t>();
    inodes_sought_[++last_question_] = proxy.files_inode_;
    daemon_.tell(bridge::NameFile{last_question_, RemoteStreams::key_of(proxy.stream())});
  }
  return *proxy.files_inode_ != 0 ? std::optional(*proxy.files_inode_) : std::nullopt;
}

void Proxies::hang_up(Proxy& proxy) {
  if (proxy.is_hung_up() || proxy.unwatched_) return;
  proxy.show_ready(proxy.direction_, true);
  proxy.place_ = RealFd::reopen(proxy.handle(), O_PATH);
  if (!proxy.is_hung_up()) return;
  on_hang_up(proxy);
  proxy.set_pumping(false);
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
      const bool is_closed = poll(&ours, 1, 0) == 1;
      if (is_closed) unlist(proxy);
      if (!is_closed) drop_hung_up_later();
      return is_closed;
    });
  });
}

void Proxies::drop_closed_files() {
  std::vector<procfs::Inode> inodes;
  std::vector<pollfd> ends;
  for (const auto& [inode, proxy] : by_inode_) {
    const bool is_read_end =
        proxy->stream()->kind() == Description::Kind::pipe && !proxy->stream()->is_writable();
    if (RemoteStreams::type_of(proxy->stream()) != S_IFREG && !is_read_end) continue;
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
    if (stream->is_terminal() && proxy->pump != 0) return proxy;
    if (stream->is_terminal() && (!best || (stream->is_readable() && stream->is_writable()))) best = proxy;
  }
  return best;
}

}  // namespace vproc::native

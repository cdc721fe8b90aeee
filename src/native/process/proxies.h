// Stand-ins for streams that have no real descriptor on this node.
//
// A program holds a real pipe or pseudo-terminal in the stream's place, so dup, fork, exec and close need no
// help. Unless it is a pump (pumps.h), no data passes through it: reads and writes are trapped and made on
// the stream itself. We hold its other end, to learn of the last close and to sway poll. A program that was
// passed the descriptor, or opened it through /proc, may have no traps: the *strays* that it writes are sent
// on.
#pragma once

#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/steady_timer.hpp>
#include <map>
#include <set>

#include "native/process/news_table.h"
#include "native/remote/daemon.h"
#include "native/trace/filter.h"
#include "native/trace/procfs.h"
#include "native/trace/real_fd.h"
#include "streams/descriptors.h"
#include "streams/file_system.h"
#include "vproc/vproc.h"

namespace vproc::native {

// Marks the descriptions of a proxy that stand for the stream's own, and so have its O_NONBLOCK. One that a
// program opens anew has a flag of its own. The kernel ignores this one on a pipe, and F_SETFL cannot change
// it.
inline constexpr int shares_mode = O_DSYNC;

class Proxy {
 public:
  Proxy(boost::asio::io_context& loop, Stream stream, Direction direction);

  const Stream& stream() const { return stream_; }
  Carrier carrier() const;
  // Another open description for a program. Invalid if we are out of descriptors.
  RealFd open(int flags = 0);
  std::string path();  // Of a pseudo-terminal; otherwise empty.
  int our_end() { return unwatched_ ? unwatched_.get() : our_end_.native_handle(); }
  Direction direction() const { return direction_; }
  const procfs::Inode& inode() const { return inode_; }
  // What poll is to say of it, unless it is a pipe that is pumping.
  void show_ready(Direction direction, bool ready);
  bool shows_ready(Direction direction) const {
    return is_hung_up() || direction != direction_ || filled_ == (direction == Direction::in);
  }
  bool is_hung_up() const { return static_cast<bool>(place_); }
  // Woken when it stops showing ready, which they may not have seen yet.
  std::multiset<Vproc*> pollers;
  std::uint64_t writes = 0;  // To a regular file, so far.
  Instant counted_since;     // The latest of those.
  // Taken from the stream for a call that then failed. The next read or splice on this node gets them first.
  std::shared_ptr<std::string> undelivered = std::make_shared<std::string>();
  int readers = 0;  // The trapped reads that are under way.
  // What the path of a regular file leads to on this machine.
  struct Lookup {
    Instant begun;
    std::uint64_t inode = 0;
    std::optional<std::uint64_t> guess;  // The device that programs were shown before it was over.
    bool is_over = false;
    std::optional<std::uint64_t> device;  // If that is the file itself.
    std::vector<std::function<void()>> waiters;
  };
  std::shared_ptr<Lookup> lookup;

  std::uint64_t pump = 0;  // Its number, if it is one.
  // Its bytes are then the pump's and no strays, and if it is a pipe, poll cannot be swayed.
  bool is_pumping() const { return is_pumping_; }
  bool can_show() const { return !is_pumping_ || is_pty_; }
  void set_pumping(bool is_pumping);
  bool is_at_rest() const { return !has_sent_strays_ && (is_pty_ || (pollers.empty() && !filled_)); }
  // The event loop would be woken by each write. Away from it, the last close is not noticed.
  void leave_loop();
  void rejoin_loop();
  void await_bytes(std::function<void()> then);  // Or the last close.

 private:
  friend class Proxies;
  std::string take_strays();
  int handle() { return is_hung_up() ? place_.get() : our_end(); }

  Stream stream_;
  boost::asio::posix::stream_descriptor our_end_;
  RealFd place_;         // Instead, once we have hung up: it names the pipe, and is neither of its ends.
  Direction direction_;  // Of the programs' end. A pseudo-terminal is always writable.
  RealFd unwatched_;     // In its place.
  std::function<void()> await_last_close_;
  procfs::Inode inode_;
  std::shared_ptr<std::uint64_t> files_inode_;  // Once its home has been asked. 0 until that has told.
  bool is_pty_ = false;
  bool is_two_way_ = false;  // Programs have both ends of the pipe, which is always writable.
  bool filled_ = false, is_pumping_ = false;
  bool awaits_strays_ = false, has_sent_strays_ = false;  // The second until the daemon has taken them.
  std::function<void()> watch_for_strays_;
};

// Adds what a program needs trapped if it has `proxy` under that number.
void add_needs(Watched& watched, int fd, const Proxy& proxy);

class Proxies {
 public:
  Proxies(boost::asio::io_context& loop, Daemon& daemon) : loop_(loop), daemon_(daemon), look_timer_(loop) {}

  // `direction` is how the program is likelier to use it.
  RealFd open(const Stream& stream, Direction direction, int flags);
  // Makes a proxy for output that no other program will be given. Null if we are out of descriptors.
  std::shared_ptr<Proxy> open_apart(const Stream& stream, int flags, RealFd& theirs) {
    return add(stream, Direction::out, flags, theirs);
  }
  std::shared_ptr<Proxy> find(const procfs::Inode& inode) const;
  std::shared_ptr<Proxy> behind(pid_t tid, int fd) const;
  std::shared_ptr<Proxy> terminal() const;
  bool empty() const { return by_inode_.empty(); }
  bool has_files() const;  // Whether any stands for a regular file.
  bool has_folders();
  // A program that has been shown a guess must find that number wherever it meets the file.
  void note_guess(std::shared_ptr<Proxy::Lookup> lookup) { guessed_.push_back(std::move(lookup)); }
  bool may_have_guessed_wrong();
  std::uint64_t device_as_shown(std::uint64_t device, std::uint64_t inode) const;
  // Shows, for good, that the pipe's other end is closed. Programs then get POLLHUP or POLLERR.
  void hang_up(Proxy& proxy);
  // At once, rather than when the event loop comes to them: those of regular files, and of pipes' read ends,
  // that no program has open.
  void drop_closed_files();
  // Before a write or an exit that they may have caused.
  void send_strays(Proxy& proxy);
  void send_strays();
  void on(const bridge::StrayTaken& taken);
  // Gives what a link in /proc would read as on Linux, if the kernel has `text` for it: the path of the file
  // for which that pipe stands, or else `text`. Empty if the file's home cannot tell.
  void translate_link(const std::string& text, std::function<void(std::string)> done);
  void on(const bridge::FileNamed& answer);
  bool seeks_name(const bridge::FileNamed& answer) const { return names_sought_.contains(answer.id); }
  // The inode of the file for which it stands. Empty until the file's home, which this asks, has told.
  std::optional<std::uint64_t> inode_of_file(Proxy& proxy);

  std::function<void(const Proxy&)> on_last_close = [](const Proxy&) {};
  std::function<void(const Proxy&)> on_hang_up = [](const Proxy&) {};

 private:
  std::shared_ptr<Proxy> add(const Stream& stream, Direction direction, int flags, RealFd& theirs);
  void unlist(const Proxy& proxy);
  void await_last_close(const std::shared_ptr<Proxy>& proxy);
  void watch_for_strays(const std::shared_ptr<Proxy>& proxy);
  void drop_hung_up_later();

  boost::asio::io_context& loop_;
  Daemon& daemon_;
  boost::asio::steady_timer look_timer_;
  bool will_look_ = false;
  std::map<const Description*, std::shared_ptr<Proxy>> by_stream_;
  std::map<procfs::Inode, std::shared_ptr<Proxy>> by_inode_;
  std::vector<std::weak_ptr<Proxy>> folders_;
  std::vector<std::shared_ptr<Proxy::Lookup>> guessed_;
  std::map<std::uint64_t, std::function<void(std::string)>> names_sought_;
  std::map<std::uint64_t, std::shared_ptr<std::uint64_t>> inodes_sought_;
  std::uint64_t last_question_ = 0;
};

}  // namespace vproc::native

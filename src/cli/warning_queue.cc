#include "cli/warning_queue.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>
#include <unistd.h>

#include <boost/asio/steady_timer.hpp>
#include <climits>

#include "cli/report.h"
#include "files/descriptor.h"
#include "files/start_apart.h"

namespace vproc::cli {
namespace {

constexpr std::chrono::milliseconds file_patience{100};  // For which a message may keep us from signals.

}  // namespace

WarningQueue::WarningQueue(boost::asio::io_context& loop) : loop_(loop) {
  if ((::fcntl(STDERR_FILENO, F_GETFL) & O_ACCMODE) == O_RDONLY) return;  // It would never have room.
  files::Descriptor output(::fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, 3));
  may_stall_ = S_ISREG(output.type()) && output.may_be_remote();
  divert_warnings([this](std::string_view more) {
    text_ += more;
    go_on();
  });
}

WarningQueue::~WarningQueue() {
  divert_warnings(nullptr);
  if (write_.valid()) write_.wait();
  write_while_there_is_room(-1);
}

void WarningQueue::write_or_drop() {
  if (may_stall_) {
    if (write_.valid()) write_.wait_for(1s);
    write_apart(1s);
  } else {
    write_while_there_is_room(1000);
  }
  text_.clear();
  write_ = {};
}

void WarningQueue::write_apart(std::chrono::milliseconds patience) {
  if (write_.valid() && write_.wait_for(0s) != std::future_status::ready) return;
  write_ = {};
  if (text_.empty()) return;
  write_ = files::start_apart(
      [text = std::exchange(text_, {})] { std::ignore = ::write(STDERR_FILENO, text.data(), text.size()); });
  if (write_.wait_for(patience) == std::future_status::ready) write_ = {};
}

// A pipe that has any room has room for PIPE_BUF bytes.
void WarningQueue::write_while_there_is_room(int patience_ms) {
  for (pollfd output{STDERR_FILENO, POLLOUT}; !text_.empty() && ::poll(&output, 1, patience_ms) > 0;) {
    const ssize_t written =
        ::write(STDERR_FILENO, text_.data(), std::min<std::size_t>(text_.size(), PIPE_BUF));
    if (written < 0 && (errno == EAGAIN || errno == EINTR)) return;
    text_.erase(0, written > 0 ? static_cast<std::size_t>(written) : text_.size());
  }
}

void WarningQueue::release() {
  if (std::exchange(is_held_, false)) go_on();
}

void WarningQueue::go_on() {
  if (is_held_) return;
  if (may_stall_) {
    write_apart(file_patience);
    if (is_empty()) return;
    const auto timer = std::make_shared<boost::asio::steady_timer>(loop_, file_patience);
    timer->async_wait([this, weak = std::weak_ptr(timer)](const auto&) {
      if (!weak.expired()) go_on();
    });
    watch_ = timer;
    return;
  }
  write_while_there_is_room(0);
  if (!text_.empty()) watch_ = files::watch(loop_, STDERR_FILENO, Direction::out, [this] { go_on(); });
}

}  // namespace vproc::cli

#include "cli/warning_queue.h"

#include <fcntl.h>
#include <poll.h>
#include <unistd.h>

#include <climits>

#include "cli/report.h"
#include "files/descriptor.h"

namespace vproc::cli {

WarningQueue::WarningQueue(boost::asio::io_context& loop) : loop_(loop) {
  if ((::fcntl(STDERR_FILENO, F_GETFL) & O_ACCMODE) == O_RDONLY) return;  // It would never have room.
  divert_warnings([this](std::string_view more) {
    text_ += more;
    go_on();
  });
}

WarningQueue::~WarningQueue() {
  divert_warnings(nullptr);
  write_while_there_is_room(-1);
}

void WarningQueue::write_or_drop() {
  write_while_there_is_room(1000);
  text_.clear();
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

void WarningQueue::go_on() {
  write_while_there_is_room(0);
  if (!text_.empty()) watch_ = files::watch(loop_, STDERR_FILENO, Direction::out, [this] { go_on(); });
}

}  // namespace vproc::cli

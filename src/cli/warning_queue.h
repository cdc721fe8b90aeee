// While it exists, what vp has to say waits here for room on stderr. vp holds its signals for the job, so in
// a write to a pager that is not reading it would be deaf to Ctrl-C.
#pragma once

#include <boost/asio/io_context.hpp>
#include <future>
#include <memory>
#include <string>

namespace vproc::cli {

class WarningQueue {
 public:
  explicit WarningQueue(boost::asio::io_context& loop);
  WarningQueue(const WarningQueue&) = delete;
  WarningQueue& operator=(const WarningQueue&) = delete;
  ~WarningQueue();  // Writes what is left, however long that takes.

  bool is_empty() const { return text_.empty() && !write_.valid(); }
  void hold() { is_held_ = true; }  // Nothing is written until `release`.
  void release();
  void write_or_drop();  // Gives a reader a second to make room.

 private:
  void write_while_there_is_room(int patience_ms);
  void write_apart(std::chrono::milliseconds patience);
  void go_on();

  boost::asio::io_context& loop_;
  std::string text_;
  bool is_held_ = false;
  bool may_stall_ = false;   // It is a file on a server, which always polls as ready.
  std::future<void> write_;  // To such a file.
  std::shared_ptr<void> watch_;
};

}  // namespace vproc::cli

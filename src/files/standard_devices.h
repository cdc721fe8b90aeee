// This process's standard streams and controlling terminal, as the devices of a ClientStreams.
#pragma once

#include <boost/asio/io_context.hpp>
#include <functional>
#include <memory>

#include "streams/client_streams.h"

namespace vproc {

// Never blocks, and never sets O_NONBLOCK on a description that other processes share. The caller ignores
// SIGPIPE. A line editor can derive from it and override `read`.
class StandardDevices : public ClientDevices {
 public:
  // `on_ready` is to call ClientStreams::on_ready.
  StandardDevices(boost::asio::io_context& loop, std::function<void()> on_ready);
  ~StandardDevices() override;  // Restores the terminal.

  // Puts back the modes that the terminal had before the job changed them, as before stopping or exiting.
  void restore_terminal();
  // After being continued: gives the terminal the job's modes again. Both do nothing in the background.
  void resume_terminal();
  // Whether there is a terminal whose hang-up would end this process. It would not under `nohup`, and it need
  // not in the background.
  bool lives_by_terminal();
  // Also sends their servers what this machine has appended to them, and learns what other machines have. It
  // may block.
  std::vector<SharedLog> shared_logs();
  // Gives the error that closing the outputs would give, as when a file server is full. It may block.
  OrErrno<void> flush();
  // For a job that is to run again. Puts a standard input that is a file back to where it was at first, and
  // takes our output out of a file that has had nothing else since.
  void rewind_input();
  bool rewind_output();
  std::int64_t written(Channel channel) const;
  void close_output();  // Any later write there fails with EBADF, and so is reported as lost.
  // For the end of a job. False if other readers of a standard input that is a file have missed lines that
  // the job did not read, or got some that it did.
  bool leave_input();
  bool has_input_ended();  // A read of a file or a pipe would find its end now.
  // A count that changes whenever a reader of stdout or stderr takes anything.
  std::int64_t output_taken() const;

  OrErrno<std::string> read(Channel channel, std::size_t limit, Until until) override;
  std::string peek(std::size_t limit) override;
  void end_peek() override;
  OrErrno<bool> probe(Channel channel) override;
  std::size_t unread(Channel channel) override;
  OrErrno<std::size_t> write(Channel channel, std::string_view data) override;
  bool is_input_a_file() const override;
  OrErrno<std::uint64_t> seek(std::int64_t offset, int whence) override;
  OrErrno<std::string> look(const FileCall& call) override;
  std::optional<streams::Answer> perform(const streams::ClientRequest& request) override;
  ClientLayout::Kind kind_of(Channel channel) const override;
  bool is_pipe(Channel channel) const override;
  bool is_file(Channel channel) const override;
  std::uint64_t inode_of_file(Channel channel) const override;
  bool may_stall(Channel channel) const override;
  bool appends(Channel channel, std::uint32_t opening) const override;
  bool lead_to_one_place(Channel first, Channel second) const override;
  Instant now() const override;
  bool is_terminal(Channel channel) const override;
  TerminalModes modes() override;
  void set_modes(const TerminalModes& modes) override;
  void discard_typing() override;
  WindowSize window() override;
  void set_window(WindowSize window) override;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace vproc

// A simulated client's stdin, stdout and stderr.
#pragma once

#include <cerrno>
#include <limits>

#include "sim/shells/memory_files.h"
#include "streams/client_streams.h"
#include "streams/protocol.h"

namespace vproc::sim {

struct MemoryDevices final : ClientDevices {
  OrErrno<std::string> read(Channel channel, std::size_t limit, Until until) override {
    if (!probe(channel)) return tl::unexpected(EAGAIN);
    if (until == Until::newline) limit = std::min(limit - 1, input.find('\n')) + 1;
    std::string data = input.substr(0, limit);
    input.erase(0, limit);
    return data;
  }

  std::string peek(std::size_t limit) override { return input.substr(0, limit); }

  OrErrno<bool> probe(Channel) override {
    if (input.empty() && !is_input_closed) return tl::unexpected(EAGAIN);
    return input.empty();
  }

  OrErrno<std::size_t> write(Channel channel, std::string_view data) override {
    const int error = channel == Channel::error && is_piped ? 0 : write_error;
    if (error != 0 || room == 0) return tl::unexpected(error != 0 ? error : EAGAIN);
    data = data.substr(0, room);
    room -= data.size();
    (channel == Channel::error ? errors : output).append(data);
    if (is_file(channel)) {
      log->write(log_size_seen, data);
      log_size_seen += data.size();
    }
    return data.size();
  }

  std::optional<streams::Answer> perform(const streams::ClientRequest& request) override {
    if (!is_file(request.channel)) return ClientDevices::perform(request);
    log_size_seen = log->bytes.size();
    return streams::Answer{.data = encode(OpenFileStatus{log->status()})};
  }
  bool is_file(Channel channel) const override { return log != nullptr && channel == Channel::output; }
  bool appends(Channel channel, std::uint32_t) const override { return is_file(channel); }
  std::uint64_t inode_of_file(Channel channel) const override { return is_file(channel) ? log->number : 0; }
  bool lead_to_one_place(Channel first, Channel second) const override {
    return is_file(first) == is_file(second);
  }
  Instant now() const override { return clock(); }

  bool is_pipe(Channel channel) const override { return is_piped && channel == Channel::output; }
  bool is_terminal(Channel) const override { return on_terminal; }
  TerminalModes modes() override { return terminal.modes; }
  void set_modes(const TerminalModes& modes) override { terminal.modes = modes; }
  WindowSize window() override { return terminal.window; }
  void set_window(WindowSize window) override { terminal.window = window; }

  std::string input;
  bool is_input_closed = true;
  std::string output, errors;
  std::size_t room = std::numeric_limits<std::size_t>::max();  // How much more output is taken.
  int write_error = 0;
  bool is_piped = false;  // The output goes to a pipe, and `write_error` is only for that.
  bool on_terminal = false;
  TerminalState terminal;
  std::function<Instant()> clock = [] { return Instant(); };
  // If it is set, the output is appended to it too, at the size that this machine saw last.
  std::shared_ptr<Disk::Inode> log;
  std::size_t log_size_seen = 0;
};

}  // namespace vproc::sim

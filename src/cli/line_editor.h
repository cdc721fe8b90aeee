// The standard devices, with editing and history for the lines that an interactive shell reads. The shell
// knows nothing of it: it writes a prompt and reads a line, and no keystroke crosses the network.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "files/standard_devices.h"

namespace vproc::cli {

class LineEditor : public StandardDevices {
 public:
  struct Hooks {
    std::function<void()> on_ready;
    std::function<bool()> shell_is_reading;  // A read of the terminal now would be the shell's own.
    std::function<void()> wait;              // Runs the event loop until something has happened.
  };

  LineEditor(boost::asio::io_context& loop, Hooks hooks);
  ~LineEditor() override;

  OrErrno<std::string> read(Channel channel, std::size_t limit, Until until) override;
  OrErrno<bool> probe(Channel channel) override;
  OrErrno<std::size_t> write(Channel channel, std::string_view data) override;
  void discard_typing() override;
  void discard_lines_ahead() { ahead_.clear(); }

  // libedit cannot be driven by events, so it drives: call `edit_line` from outside the loop, and it runs
  // the loop while it waits for keys.
  bool wants_line() const { return state_ == State::wanted; }
  void edit_line();
  void cancel_line();
  void resize();

 private:
  struct Libedit;
  enum class State : std::uint8_t { idle, wanted, editing, cancelled, entered };

  bool can_edit(Channel channel);
  void take_line_ahead(Channel channel);
  std::optional<wchar_t> await_key();
  std::optional<wchar_t> decode_key();
  void enter(std::string line);

  Hooks hooks_;
  std::unique_ptr<Libedit> libedit_;  // Made at the first prompt.
  State state_ = State::idle;
  std::string ahead_;      // Typed or pasted before the shell asked for it.
  std::string undecoded_;  // The start of a key, or keys that were typed ahead.
  bool may_have_key_ = false;
  std::string prompt_;  // What has been written to the terminal since the last newline.
  std::string line_;    // Entered and not yet read. Empty for the end of the file.
};

}  // namespace vproc::cli

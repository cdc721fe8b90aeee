// The home of a job's standard streams and terminal. It runs in the client, so they outlive the node that
// the client talks to. It touches no descriptor itself: src/files has the real devices.
#pragma once

#include <array>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "base/timers.h"
#include "streams/file_system.h"
#include "streams/terminal.h"

namespace vproc {

// A notice for the job's record. The client that has lost the output says so itself, with the cause.
inline constexpr std::string_view output_refused =
    "some of the job's output was lost, as its client could not write it";

// What a node needs to know to start a job with a client's streams.
struct ClientLayout {
  // Only the standard input is ever shown as a regular file. An output that is one may refuse a write.
  enum class Kind : std::uint8_t { pipe, terminal, file };
  std::array<Kind, 3> kinds{};  // Of stdin, stdout and stderr.
};

// Descriptors 0, 1 and 2, and the controlling terminal.
enum class Channel : std::uint8_t { input, output, error, terminal };

// No method may block, or call back into the ClientStreams.
class ClientDevices {
 public:
  virtual ~ClientDevices() = default;

  // Asked only when a process is reading. Nothing read means the end of the file, and on a terminal more
  // may follow it. After EAGAIN, here or in `write`, call ClientStreams::on_ready when it is worth retrying.
  virtual OrErrno<std::string> read(Channel channel, std::size_t limit, Until until) = 0;
  // For poll, and takes nothing. EAGAIN if a read would give that; otherwise whether the writer has gone.
  virtual OrErrno<bool> probe(Channel channel) = 0;
  virtual std::size_t unread(Channel /*channel*/) { return 0; }  // As FIONREAD gives it.
  // What reads of the standard input would give now, taking nothing. Empty if that cannot be seen.
  virtual std::string peek(std::size_t /*limit*/) { return {}; }
  virtual OrErrno<std::size_t> write(Channel channel, std::string_view data) = 0;

  // For a standard input that is a regular file. `look` makes only those calls that change nothing.
  virtual bool is_input_a_file() const { return false; }
  virtual OrErrno<std::uint64_t> seek(std::int64_t /*offset*/, int /*whence*/) {
    return tl::unexpected(ESPIPE);
  }
  virtual OrErrno<std::string> look(const FileCall& /*call*/) { return tl::unexpected(ESPIPE); }

  virtual bool is_pipe(Channel /*channel*/) const { return false; }
  virtual bool is_file(Channel /*channel*/) const { return false; }  // Or a device that stores.
  virtual bool lead_to_one_place(Channel /*first*/, Channel /*second*/) const { return true; }
  virtual Instant now() const { return {}; }  // By a clock that runs on while the client is stopped.

  virtual bool is_terminal(Channel /*channel*/) const { return false; }
  virtual TerminalModes modes() { return {}; }
  virtual void set_modes(const TerminalModes& /*modes*/) {}
  virtual void discard_typing() {}
  virtual WindowSize window() { return {}; }
  virtual void set_window(WindowSize /*window*/) {}
};

class ClientStreams {
 public:
  // `send` carries a frame to the node's Attachment. While there is no connection it may drop them: after a
  // reconnection the nodes ask again, and nothing is done twice.
  ClientStreams(ClientDevices& devices, std::function<void(std::string frame)> send);
  ~ClientStreams();

  ClientLayout layout() const;
  // Takes a frame from the Attachment. False if it is damaged.
  bool receive(std::string_view frame);
  void on_ready();

  // Whether the devices have taken all the output accepted so far. Once the job has ended no more can come,
  // and the client may exit as soon as this is true.
  bool is_flushed() const;
  // The errno with which accepted output was lost, or 0. A closed pipe does not count.
  int lost_output() const;
  bool has_taken_input() const;  // From anything but a terminal.

  // Empty until a process has taken charge of the terminal with tcsetpgrp, and again once the job's leader
  // has ended.
  std::optional<Pgid> foreground() const;
  const TerminalUse& terminal_use() const;
  // Goes on from where an earlier client was. That may be out of date, so it bars no group from the terminal.
  void take_over(const TerminalUse& earlier);
  void forget_shell();  // It has ended without giving the terminal back.
  int take_stop();      // The signal with which the job's first group has stopped since the last call, or 0.
  // The foreground group is stopped, and its shell is about to continue it.
  bool awaits_continue() const;
  bool is_input_awaited() const;  // A process has found nothing to read, and nothing has come since.
  // What a shell has done since the last call.
  struct ShellSteps {
    bool has_read = false;       // From the terminal.
    bool has_continued = false;  // The group that it gave the terminal to.
  };
  ShellSteps take_shell_steps();
  // As Ctrl-C does: forgets what was typed and has not been read.
  void discard_input();
  // For a job that has been interrupted, whose traps must not spend their grace behind a stalled file server.
  void stop_awaiting_files();
  // A write that waits for its answer may then be told that it has succeeded before its file has the bytes.
  // This counts such writes so far, or gives 0 if the files have them all by now.
  std::size_t writes_vouched_for() const;

 private:
  class Home;
  std::unique_ptr<Home> home_;
};

}  // namespace vproc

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
  // A `result` is a stdout that is a file and no log: it is not appended to, nor is it stderr too.
  enum class Kind : std::uint8_t { pipe, terminal, file, two_way_file, null, closed, result };
  std::array<Kind, 3> kinds{};                  // Of stdin, stdout and stderr.
  std::array<std::uint64_t, 2> output_files{};  // As Job::clients_files.
  std::array<bool, 2> outputs_may_stall{};
};

inline constexpr std::size_t longest_read_at_client = 256 << 10;  // Of a regular file, in one request.

// Descriptors 0, 1 and 2, and the controlling terminal.
enum class Channel : std::uint8_t { input, output, error, terminal };

namespace streams {
struct Answer;
struct ClientRequest;
}  // namespace streams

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
  virtual void end_peek() {}  // Until this call, no other process gets those bytes.
  virtual OrErrno<std::size_t> write(Channel channel, std::string_view data) = 0;

  // For a standard input that is a regular file. `look` makes only those calls that change nothing.
  virtual bool is_input_a_file() const { return false; }
  virtual OrErrno<std::uint64_t> seek(std::int64_t /*offset*/, int /*whence*/) {
    return tl::unexpected(ESPIPE);
  }
  virtual OrErrno<std::string> look(const FileCall& /*call*/) { return tl::unexpected(ESPIPE); }
  // Any call on a file but a plain write, or one of those above. It is empty while the call goes on, and is
  // then asked again before anything else is written there.
  virtual std::optional<streams::Answer> perform(const streams::ClientRequest& request);

  virtual ClientLayout::Kind kind_of(Channel channel) const;
  virtual bool is_pipe(Channel /*channel*/) const { return false; }
  virtual bool is_file(Channel /*channel*/) const { return false; }             // Or a device that stores.
  virtual std::uint64_t inode_of_file(Channel /*channel*/) const { return 0; }  // If it is a regular one.
  virtual bool may_stall(Channel /*channel*/) const { return false; }           // As a file on a server may.
  // Whether it is a regular file with O_APPEND. `opening` is as in ClientRequest.
  virtual bool appends(Channel /*channel*/, std::uint32_t /*opening*/) const { return false; }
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
  // For a client that did not start the job. The job's offsets and openings are not those of this one's
  // files, so it may only add to them.
  void treat_outputs_as_pipes();
  // Takes a frame from the Attachment. False if it is damaged.
  bool receive(std::string_view frame);
  void on_ready();
  bool awaits_gateway() const;  // An append to a file cannot go on without its answer.
  void leave_gateway();         // No more frames will come.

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
  // A call that has waited for one for as long as `patience` then fails.
  void stop_awaiting_files(Duration patience);
  bool has_failed_stalled_write() const;

 private:
  class Home;
  std::unique_ptr<Home> home_;
};

}  // namespace vproc

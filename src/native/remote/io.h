// One call of a real program on a stream. The daemon makes it with a vproc::Io, and streams/io.h says what
// each of these methods means.
#pragma once

#include <map>
#include <memory>

#include "native/remote/daemon.h"
#include "streams/io.h"

namespace vproc::native {

class Io;
class RemoteStreams;

// The calls of one process that its daemon knows of.
class RemoteIos {
 public:
  RemoteIos(Daemon& daemon, bridge::Key process) : daemon_(daemon), process_(process) {}
  void on(bridge::IoNews news, RemoteStreams& streams);

 private:
  friend class Io;
  struct Call;

  Daemon& daemon_;
  bridge::Key process_;
  std::map<bridge::IoKey, Call*> calls_;
  bridge::IoKey last_key_ = 0;
};

class Io {
 public:
  Io();
  Io(Io&& other) noexcept;
  Io& operator=(Io&& other) noexcept;
  ~Io();

  static Io read(Stream stream, std::size_t limit) { return {std::move(stream), bridge::io::Read{limit}}; }
  static Io write(Stream stream, std::string data, WriteTerms terms = {}, RestOfWrite rest = {}) {
    return {std::move(stream), bridge::io::Write{std::move(data), terms, rest}};
  }
  static Io await(Stream stream, Direction direction) {
    return {std::move(stream), bridge::io::Await{direction}};
  }
  static Io count_input(Stream stream) { return {std::move(stream), bridge::io::CountInput{}}; }
  static Io blocking(Stream stream, std::optional<bool> makes_nonblocking) {
    return {std::move(stream), bridge::io::Blocking{makes_nonblocking}};
  }
  static Io seek(Stream stream, std::int64_t offset, int whence) {
    return {std::move(stream), bridge::io::Seek{offset, whence}};
  }
  static Io lock(Stream stream, int how) { return {std::move(stream), bridge::io::Lock{how}}; }
  static Io on_file(Stream stream, FileCall call) { return {std::move(stream), std::move(call)}; }
  static Io get_terminal(Stream stream) { return {std::move(stream), bridge::io::GetTerminal{}}; }
  static Io set_foreground(Stream stream, std::uint32_t group, ForegroundStep step, bool is_shell) {
    return {std::move(stream), bridge::io::SetForeground{group, step, is_shell}};
  }
  static Io set_modes(Stream stream, const std::optional<TerminalModes>& modes, bool discard_input) {
    return {std::move(stream), bridge::io::SetModes{modes, discard_input}};
  }
  static Io set_window(Stream stream, WindowSize window) {
    return {std::move(stream), bridge::io::SetWindow{window}};
  }
  // The next of those that came with a process that moved here. Empty if `stream` is null.
  static Io arrived(RemoteIos& process, Stream stream);

  Io without_waiting() &&;
  Io heeding_mode() &&;
  Io without_sigpipe() &&;

  explicit operator bool() const { return call_ != nullptr; }
  bridge::IoKey key() const;  // 0 until it has been polled.
  bool is_on(const Stream& stream) const;
  bool in_flight() const { return holds_up() || is_stalled(); }
  bool holds_up() const { return is_at(bridge::IoStage::busy); }
  bool is_stalled() const { return is_at(bridge::IoStage::stalled); }
  bool awaits_core() const { return is_at(bridge::IoStage::awaits_core); }
  void interrupt();
  void forget_interrupt();

  // With a result, it is empty again. Without, the process is woken when it is worth polling again.
  std::optional<IoResult> poll(RemoteIos& process, SignalMask blocked);

 private:
  Io(Stream stream, decltype(bridge::IoRequest::operation) operation);
  bool is_at(bridge::IoStage stage) const;

  std::unique_ptr<RemoteIos::Call> call_;
};

}  // namespace vproc::native

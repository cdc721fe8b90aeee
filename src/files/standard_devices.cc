#include "files/standard_devices.h"

#include <fcntl.h>
#include <linux/major.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <termios.h>
#include <unistd.h>

#include <algorithm>
#include <boost/asio/steady_timer.hpp>
#include <csignal>

#include "files/input_file.h"
#include "files/operations.h"
#include "files/redirected_file.h"
#include "files/start_apart.h"
#include "os/fd.h"

namespace vproc {

using namespace files;

namespace {

constexpr Duration file_patience = 20ms;  // For which a call on a file server may keep us from signals.

constexpr std::size_t likely_line = 512;
const std::string change =
    "change";  // As a question: the call that the device's first waiting request makes.

const dev_t null_device = makedev(MEM_MAJOR, 3), full_device = makedev(MEM_MAJOR, 7);

// Not of a master, since to open that again would make another terminal.
bool is_pseudo_terminal(int fd) {
  struct stat status {};
  return fstat(fd, &status) == 0 && S_ISCHR(status.st_mode) &&
         major(status.st_rdev) == UNIX98_PTY_SLAVE_MAJOR;
}

}  // namespace

struct StandardDevices::State {
  struct Device {
    explicit Device(int fd)
        : shared(std::make_shared<Descriptor>(fd)),
          descriptor(*shared),
          is_terminal(isatty(fd) != 0),
          may_block(is_terminal && (fcntl(fd, F_GETFL) & O_NONBLOCK) == 0 && tcgetsid(fd) != getsid(0)),
          may_stall(descriptor.may_be_remote()),
          start(S_ISREG(descriptor.type()) ? lseek(fd, 0, SEEK_CUR) : -1) {
      struct stat status {};
      if (fstat(fd, &status) == 0) identity = {status.st_dev, status.st_ino};
      const dev_t device = S_ISCHR(status.st_mode) ? status.st_rdev : 0;
      is_null = device == null_device;
      if (S_ISREG(status.st_mode) || S_ISBLK(status.st_mode) || device == full_device)
        file = std::make_shared<RedirectedFile>(shared);
    }
    std::shared_ptr<Descriptor> shared;  // With a thread that may outlast us.
    Descriptor& descriptor;
    bool is_terminal;
    bool may_block;  // A terminal that we could not open again, and whose job control does not bind us.
    bool may_stall;
    bool is_null = false;
    std::shared_ptr<RedirectedFile> file;  // Also for a device that may be full, as a file may.
    off_t start;                           // Its first offset, or -1 if it has none.
    off_t written = 0;
    std::pair<dev_t, ino_t> identity;
    std::array<std::shared_ptr<void>, 2> watches;  // By Direction.
    std::string question;                          // What `answer` is to.
    std::future<OrErrno<std::string>> answer;
  };

  State(boost::asio::io_context& io, std::function<void()> ready) : loop(io), on_ready(std::move(ready)) {}

  Device& device(Channel channel) {
    const int number = static_cast<int>(channel);
    auto& slot = devices[number];
    if (!slot) slot.emplace(channel == Channel::terminal ? open_terminal() : open_again(number));
    return *slot;
  }

  // A terminal that polls ready may still block: Ctrl-C discards its input, and its room may be one byte. We
  // could relay no signal meanwhile, so we use a description of our own, which may have O_NONBLOCK.
  static int open_again(int fd) {
    const int flags = (fcntl(fd, F_GETFL) & O_ACCMODE) | O_NONBLOCK | O_CLOEXEC;
    int own = tcgetsid(fd) == getsid(0) ? open("/dev/tty", flags) : -1;
    if (own < 0 && is_pseudo_terminal(fd))
      own = open(("/proc/self/fd/" + std::to_string(fd)).c_str(), flags | O_NOCTTY);
    return own >= 0 ? own : fcntl(fd, F_DUPFD_CLOEXEC, 3);
  }

  // The standard streams may be on a terminal that does not control this process.
  int open_terminal() const {
    for (int fd = 0; fd < 3; ++fd) {
      // A file's server is not asked again, since it may have stalled.
      const bool is_terminal = devices[fd] ? devices[fd]->is_terminal : isatty(fd) != 0;
      const bool usable = is_terminal && (fcntl(fd, F_GETFL) & O_ACCMODE) == O_RDWR;
      if (usable) return open_again(fd);
    }
    return open("/dev/tty", O_RDWR | O_NONBLOCK | O_CLOEXEC);
  }

  int terminal() { return device(Channel::terminal).descriptor.fd(); }

  // The modes are then another job's, and a change of them would stop this process.
  bool is_in_background() {
    const pid_t foreground = tcgetpgrp(terminal());
    return foreground > 0 && foreground != getpgrp();
  }

  // Stops with `signal` until `fg`, as a call on the terminal would. That call would stop again after a
  // shell's `kill %1`, before we had read the SIGTERM. False once that has come.
  bool await_foreground(int signal) {
    struct sigaction action {};
    while (is_in_background() && sigaction(signal, nullptr, &action) == 0 && action.sa_handler == SIG_DFL) {
      if (is_told_to_end) return false;
      kill(0, signal);
      sigset_t pending;
      sigpending(&pending);
      is_told_to_end = sigismember(&pending, SIGTERM) == 1 || sigismember(&pending, SIGHUP) == 1;
      if (sigismember(&pending, SIGCONT) != 1) break;  // An orphaned group does not stop.
    }
    return true;
  }

  // With VMIN at 0, a read that finds nothing gives nothing, once VTIME has passed.
  bool has_read_run_out() {
    termios modes{};
    if (tcgetattr(terminal(), &modes) != 0 || (modes.c_lflag & ICANON) != 0 || modes.c_cc[VMIN] != 0)
      return false;
    const auto now = std::chrono::steady_clock::now();
    // A reader that is woken asks again at once. If none did, this is another.
    if (!read_timer || now > read_timer->expiry() + 1s) {
      read_timer.emplace(loop, modes.c_cc[VTIME] * 100ms);
      read_timer->async_wait([this](boost::system::error_code cancelled) {
        if (!cancelled) on_ready();
      });
    }
    return modes.c_cc[VTIME] == 0 || now >= read_timer->expiry();
  }

  template <class T>
  OrErrno<T> watch_if_blocked(Device& device, Direction direction, OrErrno<T> result) {
    if (!result && result.error() == EAGAIN) {
      device.watches[static_cast<int>(direction)] = watch(loop, device.descriptor, direction, on_ready);
    }
    return result;
  }

  // Makes a call on a regular file, or on a terminal that may block. One that takes long gives EAGAIN and
  // goes on, and its result is for the next call with the same `question`.
  OrErrno<std::string> ask(Device& file, const std::string& question,
                           std::function<OrErrno<std::string>()> call) {
    if (!file.may_stall && !file.may_block) return call();
    const auto is_over = [&file](Duration patience) {
      return file.answer.wait_for(patience) == std::future_status::ready;
    };
    // The answer to a look may be dropped, since its caller may have gone.
    if (!file.answer.valid() || (file.question != question && file.question != change && is_over(0s))) {
      file.question = question;
      file.answer = start_apart(std::move(call));
      std::ignore = is_over(file_patience);
    }
    if (file.question == question && is_over(0s)) return file.answer.get();
    try_again_soon(file);
    return tl::unexpected(EAGAIN);
  }

  void try_again_soon(Device& file) {
    const auto timer = std::make_shared<boost::asio::steady_timer>(loop, file_patience);
    timer->async_wait([this, weak = std::weak_ptr(timer)](const auto&) {
      if (!weak.expired()) on_ready();
    });
    file.watches.front() = timer;
  }

  OrErrno<std::string> look(const FileCall& call) {
    Device& file = device(Channel::input);
    return ask(file, encode(call), [call, held = file.shared] {
      return refresh(*held).and_then([&] { return Apply{call}.perform(*held); });
    });
  }

  InputFile& input() {
    const auto read_at = [this](std::uint64_t offset, std::size_t limit) {
      return look({FileCall::Kind::read, offset, limit});
    };
    if (!input_file) input_file.emplace(device(Channel::input).descriptor.fd(), read_at);
    return *input_file;
  }

  std::optional<InputFile> input_file;
  boost::asio::io_context& loop;
  std::function<void()> on_ready;
  std::array<std::optional<Device>, 4> devices;  // By Channel, each opened when first used.
  std::optional<termios> original, wanted;       // Set once the job has changed the modes.
  bool is_changed = false;                       // The terminal has the modes that are wanted.
  bool is_told_to_end = false;
  bool has_moved_input = false;  // By a read, write or seek of the job's.
  std::optional<boost::asio::steady_timer> read_timer;
};

StandardDevices::StandardDevices(boost::asio::io_context& loop, std::function<void()> on_ready)
    : state_(std::make_unique<State>(loop, std::move(on_ready))) {}

StandardDevices::~StandardDevices() { restore_terminal(); }

OrErrno<std::string> StandardDevices::read(Channel channel, std::size_t limit, Until until) {
  auto& device = state_->device(channel);
  state_->has_moved_input |= channel == Channel::input;
  if (channel == Channel::input && is_input_a_file())
    return state_->input().read(until == Until::newline ? std::min(limit, likely_line) : limit, until);
  if (device.is_terminal) {
    const bool is_empty = !StandardDevices::probe(channel);
    if (is_empty && !state_->has_read_run_out()) return tl::unexpected(EAGAIN);
    state_->read_timer.reset();
    if (is_empty) return "";
    if (!state_->await_foreground(SIGTTIN)) return tl::unexpected(EAGAIN);
  }
  return state_->watch_if_blocked(device, Direction::in, device.descriptor.read(limit, until));
}

// Never of a pipe: another program might take what we had seen, and it would be read twice.
std::string StandardDevices::peek(std::size_t limit) {
  state_->has_moved_input = true;
  return is_input_a_file() ? state_->input().claim_lines(limit) : "";
}

void StandardDevices::end_peek() { state_->input().give_back(); }

bool StandardDevices::has_input_ended() {
  auto& device = state_->device(Channel::input);
  if (device.is_null || device.is_terminal) return device.is_null;
  if (!is_input_a_file()) return device.descriptor.probe(Direction::in) == true;
  struct statx file {};
  return statx(device.descriptor.fd(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_SIZE, &file) == 0 &&
         seek(0, SEEK_CUR).value_or(0) >= file.stx_size;
}

bool StandardDevices::leave_input() {
  end_peek();
  return state_->input().is_exact();
}

OrErrno<bool> StandardDevices::probe(Channel channel) {
  auto& device = state_->device(channel);
  if (S_ISREG(device.descriptor.type())) return false;
  if (device.is_terminal) resume_terminal();  // A shell's `fg` sends no signal to a job that is running.
  return state_->watch_if_blocked(device, Direction::in, device.descriptor.probe(Direction::in));
}

std::size_t StandardDevices::unread(Channel channel) {
  return files::CountInput{}.perform(state_->device(channel).descriptor).value_or(0);
}

OrErrno<std::size_t> StandardDevices::write(Channel channel, std::string_view data) {
  auto& device = state_->device(channel);
  state_->has_moved_input |= channel == Channel::input;
  OrErrno<std::size_t> count;
  if (device.file != nullptr || device.may_block) {
    auto call = [bytes = std::string(data), file = device.file, held = device.shared]() mutable {
      const auto written = file != nullptr ? file->write(std::move(bytes)) : held->write(bytes);
      return written.map([](std::size_t size) { return encode(size); });
    };
    // After EAGAIN our caller offers the same bytes again, perhaps with more behind them.
    count = state_->ask(device, change, std::move(call)).map([](const std::string& bytes) {
      return decode<std::size_t>(bytes).value_or(0);
    });
    if (device.may_block && !device.answer.valid())
      count = state_->watch_if_blocked(device, Direction::out, count);
  } else {
    count = state_->watch_if_blocked(device, Direction::out, device.descriptor.write(data));
  }
  device.written += static_cast<off_t>(count.value_or(0));
  return count;
}

std::vector<SharedLog> StandardDevices::shared_logs() {
  std::vector<SharedLog> logs;
  for (const Channel channel : {Channel::output, Channel::error}) {
    auto& device = state_->device(channel);
    Descriptor& output = device.descriptor;
    if (!device.may_stall || device.answer.valid() || (fcntl(output.fd(), F_GETFL) & O_APPEND) == 0) continue;
    const auto status = Locate{}.perform(output).and_then([&](const FilePlace&) { return describe(output); });
    if (!status || !status->path.starts_with('/')) continue;
    logs.push_back({static_cast<int>(channel), *status});
  }
  return logs;
}

OrErrno<void> StandardDevices::flush() {
  for (const Channel channel : {Channel::output, Channel::error}) {
    Descriptor& output = state_->device(channel).descriptor;
    const OrErrno<void> flushed = output.may_be_remote() ? output.flush() : OrErrno<void>();
    if (!flushed) return flushed;
  }
  return {};
}

// If no attempt has used it, whoever has moved it since is another reader, such as our caller's loop.
void StandardDevices::rewind_input() {
  if (is_input_a_file() && state_->has_moved_input)
    std::ignore = seek(state_->device(Channel::input).start, SEEK_SET);
}

bool StandardDevices::rewind_output() {
  const auto& output = state_->device(Channel::output);
  return output.file == nullptr || lead_to_one_place(Channel::output, Channel::error) ||
         output.file->rewind();
}

std::int64_t StandardDevices::written(Channel channel) const { return state_->device(channel).written; }

void StandardDevices::close_output() {
  const os::Fd unwritable(open("/dev/null", O_RDONLY | O_CLOEXEC));
  if (unwritable && dup2(unwritable.get(), STDOUT_FILENO) >= 0) state_->devices[STDOUT_FILENO].reset();
}

// A pipe has room again only once a whole page has been read, which may take a slow reader long.
std::int64_t StandardDevices::output_taken() const {
  std::int64_t taken = 0;
  for (const Channel channel : {Channel::output, Channel::error}) {
    const auto& output = state_->device(channel);
    int unread = 0;
    if (is_pipe(channel)) ioctl(output.descriptor.fd(), FIONREAD, &unread);
    taken += output.written - unread;
  }
  return taken;
}

bool StandardDevices::is_input_a_file() const { return state_->device(Channel::input).start >= 0; }

OrErrno<std::uint64_t> StandardDevices::seek(std::int64_t offset, int whence) {
  if (whence != SEEK_SET && whence != SEEK_CUR) {
    if (const auto fresh = look({FileCall::Kind::describe}); !fresh) return tl::unexpected(fresh.error());
  }
  state_->has_moved_input |= whence != SEEK_CUR || offset != 0;
  return state_->input().seek(offset, whence);
}

OrErrno<std::string> StandardDevices::look(const FileCall& call) { return state_->look(call); }

std::optional<streams::Answer> StandardDevices::perform(const streams::ClientRequest& request) {
  auto& device = state_->device(request.channel);
  const auto* call = std::get_if<FileCall>(&request.operation);
  state_->has_moved_input |= request.channel == Channel::input && call == nullptr &&
                             !std::holds_alternative<streams::Lock>(request.operation);
  const bool describes = call != nullptr && call->kind == FileCall::Kind::describe && request.opening == 0;
  const auto bytes = state_->ask(device, describes ? "status" : change,
                                 [request, file = device.file] { return encode(file->perform(request)); });
  if (!bytes) return std::nullopt;
  std::optional<streams::Answer> answer = decode<streams::Answer>(*bytes);
  if (answer && answer->is_wait()) state_->try_again_soon(device);  // Nothing tells when a lock becomes free.
  return answer;
}

ClientLayout::Kind StandardDevices::kind_of(Channel channel) const {
  using enum ClientLayout::Kind;
  const auto& device = state_->device(channel);
  if (device.is_null) return null;
  const ClientLayout::Kind kind = ClientDevices::kind_of(channel);
  return kind == file && (fcntl(device.descriptor.fd(), F_GETFL) & O_ACCMODE) == O_RDWR ? two_way_file : kind;
}

bool StandardDevices::is_pipe(Channel channel) const {
  return S_ISFIFO(state_->device(channel).descriptor.type());
}

bool StandardDevices::is_file(Channel channel) const { return state_->device(channel).file != nullptr; }

std::uint64_t StandardDevices::inode_of_file(Channel channel) const {
  const auto& device = state_->device(channel);
  return S_ISREG(device.descriptor.type()) ? device.identity.second : 0;
}

bool StandardDevices::may_stall(Channel channel) const { return state_->device(channel).may_stall; }

bool StandardDevices::appends(Channel channel, std::uint32_t opening) const {
  return is_file(channel) && state_->device(channel).file->appends(opening);
}

bool StandardDevices::lead_to_one_place(Channel first, Channel second) const {
  const auto& one = state_->device(first);
  const auto& other = state_->device(second);
  return one.identity == other.identity || (one.is_terminal && other.is_terminal);
}

Instant StandardDevices::now() const { return steady_now(); }

bool StandardDevices::is_terminal(Channel channel) const { return state_->device(channel).is_terminal; }

bool StandardDevices::lives_by_terminal() {
  struct sigaction on_hang_up {};
  sigaction(SIGHUP, nullptr, &on_hang_up);
  return is_terminal(Channel::terminal) && on_hang_up.sa_handler != SIG_IGN && !state_->is_in_background();
}

TerminalModes StandardDevices::modes() {
  termios now{};
  tcgetattr(state_->terminal(), &now);
  if (state_->wanted && !state_->is_changed) now = *state_->wanted;
  TerminalModes modes{now.c_iflag, now.c_oflag, now.c_cflag, now.c_lflag};
  std::copy_n(now.c_cc, modes.characters.size(), modes.characters.begin());
  return modes;
}

void StandardDevices::set_modes(const TerminalModes& modes) {
  termios next{};
  if (!state_->await_foreground(SIGTTOU) || tcgetattr(state_->terminal(), &next) != 0) return;
  if (!state_->original) state_->original = next;
  next.c_iflag = modes.input;
  next.c_oflag = modes.output;
  next.c_cflag = modes.control;
  next.c_lflag = modes.local;
  std::ranges::copy(modes.characters, next.c_cc);
  state_->wanted = next;
  state_->read_timer.reset();
  state_->is_changed = tcsetattr(state_->terminal(), TCSANOW, &next) == 0;
}

void StandardDevices::discard_typing() {
  if (state_->await_foreground(SIGTTOU)) tcflush(state_->terminal(), TCIFLUSH);
}

void StandardDevices::restore_terminal() {
  if (!std::exchange(state_->is_changed, false) || state_->is_in_background()) return;
  tcsetattr(state_->terminal(), TCSANOW, &*state_->original);
}

void StandardDevices::resume_terminal() {
  if (!state_->wanted || state_->is_changed || state_->is_in_background()) return;
  state_->is_changed = tcsetattr(state_->terminal(), TCSANOW, &*state_->wanted) == 0;
}

WindowSize StandardDevices::window() {
  winsize size{};
  ioctl(state_->terminal(), TIOCGWINSZ, &size);
  return {size.ws_row, size.ws_col};
}

void StandardDevices::set_window(WindowSize window) {
  const winsize size{.ws_row = window.rows, .ws_col = window.columns};
  ioctl(state_->terminal(), TIOCSWINSZ, &size);
}

}  // namespace vproc

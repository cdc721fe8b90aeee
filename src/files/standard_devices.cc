#include "files/standard_devices.h"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <termios.h>
#include <unistd.h>

#include <algorithm>

#include "files/descriptor.h"

namespace vproc {

using namespace files;

struct StandardDevices::State {
  struct Device {
    explicit Device(int fd) : descriptor(fd), is_terminal(isatty(fd) != 0) {}
    Descriptor descriptor;
    bool is_terminal;
    std::array<std::shared_ptr<void>, 2> watches;  // By Direction.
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
    const int own = tcgetsid(fd) == getsid(0) ? open("/dev/tty", flags) : -1;
    return own >= 0 ? own : fcntl(fd, F_DUPFD_CLOEXEC, 3);
  }

  // The standard streams may be on a terminal that does not control this process.
  static int open_terminal() {
    for (int fd = 0; fd < 3; ++fd) {
      const bool usable = isatty(fd) != 0 && (fcntl(fd, F_GETFL) & O_ACCMODE) == O_RDWR;
      if (usable) return open_again(fd);
    }
    return open("/dev/tty", O_RDWR | O_NONBLOCK | O_CLOEXEC);
  }

  int terminal() { return device(Channel::terminal).descriptor.fd(); }

  template <class T>
  OrErrno<T> watch_if_blocked(Device& device, Direction direction, OrErrno<T> result) {
    if (!result && result.error() == EAGAIN) {
      device.watches[static_cast<int>(direction)] = watch(loop, device.descriptor.fd(), direction, on_ready);
    }
    return result;
  }

  boost::asio::io_context& loop;
  std::function<void()> on_ready;
  std::array<std::optional<Device>, 4> devices;  // By Channel, each opened when first used.
  std::optional<termios> original, wanted;       // Set once the job has changed the modes.
};

StandardDevices::StandardDevices(boost::asio::io_context& loop, std::function<void()> on_ready)
    : state_(std::make_unique<State>(loop, std::move(on_ready))) {}

StandardDevices::~StandardDevices() { restore_terminal(); }

OrErrno<std::string> StandardDevices::read(Channel channel, std::size_t limit, Until until) {
  auto& device = state_->device(channel);
  // With VMIN at 0, an empty terminal would read as the end of the file.
  if (device.is_terminal && !probe(channel)) return tl::unexpected(EAGAIN);
  return state_->watch_if_blocked(device, Direction::in, device.descriptor.read(limit, until));
}

std::string StandardDevices::peek(std::size_t limit) {
  return state_->device(Channel::input).descriptor.peek(limit);
}

OrErrno<bool> StandardDevices::probe(Channel channel) {
  auto& device = state_->device(channel);
  return state_->watch_if_blocked(device, Direction::in, device.descriptor.probe(Direction::in));
}

OrErrno<std::size_t> StandardDevices::write(Channel channel, std::string_view data) {
  auto& device = state_->device(channel);
  return state_->watch_if_blocked(device, Direction::out, device.descriptor.write(data));
}

bool StandardDevices::is_terminal(Channel channel) const { return state_->device(channel).is_terminal; }

TerminalModes StandardDevices::modes() {
  termios now{};
  tcgetattr(state_->terminal(), &now);
  TerminalModes modes{now.c_iflag, now.c_oflag, now.c_cflag, now.c_lflag};
  std::copy_n(now.c_cc, modes.characters.size(), modes.characters.begin());
  return modes;
}

void StandardDevices::set_modes(const TerminalModes& modes, bool discard_input) {
  termios next{};
  if (tcgetattr(state_->terminal(), &next) != 0) return;
  if (!state_->original) state_->original = next;
  next.c_iflag = modes.input;
  next.c_oflag = modes.output;
  next.c_cflag = modes.control;
  next.c_lflag = modes.local;
  std::ranges::copy(modes.characters, next.c_cc);
  state_->wanted = next;
  if (discard_input) tcflush(state_->terminal(), TCIFLUSH);
  resume_terminal();
}

void StandardDevices::restore_terminal() {
  if (state_->original) tcsetattr(state_->terminal(), TCSANOW, &*state_->original);
}

void StandardDevices::resume_terminal() {
  if (state_->wanted) tcsetattr(state_->terminal(), TCSANOW, &*state_->wanted);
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

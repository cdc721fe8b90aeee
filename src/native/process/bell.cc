#include "native/process/bell.h"

#include <sys/signalfd.h>

#include <csignal>

#include "native/trace/real_fd.h"

namespace vproc::native {
namespace {

// A real-time signal is queued each time, and names its descriptor. SIGIO comes in its place if there is no
// room.
sigset_t ringing_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGRTMIN);
  sigaddset(&signals, SIGIO);
  return signals;
}

}  // namespace

Bell::Bell(boost::asio::io_context& loop, std::function<void()> on_ring)
    : signals_(loop), on_ring_(std::move(on_ring)) {
  const sigset_t signals = ringing_signals();
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

bool Bell::connect(int read_end) {
  if (!signals_.is_open()) {
    const sigset_t signals = ringing_signals();
    RealFd reader(signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK));
    boost::system::error_code error;
    if (!reader || signals_.assign(reader.get(), error)) return false;
    reader.release();
    await_ring();
  }
  const f_owner_ex owner{F_OWNER_TID, gettid()};
  return fcntl(read_end, F_SETOWN_EX, &owner) == 0 && fcntl(read_end, F_SETSIG, SIGRTMIN) == 0;
}

void Bell::await_ring() {
  signals_.async_wait(signals_.wait_read, [this](const boost::system::error_code& cancelled) {
    if (cancelled) return;
    on_ring_();
    await_ring();
  });
}

Bell::Rings Bell::take() {
  Rings rings;
  for (signalfd_siginfo ring{}; read(signals_.native_handle(), &ring, sizeof ring) > 0;) {
    rings.is_short |= ring.ssi_signo == SIGIO;
    ++rings.by_end[ring.ssi_fd];
  }
  return rings;
}

}  // namespace vproc::native

#include "native/process/pump_end.h"

#include <poll.h>
#include <sys/ioctl.h>
#include <termios.h>

#include <algorithm>
#include <array>
#include <climits>

#include "native/trace/real_fd.h"

namespace vproc::native::pump_end {
namespace {

constexpr std::size_t page = PIPE_BUF, longest_run = 16 * page;
constexpr int most_tries = 16;
constexpr int writer_patience_ms = 10;

// A pipe through which another's pages are moved, so many at a time, with no copying.
struct Sluice {
  explicit Sluice(std::size_t its_size) : size(its_size) {}

  bool prepare() {
    if (ends.first) return true;
    auto made = RealFd::pipe();
    if (std::cmp_equal(fcntl(made.first.get(), F_SETPIPE_SZ, size), size)) ends = std::move(made);
    return static_cast<bool>(ends.first);
  }
  std::size_t fill_from(int pipe) const {
    return std::max<ssize_t>(splice(pipe, nullptr, ends.second.get(), nullptr, size, SPLICE_F_NONBLOCK), 0);
  }
  int outlet() const { return ends.first.get(); }

  std::size_t size;
  std::pair<RealFd, RealFd> ends{RealFd(), RealFd()};
};

// Packets, and a terminal's bytes, take several calls.
std::size_t read_more(int fd, std::size_t limit, std::string& bytes) {
  const std::size_t before = bytes.size();
  bytes.resize(before + limit);
  std::size_t count = 0;
  while (count < limit) {
    const ssize_t more = read(fd, &bytes[before + count], limit - count);
    if (more <= 0) break;
    count += more;
  }
  bytes.resize(before + count);
  return count;
}

std::size_t take_page(int pipe, const Sluice& sluice, Taken& taken) {
  const std::size_t size = sluice.fill_from(pipe);
  if (size == 0) return 0;
  if (taken.runs.empty() || taken.runs.back().size() % page != 0 || taken.runs.back().size() >= longest_run)
    taken.runs.emplace_back().reserve(size == page ? longest_run : size);
  return read_more(sluice.outlet(), size, taken.runs.back());
}

// The kernel parts no write of up to PIPE_BUF bytes between two of a pipe's pages, but does not tell how full
// each is. A sluice of one page does, and a wider one shows that all of its pages are full.
void take_pages(int end, Taken& taken) {
  thread_local Sluice single(page), wide(longest_run);
  int held = 0;
  if (ioctl(end, FIONREAD, &held) != 0 || held == 0) return;
  taken.was_full |= 2 * held >= fcntl(end, F_GETPIPE_SZ);
  if (std::cmp_less_equal(held, page) || !single.prepare()) {
    taken.is_paged &= std::cmp_less_equal(held, page);
    read_more(end, held, taken.runs.emplace_back());
    return;
  }
  for (std::size_t left = held, size = 1; left > 0 && size > 0; left -= std::min(left, size)) {
    if (left < longest_run || !wide.prepare()) {
      size = take_page(end, single, taken);
      continue;
    }
    size = wide.fill_from(end);
    if (size == longest_run) read_more(wide.outlet(), size, taken.runs.emplace_back());
    while (size != longest_run && take_page(wide.outlet(), single, taken) != 0) continue;
  }
}

// Writers may refill the pipe between any two calls.
template <class Finish>
bool empty_and_shrink(int end, Taken& taken, Finish finish) {
  const int most_taken = 2 * fcntl(end, F_GETPIPE_SZ);
  for (int tries = 0; tries < most_tries && std::cmp_less(taken.size(), most_taken); ++tries) {
    take_pages(end, taken);
    if (fcntl(end, F_SETPIPE_SZ, page) > 0 && finish()) return true;
  }
  return false;
}

RealFd slave_of(int master) {
  return RealFd(ioctl(master, TIOCGPTPEER, O_WRONLY | O_NOCTTY | O_NONBLOCK | O_CLOEXEC));
}

// A writer has the terminal's lock until its call is over.
bool is_being_written(int master) {
  const RealFd slave = slave_of(master);
  return slave && write(slave.get(), "", 0) < 0 && errno == EAGAIN;
}

bool await_bytes(int master, int milliseconds) {
  pollfd wanted{.fd = master, .events = POLLIN};
  return poll(&wanted, 1, milliseconds) == 1 && (wanted.revents & POLLIN) != 0;
}

}  // namespace

std::size_t Taken::size() const {
  std::size_t total = 0;
  for (const std::string& run : runs) total += run.size();
  return total;
}

Content look_into(int end) {
  pollfd state{.fd = end, .events = POLLIN};
  poll(&state, 1, 0);
  if ((state.revents & POLLIN) != 0) return Content::bytes;
  return state.revents == 0 ? Content::nothing : Content::end;
}

Taken empty_pipe(int end) {
  Taken taken;
  take_pages(end, taken);
  return taken;
}

// A whole page goes only into an empty pipe of one page, so the plug is never mixed with output.
Taken plug(int end) {
  static constexpr std::array<char, page> filling{};
  const RealFd write_end = RealFd::reopen(end, O_WRONLY | O_NONBLOCK);
  const bool can_ring = fcntl(end, F_SETFL, O_NONBLOCK | O_ASYNC) == 0;
  Taken taken;
  taken.has_plugged = empty_and_shrink(end, taken, [&] {
    ++taken.own_rings;
    return can_ring && write(write_end.get(), filling.data(), filling.size()) > 0;
  });
  return taken;
}

Taken narrow(int end) {
  fcntl(end, F_SETFL, O_NONBLOCK);
  Taken taken;
  empty_and_shrink(end, taken, [] { return true; });
  return taken;
}

void unplug(int end) {
  fcntl(end, F_SETFL, O_NONBLOCK);
  std::string filling;
  read_more(end, page, filling);
}

void widen(int end, std::size_t capacity) { fcntl(end, F_SETPIPE_SZ, capacity); }

// A terminal keeps no marks between writes, and takes a part of one if it is full. Its bytes end where a
// write ended if they were too few for that, or if no write is under way and no more have come.
Taken empty_terminal(int master) {
  Taken taken{.runs = {{}}, .is_paged = false};
  std::string& bytes = taken.runs.front();
  for (int waits = 0; bytes.size() < 4 * terminal_capacity && waits < writer_patience_ms;) {
    read_more(master, 2 * terminal_capacity, bytes);
    if (bytes.size() < terminals_step) return taken;
    const bool is_busy = is_being_written(master);
    if (await_bytes(master, is_busy ? 1 : 0)) continue;
    if (!is_busy) return taken;
    ++waits;
  }
  taken.was_full = true;
  return taken;
}

void pause_terminal(int master, bool is_paused) {
  tcflow(slave_of(master).get(), is_paused ? TCOOFF : TCOON);
}

}  // namespace vproc::native::pump_end

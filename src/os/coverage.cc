#include "os/coverage.h"

#include <boost/asio/steady_timer.hpp>
#include <thread>

extern "C" void __gcov_dump();   // NOLINT: the names are gcov's.
extern "C" void __gcov_reset();  // NOLINT

namespace vproc::os {
namespace {

// With VPROC_COVERAGE, gcov counts real clusters too: one job gave 100%, 51% and 55% of the lines of three
// files, where there had been no counts (journal/bugs/checks-5.md). It is off because it needs gcov's
// runtime, and writes the counts every 0.7 s. The preset `coverage` turns it on; use that to see what the
// tests reach.
#ifdef VPROC_COVERAGE
constexpr bool is_counted = true;
#else
constexpr bool is_counted = false;
#endif
constexpr std::chrono::milliseconds period{700};

}  // namespace

void save_coverage() {
  if constexpr (is_counted) {
    __gcov_dump();  // It adds to what the files hold.
    __gcov_reset();
  }
}

void keep_saving_coverage(boost::asio::io_context& loop) {
  if (!is_counted) return;
  const auto timer = std::make_shared<boost::asio::steady_timer>(loop, period);
  timer->async_wait([&loop, timer](const boost::system::error_code&) {
    save_coverage();
    keep_saving_coverage(loop);
  });
}

void await_saving_of_coverage() {
  if (is_counted) std::this_thread::sleep_for(2 * period);
}

}  // namespace vproc::os

// Answers the reads of a program that reads a pipe in bulk, or a few bytes at a time, with no round trip. The
// daemon borrows the bytes from the pipe's home, sends them here, and gives back those that were not read.
//
// The loan ends when the reader forks or pauses, when the writers pause, and before any call that needs the
// pipe's home. There is at most one.
#pragma once

#include <deque>
#include <map>

#include "base/timers.h"
#include "native/process/proxies.h"

namespace vproc::native {

struct Services;

class Inflow {
 public:
  explicit Inflow(Services& services);

  // After each read that the pipe's home has answered. It may begin a loan.
  void note_read(const std::shared_ptr<Proxy>& proxy, bridge::Key reader, std::size_t wanted,
                 std::size_t count);
  bool serves(const Proxy& proxy, bridge::Key reader) const;
  // Empty if nothing has come yet. The reader is then woken when something has, or the loan is over.
  std::string take(std::size_t limit);
  // These end the loan, if it is that one's.
  void close(const Proxy& proxy);
  void close(bridge::Key reader);

 private:
  struct Loan {
    std::shared_ptr<Proxy> proxy;
    bridge::Key reader = 0;
    bool is_one_block = false;
    Instant ends_at;
    std::deque<std::string> blocks;
    std::size_t taken = 0;  // Of the first.
    std::uint64_t read = 0, told_read = 0;
    int reads = 0;         // That it has answered.
    bool is_last = false;  // No more is coming.
  };

  void borrow(const std::shared_ptr<Proxy>& proxy, bridge::Key reader, bool is_one_block);
  void on(const bridge::Borrowed& block);
  void close_if_due();
  void close();

  Services& services_;

  bridge::StreamKey candidate_ = 0;         // The stream that was read last,
  Instant streak_began_;                    // since when,
  std::uint64_t streak_ = 0;                // and how many bytes.
  bridge::StreamKey refused_ = 0;           // One that could not be borrowed,
  Instant refused_at_;                      // and when.
  std::map<bridge::Key, int> small_reads_;  // Each reader's, since it last forked or borrowed.

  std::optional<Loan> loan_;
  std::uint64_t last_loan_ = 0;
  Timer timer_;
};

}  // namespace vproc::native

// Sends a moving process's memory as fast as the destination asks for it. A thread does the reading.
//
// While the process runs, the sender makes round after round until little enough is left for a short freeze,
// and slows a process that writes too fast for that.
#pragma once

#include <atomic>
#include <deque>

#include "base/lifetime.h"
#include "base/timers.h"
#include "native/bridge/messages.h"
#include "native/move/pages.h"
#include "native/trace/write_tracker.h"

namespace vproc::native {

class PageReader;
class RemoteVproc;
struct Services;

// The least memory of its own for which a process is not simply frozen.
inline constexpr std::uint64_t worth_copying_ahead = 16 << 20;

class PageSender {
 public:
  // Sends those pages of a frozen process.
  PageSender(Services& services, RemoteVproc& process, pid_t pid, Mappings mappings, Window window,
             std::span<const Extent> pages);
  // Copies ahead.
  PageSender(Services& services, RemoteVproc& process, pid_t pid, WriteTracker tracker);
  ~PageSender();

  std::uint64_t transfer() const { return transfer_; }
  void on(const bridge::WantChunk& want);

  // The part of its time that the process may run.
  double share() const;
  const Mappings& locked() const { return locked_; }  // Those that were, a little while ago.
  std::uint64_t bytes_sent() const { return bytes_sent_; }
  // For Process::leave_kernel, if a round is waiting for that. The process is woken when one is.
  std::shared_ptr<void> take_token() { return std::exchange(token_, nullptr); }
  // The process is frozen.
  void finish(Mappings mappings, Window window);

 private:
  struct Chunk {
    ChunkBuffers::Buffer buffer;
    std::string head;
    std::uint64_t size = 0;
  };
  struct Work;
  struct Reading;
  PageSender(Services& services, RemoteVproc& process, std::unique_ptr<PageReader> reader, bool is_frozen);

  void proceed();
  void start(std::function<void(PageReader&)> begin_round);
  void take(Work& work);
  void await_calls();
  void judge_round(std::uint64_t left);

  Services& services_;
  RemoteVproc& process_;
  const std::uint64_t transfer_;
  std::shared_ptr<Reading> reading_;
  ChunkBuffers buffers_;
  std::deque<Chunk> outbox_;
  std::uint64_t wanted_ = 0;
  Instant last_wanted_;
  std::uint64_t bytes_sent_ = 0;
  Mappings locked_;

  std::function<void(PageReader&)> last_round_;  // Until it has been begun.
  bool is_frozen_;
  bool awaits_calls_ = false;
  std::shared_ptr<void> token_;
  bool is_working_ = false, is_round_over_, is_arranged_ = true;

  int rounds_ = 0;
  Instant round_began_, next_round_;
  std::uint64_t round_size_ = 0;
  Duration round_time_ = Duration::max();  // Of the last round.
  double bytes_per_second_ = 0;
  double share_ = 1;
  bool has_caught_up_ = false;
  Timer rest_timer_;
  Lifetime lifetime_;
};

}  // namespace vproc::native

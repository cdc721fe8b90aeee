// Sends on the output of writes that have returned already, and keeps count of how much the daemon has
// allowed. Such a write has either gone into a pump, or was trapped and answered at once since it followed
// many others closely.
//
// Invariant: whatever the agent says to the daemon comes after every write that has returned, since the pumps
// are *swept* before each message. The daemon holds that message's effect back until the bytes are safe.
#pragma once

#include <map>
#include <memory>
#include <optional>

#include "base/timers.h"
#include "native/remote/daemon.h"

namespace vproc::native {

class Process;
struct Services;

struct Flow {
  static constexpr Duration lull =
      10ms;  // After that long with no write, the next waits for the stream's home.
  static constexpr std::uint64_t least_streak = 16;

  bridge::StreamKey stream = 0;
  bool is_pipe = false, is_terminal = false;
  Instant last_write, last_wish;
  std::uint64_t streak = 0;  // Of trapped writes with no lull between them.
  std::int64_t allowed = 0;  // A sweep may overdraw it.
  std::int64_t last_allowance = 0;
  std::uint64_t sent = 0;
  std::uint64_t last_size = 0;                  // Of a trapped write.
  bool is_exact = false;                        // See streams::Credit.
  bool is_refused = false;                      // By the daemon's last word.
  std::optional<std::int64_t> sent_since_wish;  // While the answer is awaited.
  // A *check* is a wish for which the daemon asks the stream's home. These are the numbers of the last ones.
  std::uint64_t wanted_check = 0, sent_check = 0, answered_check = 0, passed_check = 0;
  Instant check_due_at;  // Until then the wanted one waits for more writers.

  bool is_busy() const;  // Its trapped writes are answered at once.
  bool suits_pump() const;
  // Until then a pump's writers get little further ahead of the reader than on Linux.
  bool is_bulk() const { return sent >= 1 << 20; }
};

class Outflow {
 public:
  explicit Outflow(Services& services);
  Outflow(const Outflow&) = delete;
  ~Outflow();

  // For each trapped write on a proxy that is beginning. If true, call `write_behind` in its place.
  bool admit(const Stream& stream, std::uint64_t size);
  void write_behind(Process& writer, const Stream& stream, std::string_view data);
  void note_end_of_write(const Stream& stream);  // Of one that waited: that time was no lull.
  // For news that may be of a pipe's last reader, after which SIGPIPE is due; or if files must be flushed
  // first.
  void forget_pipes_allowances();
  // From now on the terminal may owe a writer SIGTTOU, which only the client knows.
  void note_job_control();
  bool may_write_behind(const Description& stream) const;

  // For pumps.
  std::shared_ptr<Flow> flow_of(const Stream& stream);  // Null if too many others are busy.
  // Gives the number of one that begins no sooner than now.
  std::uint64_t check(Flow& flow, Duration within = {});
  void send(Flow& flow, const bridge::WroteBehind& output);  // It leaves with the channel's next flush.
  void check_if_due(Flow& flow);
  void wish_if_due(Flow& flow);

 private:
  void wish(Flow& flow);
  void on(const bridge::Allowance& allowance);

  Services& services_;
  agent::Channel& channel_;
  Timer flush_timer_;
  std::map<bridge::StreamKey, std::shared_ptr<Flow>> flows_;
  std::uint64_t last_check_ = 0;
  bool has_job_control_ = false;
};

}  // namespace vproc::native

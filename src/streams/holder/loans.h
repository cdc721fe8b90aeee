// Blocks of standard input that jobs' clients have lent to this node.
//
// The client keeps lent bytes until the backlog tells it that they were read, and serves nobody else
// meanwhile. So a loan is short, and nobody need call it in: it ends when it is used up, when anything waits
// for the backlog, or after 10 ms.
#pragma once

#include "streams/byte_queue.h"
#include "streams/holder/queues.h"

namespace vproc::streams {

class Loans {
 public:
  Loans(Timers& timers, Queues& queues);

  bool has_loan(JobId job) const;
  std::string take(JobId job, const Read& read);  // The caller puts the count in the backlog.
  bool is_used_up(JobId job) const;
  // How much to ask for with a read that is going to the client. Nothing, unless reads are coming quickly.
  std::uint32_t appetite(JobId job);
  void accept(JobId job, std::string_view bytes);
  void end(JobId job);

  std::size_t size() const { return readers_.size(); }

 private:
  struct Reader {
    bool has_loan = false;
    ByteQueue bytes;
    std::size_t taken = 0;  // Of the present loan, or the last.
    Instant since{};        // When the loan came, or ended, or a read last went to the client.
  };
  void expire();

  Timers& timers_;
  Queues& queues_;
  absl::btree_map<JobId, Reader> readers_;
  Timer timer_;
};

}  // namespace vproc::streams

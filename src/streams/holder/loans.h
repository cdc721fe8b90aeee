// Blocks of input that clients and other homes have lent to this node.
//
// A home keeps lent bytes until the backlog tells it that they were read, and serves no other reader
// meanwhile. So a loan is short, and nobody need call it in: it ends when it is used up, or after 10 ms. A
// client's also ends when anything waits for the backlog, and another home's when a reader of it leaves.
#pragma once

#include "streams/byte_queue.h"
#include "streams/holder/queues.h"

namespace vproc::streams {

class Loans {
 public:
  using Source = Queues::Target;  // Null for the job's standard input.
  Loans(Timers& timers, Queues& queues);

  bool has_loan(JobId job, const Source& source) const { return find(job, source) != nullptr; }
  // Whether each read is counted in the backlog, since another node may read on if this one dies.
  bool is_shared(JobId job, const Source& source) const { return !find(job, source)->is_exclusive; }
  // A read must not come out short for the loan's sake.
  bool can_serve(JobId job, const Source& source, const Read& read) const;
  struct Taken {
    std::string data;
    Debt debt = 0;
  };
  Taken take(JobId job, const Source& source, Pid reader, const Read& read);
  // How much to ask for with a read that is going to the home. Nothing, unless reads are coming quickly.
  std::uint32_t appetite(JobId job, const Source& source);
  void accept(JobId job, const Source& source, std::string_view bytes, bool is_exclusive);

  // For an end that is being put in a process's image. This node will not be its only holder, though its home
  // may not hear so for a while. So what has been read is told now, and every later read is counted.
  void share(const Source& source);

  // Each gives the debt that a process has until the home knows, or 0 if there was no such loan.
  Debt end(JobId job, const Source& source) { return end(key_of(job, source)); }
  Debt end_all_read_by(JobId job, Pid reader);
  void end_all_of_files(JobId job);

  std::size_t size() const { return readers_.size(); }

 private:
  using Key = std::pair<JobId, StreamId>;
  struct Reader {
    bool has_loan = false;
    Source source;  // While it has.
    bool is_exclusive = false;
    ByteQueue bytes;
    absl::btree_set<Pid> takers;
    std::size_t taken = 0;      // Of the present loan, or the last.
    std::uint32_t fasting = 0;  // Reads to be made with no loan, since the last was of no use.
    Instant since{};            // When the loan came, or ended, or a read last went to the home.
  };
  static Key key_of(JobId job, const Source& source);
  const Reader* find(JobId job, const Source& source) const;
  Debt end(const Key& key);
  Debt end_all(JobId job, const std::function<bool(const Reader&)>& is_due);
  void expire();

  Timers& timers_;
  Queues& queues_;
  absl::btree_map<Key, Reader> readers_;
  Timer timer_;
};

}  // namespace vproc::streams

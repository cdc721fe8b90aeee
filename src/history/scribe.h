// The scribe's part, which is to write the book and say what is in it, and any node's way to ask the scribe:
// protocol.h.
#pragma once

#include <map>

#include "history/dossiers.h"

namespace vproc::history {

class Scribe {
 public:
  Scribe(Roster& roster, Timers& timers, Post& post, Dossiers& dossiers);

  // Without a book, attempts are dropped as they end. They wait while its folder is not `at_hand`.
  void write_in(Book& book, std::function<bool()> is_at_hand = {});
  // Whatever the answer lacks was in the book before it was given. `unavailable` if no scribe answers.
  void inquire(const Inquiry& inquiry, std::function<void(Result<Unwritten>)> done);

 private:
  struct Ask;
  struct Reply;
  struct AskToReport;
  struct HasReported;
  struct Inquirer {
    Inquiry inquiry;
    std::function<void(Result<Unwritten>)> done;
    std::optional<Timer> patience;
  };

  void on_view_change();
  void follow_seat();
  void answer_if_informed();
  std::optional<Page> next_page(const Dossier& dossier) const;
  void write_from(JobId first);
  void on_written(JobId job, const Items& items, const Book::Outcome& outcome);
  Written answer(const AskWritten& question) const;
  Unwritten answer(const Inquiry& inquiry) const;
  void send(std::uint64_t token, const Inquiry& inquiry);
  void finish(std::uint64_t token, Result<Unwritten> result);

  Roster& roster_;
  Timers& timers_;
  Post& post_;
  Dossiers& dossiers_;
  Book* book_ = nullptr;
  std::function<bool()> is_at_hand_;
  ViewNumber term_ = 0;  // The view since which this node has been the scribe. 0 if it is not.
  bool is_writing_ = false, has_seat_ = false;
  // Invariant: no inquiry is answered until each node that was up when this one got its seat has told it what
  // runs there, or has died. Otherwise a healthy node's frames would be missing from the answer.
  std::set<Incarnation> unheard_;
  std::map<std::pair<Incarnation, std::uint64_t>, Inquiry> deferred_;  // By the asker and its token.
  std::map<JobId, std::string> troubles_;  // Of the jobs whose last writes failed.
  std::map<std::uint64_t, Inquirer> inquirers_;
  std::uint64_t last_token_ = 0;
  Timer round_timer_;
};

}  // namespace vproc::history

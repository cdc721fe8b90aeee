// What each job's client last said of its terminal, from which the next client starts. The client's node has
// the note, and the coordinators have copies, since a client that is stopped cannot repeat it to another
// node.
#pragma once

#include <map>
#include <set>

#include "jobs/ledger.h"
#include "streams/terminal.h"

namespace vproc {

class TerminalNotes {
 public:
  TerminalNotes(Roster& roster, Timers& timers, Post& post, Ledger& ledger);
  ~TerminalNotes();

  void note(const JobRecord& job,
            const TerminalUse& use);  // From the client that `job` names, which is ours.
  // Gives the last note of the client that `job` names, or an empty one. It may answer at once.
  void recall(const JobRecord& job, std::function<void(const TerminalUse&)> done);

 private:
  struct Note {
    static constexpr std::string_view name = "TerminalNote";
    JobId job;
    ClientAttachment client;
    std::uint64_t serial = 0;  // Of its client's node.
    TerminalUse use;

    bool is_later_than(const Note& other) const;
  };
  struct Kept {
    Note note;
    Ledger::Token end;
  };
  struct Ask;
  struct Tell;
  struct Recall;

  void keep(const Note& note);
  void share();
  void hear(Incarnation from, const Tell& answer);
  void finish(std::uint64_t recall);

  Roster& roster_;
  Timers& timers_;
  Post& post_;
  Ledger& ledger_;
  std::map<JobId, Kept> notes_;  // Until their jobs end.
  std::set<JobId> unshared_;
  Timer share_timer_;
  std::map<std::uint64_t, std::unique_ptr<Recall>> recalls_;
  std::uint64_t last_serial_ = 0;
};

}  // namespace vproc

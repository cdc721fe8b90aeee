// Tells whether this machine gives a command the same footing as its job's *model* does. That is the machine
// where the job was submitted. If that takes no work or does not answer, it is the machine of the process's
// nearest ancestor on another node, and for want of one it is this machine.
#pragma once

#include "base/errnos.h"
#include "base/lifetime.h"
#include "likeness/footing.h"
#include "vproc/kernel.h"

namespace vproc::likeness {

struct Verdict {
  enum class Kind : std::uint8_t { alike, differs, unknown } kind = Kind::alike;
  std::string why;         // Unless it is alike: a sentence that names this machine.
  int error = 0;           // If it is unknown: how the job's agent here has failed.
  NodeId model = no_node;  // If it differs: a node of that machine.
};

class Comparer {
 public:
  // Has the job's agent on this node find the footing.
  using Look = std::function<void(const Job&, const Question&, std::function<void(OrErrno<Footing>)>)>;
  using Done = std::function<void(const Verdict&)>;

  Comparer(const Roster& roster, Timers& timers, Post& post, Kernel& kernel, Look look);

  bool is_model_for(const Job& job) const { return job.home.empty() || job.home == roster_.machine(); }
  // `done` may be called at once. A verdict is reused for a few seconds.
  void compare(const Vproc& process, const Question& question, Done done);
  // The same for a process that asks again when it is woken.
  std::optional<Verdict> poll(Vproc& process, const Question& question);

 private:
  struct Ask;
  struct Told;
  using Key = std::pair<JobId, std::string>;  // With the encoded question.
  struct Inquiry {
    Job job;
    Question question;
    std::vector<Incarnation> models;  // The last is being asked, once `here` is known.
    std::optional<Footing> here;
    Instant asked_at;
    std::vector<Done> callbacks;
    std::set<Pid> pollers;
  };
  struct Finding {
    Verdict verdict;
    Instant until;
  };

  std::vector<Incarnation> models_for(const Vproc& process) const;
  Inquiry* inquire(const Key& key, const Vproc& process, const Question& question);
  void on_looked(const Key& key, OrErrno<Footing> here);
  void ask_model(const Key& key);
  void on(NodeId from, const Told& told);
  void conclude(const Key& key, const Verdict& verdict);
  void review();

  const Roster& roster_;
  Timers& timers_;
  Post& post_;
  Kernel& kernel_;
  Look look_;
  std::map<Key, Inquiry> inquiries_;
  std::map<Key, Finding> findings_;
  Timer review_timer_{timers_, [this] { review(); }};
  Lifetime lifetime_;
};

}  // namespace vproc::likeness

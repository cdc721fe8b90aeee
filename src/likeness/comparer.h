// Tells whether this machine gives a command the same footing as its job's *model* does. That is the machine
// where the job was submitted, and it is waited for until its verdict. Once it is dead or takes no work, the
// node of the process's nearest distant ancestor stands in, or else this one, with what it knew of the model.
//
// Where the model cannot speak for the farm, a second machine is asked: for a mount that this one lacks too,
// one that has it, and for whatever else the model lacks under a need that it could not meet, the first that
// could.
#pragma once

#include "base/errnos.h"
#include "base/lifetime.h"
#include "likeness/farms_mounts.h"
#include "likeness/known_programs.h"
#include "vproc/kernel.h"

namespace vproc::likeness {

struct Verdict {
  enum class Kind : std::uint8_t { alike, differs, unknown } kind = Kind::alike;
  std::string why;                  // Unless it is alike: a sentence that names this machine.
  int error = 0;                    // If it is unknown: how the job's agent here has failed.
  NodeId model = no_node;           // If it differs: a node of that machine, unless none is left.
  bool is_in_wrong_folder = false;  // See has_taken_other_link.
  bool is_model_no_better = false;  // It lacks the same mount.
  bool is_program_extra = false;    // The model lacks it, or its interpreter.
};

class Comparer {
 public:
  // Has the job's agent on this node find the footing.
  using Look = std::function<void(const Job&, const Question&, std::function<void(OrErrno<Footing>)>)>;
  using Done = std::function<void(const Verdict&)>;
  using TagsOf = std::function<Tags(const Vproc&)>;  // Those that its needs have asked for.

  Comparer(const Roster& roster, Timers& timers, Post& post, Kernel& kernel, const FarmsMounts& mounts,
           ties::Places places, Look look, TagsOf tags_of);

  // Whether nothing on this machine need be compared.
  bool is_beyond_doubt(const Job& job) const { return is_model_for(job) && mounts_.lacked().empty(); }
  // Processes of a job get the same verdicts if this is the same: see Question::tags.
  Tags tags_that_count(const Vproc& process) const;
  // For a node that was set up as a cluster's only machine. Its /tmp then differs from every other machine's.
  void keep_own_tmp() { keeps_own_tmp_ = true; }
  // `done` may be called at once. A verdict is reused for a few seconds.
  void compare(const Vproc& process, const Question& question, Done done);
  // The same for a process that asks again when it is woken.
  std::optional<Verdict> poll(Vproc& process, const Question& question);

  // For a command that is run here with no comparison. On the job's model, it goes on the job's record.
  void keep_for_later_attempts(const Job& job, const Question& question);

  // The folder on a file server that holds the path, if nothing in it need be compared. Otherwise empty.
  std::string served_folder_of(JobId job, std::string_view path) const;

  // For the MarkExchange.
  NodeId node_of_ancestors(const Vproc& process) const;
  NodeId source_of_marks(const Vproc& process, bool is_for_tags) const;  // It may be this one.
  void remember(JobId job, const Marks& marks, NodeId ancestors);        // They are the model's.
  const KnownPrograms& known() const { return known_; }
  const KnownPrograms& known_of(const Job& job);  // With its earlier attempts' programs.

 private:
  struct Ask;
  struct Told;
  struct Remember;
  struct RememberMarks;
  using Key = std::pair<JobId, std::string>;                                     // With the encoded question.
  enum class Source : std::uint8_t { model, first_with_tags, holder_of_mount };  // In the order of asking.
  struct Inquiry {
    Job job;
    Question question;
    NodeId ancestors = no_node;
    std::optional<Footing> here;
    Source source = Source::model;
    std::optional<std::pair<NodeId, Footing>> models_answer;  // Once another source is asked.
    bool is_folder_sure = false;
    bool reads_large_files = false;
    bool has_rival = false;      // See has_own_copy.
    bool enters_server = false;  // As in a Question.
    std::optional<Incarnation> asked;
    std::function<void()> take_early_answer;  // It has come before `here`.
    std::vector<Done> callbacks;
    std::set<Pid> pollers;
  };
  struct Finding {
    Verdict verdict;
    Instant until;
  };

  // What this node tells others of a file. A shot's machines all ask the same at its start.
  struct Answer {
    std::optional<Footing> footing;
    Instant until = Instant::max();
    std::vector<Incarnation> askers;  // Until it has been found.
    bool is_ours_too = true;          // As in Told.
  };

  void on(Incarnation from, const Ask& ask);
  bool is_model_for(const Job& job) const { return job.home.empty() || job.home == roster_.machine(); }
  bool is_in_own_tmp(const Question& question) const;
  bool is_needless(const Job& job, const Question& question) const;
  void find(const Job& job, Question question, std::function<void(OrErrno<Footing>)> done);
  const Member* choose_model(const Job& job, NodeId ancestors) const;
  const Member* first_with(const Tags& tags) const;
  NodeId holder_of_lacked_mount(const Inquiry& inquiry) const;
  Key inquire(const Vproc& process, Question question);
  void on_looked(const Key& key, OrErrno<Footing> here);
  void look_again(const Key& key);
  void ask(const Key& key);
  void ask_model(const Key& key);
  void ask_first_with_tags(const Key& key);
  void ask_holder_of_mount(const Key& key);
  void send_question(Inquiry& inquiry, NodeId to);
  void turn_to(const Key& key, Source source);
  void on(NodeId from, const Told& told);
  void judge(const Key& key, const Footing& model, NodeId its_node);
  void conclude(const Key& key, const Verdict& verdict);
  void review();

  const Roster& roster_;
  Timers& timers_;
  Post& post_;
  Kernel& kernel_;
  const FarmsMounts& mounts_;
  const ties::Places places_;
  Look look_;
  TagsOf tags_of_;
  bool keeps_own_tmp_ = false;
  std::map<Key, Inquiry> inquiries_;
  std::map<Key, Finding> findings_;
  // Folders on file servers, each with the time until which nothing below it need be compared.
  std::map<std::pair<JobId, std::string>, Instant> served_;
  // Folders of which this machine and the model have had one and the same copy, as containers on a host may.
  std::set<std::pair<JobId, std::string>> common_folders_;
  std::map<Key, Answer> answers_;
  KnownPrograms known_;
  std::map<Key, Instant>
      kept_;  // Commands that have been kept for later attempts, until they are looked at anew.
  Timer review_timer_{timers_, [this] { review(); }};
  Lifetime lifetime_;
};

}  // namespace vproc::likeness

// Tells whether this machine gives a command the same footing as its job's *model* does. That is the machine
// where the job was submitted, and it is waited for until its verdict. Once it is dead or takes no work, the
// node of the process's nearest distant ancestor stands in, or else this one, with what it knew of the model.
//
// A job from a workstation has a Jury in place of a model.
//
// For a job that has attempts, whoever answers as the model keeps a ModelLog, even when it answers itself.
//
// For whatever the model lacks under a need that it could not meet, the first machine that could is asked.
#pragma once

#include "base/errnos.h"
#include "base/lifetime.h"
#include "likeness/changes.h"
#include "likeness/jury.h"
#include "likeness/model_log.h"
#include "ties/places.h"
#include "vproc/kernel.h"

namespace vproc::likeness {

struct Verdict {
  enum class Kind : std::uint8_t { alike, differs, unknown } kind = Kind::alike;
  std::string why;                  // Unless it is alike: a sentence that names this machine.
  int error = 0;                    // If it is unknown: how the job's agent here has failed.
  NodeId model = no_node;           // If it differs: a node of that machine, unless none is left.
  bool is_in_wrong_folder = false;  // See has_taken_other_link.
  bool is_everywhere = false;       // No machine would do.
  bool is_program_extra = false;    // The model lacks it, or its interpreter.
};

class Comparer {
 public:
  using Done = std::function<void(const Verdict&)>;
  using TagsOf = std::function<Tags(const Vproc&)>;  // Those that its needs have asked for.

  Comparer(const Roster& roster, Timers& timers, Post& post, Kernel& kernel, FileSystem& files,
           ties::Places places, Look look, TakeStock take_stock, TagsOf tags_of);

  // Whether nothing on this machine need be compared.
  bool is_beyond_doubt(const Job& job) const { return is_model_for(job) && !ModelLog::is_kept_for(job); }
  // Processes of a job get the same verdicts if this is the same: see Question::tags.
  Tags tags_that_count(const Vproc& process) const;
  // `done` may be called at once. A verdict is reused for a few seconds.
  void compare(const Vproc& process, const Question& question, Done done);
  // The same for a process that asks again when it is woken.
  std::optional<Verdict> poll(Vproc& process, const Question& question);

  void note_change(JobId job, std::string path);  // On this machine's own disk.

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
  ModelLog& log() { return log_; }
  void load_log(const Job& job, ModelLog::Loaded done);

 private:
  struct Ask;
  struct Told;
  struct Remember;
  struct RememberMarks;
  using Key = std::pair<JobId, std::string>;                            // With the encoded question.
  enum class Source : std::uint8_t { model, first_with_tags, refuge };  // In the order of asking.
  struct Inquiry {
    Job job;
    Question question;
    NodeId ancestors = no_node;
    std::optional<Footing> here;
    Source source = Source::model;
    bool is_folder_sure = false;
    bool reads_large_files = false;
    bool has_rival = false;      // See has_own_copy.
    bool enters_server = false;  // As in a Question.
    std::optional<Incarnation> asked;
    Instant asked_at{};
    Jury jury;
    // Once it differs from a model that has gone: the verdict, and who may be like that model.
    Verdict verdict;
    std::vector<NodeId> refuges;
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
  void answer(const Key& key, const Ask& ask, const Question& question, const Footing& found);
  void tell(const Key& key, const Told& told);
  void take_refusal(const Key& key, NodeId from, const std::string& why);
  bool is_model_for(const Job& job) const {
    return !job.has_jury && (job.home.empty() || job.home == roster_.machine());
  }
  bool has_outlived_model(const Job& job) const;
  bool is_needless(const Job& job, const Question& question) const;
  void find(const Job& job, Question question, std::function<void(OrErrno<Footing>)> done);
  const Member* choose_model(const Job& job, NodeId ancestors) const;
  const Member* first_with(const Tags& tags) const;
  Key inquire(const Vproc& process, Question question);
  void on_looked(const Key& key, OrErrno<Footing> here);
  void look_again(const Key& key);
  void ask(const Key& key);
  void ask_model(const Key& key);
  void ask_jury(const Key& key);
  void ask_first_with_tags(const Key& key);
  void ask_refuge(const Key& key);
  void send_question(Inquiry& inquiry, NodeId to);
  static Ask ask_for(const Inquiry& inquiry);
  void turn_to(const Key& key, Source source);
  void on(NodeId from, const Told& told);
  void judge(const Key& key, const Footing& model, NodeId its_node);
  void conclude(const Key& key, const Verdict& verdict);
  void review();

  const Roster& roster_;
  Timers& timers_;
  Post& post_;
  Kernel& kernel_;
  const ties::Places places_;
  Look look_;
  TagsOf tags_of_;
  std::map<Key, Inquiry> inquiries_;
  std::map<Key, Finding> findings_;
  // Folders on file servers, each with the time until which nothing below it need be compared.
  std::map<std::pair<JobId, std::string>, Instant> served_;
  // Folders of which this machine and the model have had one and the same copy, as containers on a host may.
  std::set<std::pair<JobId, std::string>> common_folders_;
  std::map<Key, Answer> answers_;
  KnownPrograms known_;
  ModelLog log_;
  struct JobsChanges {
    Changes paths;
    Instant kept_until;  // And then for as long as the job is here. A finding that is reused notes nothing.
  };
  std::map<JobId, JobsChanges> changes_;
  std::map<Key, Instant>
      kept_;  // Commands that have been kept for later attempts, until they are looked at anew.
  Timer review_timer_{timers_, [this] { review(); }};
  Lifetime lifetime_;
};

}  // namespace vproc::likeness

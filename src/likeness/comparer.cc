#include "likeness/comparer.h"

#include <fmt/core.h>
#include <sys/stat.h>

#include "likeness/shared_folders.h"

namespace vproc::likeness {
namespace {

constexpr Duration verdicts_life = 5s, answers_life = 1s, review_period = 100ms, idle_review_period = 5s;
constexpr Duration kept_commands_life = 30s;
constexpr std::size_t most_kept_commands = 4096;  // Any more are kept when they are next run.

// Empty unless the path leads straight to a plain file, or to a missing name, on the machine's own disk.
std::string folder_holding(const FileUse& use, const Sighting& seen) {
  const std::string path = ties::normal_path(use.path);
  const std::string folder(ties::folder_of(path));
  const bool is_plain =
      seen.names_left == 1 ? seen.last.path == folder : seen.last.path == path && S_ISREG(seen.type);
  return is_plain && seen.place != 0 ? folder : "";
}

// A node of each of a few other machines. They follow this one, so that not all its like go to one.
std::vector<NodeId> possible_refuges(const Roster& roster, const Tags& tags) {
  constexpr std::size_t most = 16;
  const std::vector<Member>& members = roster.view().members;
  std::set<std::string_view> machines{roster.machine()};
  std::vector<NodeId> nodes;
  for (std::size_t i = 0; i < members.size() && nodes.size() < most; ++i) {
    const Member& member = members[(number_of(roster.here()) + i) % members.size()];
    if (member.takes_needs() && std::ranges::includes(member.capacity.tags, tags) &&
        machines.insert(member.machine).second)
      nodes.push_back(member.node);
  }
  return nodes;
}

}  // namespace

struct Comparer::Ask {
  static constexpr std::string_view name = "AskFooting";
  Job job;
  Question question;
  // In place of the question's own, which is the asker's key.
  std::uint32_t bare_folder = 0;
  bool reads_large_files = false;
  bool is_for_model = true;  // So a stand-in gives what it knows of that.
};

struct Comparer::Told {
  static constexpr std::string_view name = "Footing";
  JobId job;
  Question question;
  std::optional<Footing> footing;  // Empty if the sender's agent has failed.
  bool is_senders_too = true;  // False from a stand-in that itself differs from what it knows of the model.
  std::string refusal;         // In place of a footing: why the sender cannot stand in.
};

// To the node of the sender's ancestor, which outlasts the job's frames.
struct Comparer::Remember {
  static constexpr std::string_view name = "ModelsPrograms";
  JobId job;
  FileUse file;
  Footing footing;
};

struct Comparer::RememberMarks {
  static constexpr std::string_view name = "ModelsMarks";
  JobId job;
  Marks marks;
};

Comparer::Comparer(const Roster& roster, Timers& timers, Post& post, Kernel& kernel, FileSystem& files,
                   ties::Places places, Look look, TakeStock take_stock, TagsOf tags_of)
    : roster_(roster),
      timers_(timers),
      post_(post),
      kernel_(kernel),
      places_(std::move(places)),
      look_(std::move(look)),
      tags_of_(std::move(tags_of)),
      log_(roster, timers, files, known_, std::bind_front(&Comparer::find, this), std::move(take_stock)) {
  post.on<Ask>([this](Incarnation from, const Ask& ask) { on(from, ask); });
  post.on<Told>([this](Incarnation from, const Told& told) { on(from.node, told); });
  post.on<RememberMarks>(
      [this](Incarnation, const RememberMarks& news) { remember(news.job, news.marks, no_node); });
  post.on<Remember>([this](Incarnation, const Remember& news) {
    known_.note(news.job, news.file, news.footing);
    review_timer_.set_within(idle_review_period);
  });
}

void Comparer::on(Incarnation from, const Ask& ask) {
  keep_for_later_attempts(ask.job, ask.question);
  Question question = ask.question;
  question.bare_folder = ask.bare_folder;
  question.reads_large_files = ask.reads_large_files;
  question.wants_links = ModelLog::is_kept_for(ask.job) && ask.is_for_model && !is_model_for(ask.job);
  const Key key{ask.job.id, encode(question)};
  const auto [earlier, is_new] = answers_.try_emplace(key);
  if (earlier->second.footing)
    return post_.send(from,
                      Told{ask.job.id, ask.question, earlier->second.footing, earlier->second.is_ours_too});
  earlier->second.askers.push_back(from);
  if (!is_new) return;
  const auto look = [=, this] {
    find(ask.job, question, [=, this](const OrErrno<Footing>& found) {
      if (found) return answer(key, ask, question, *found);
      tell(key, {ask.job.id, ask.question});
    });
  };
  if (is_model_for(ask.job) || !ask.is_for_model) return look();
  load_log(ask.job, [=, this](const std::optional<ModelLog::Trouble>& trouble) {
    if (!trouble) return look();
    tell(key, {.job = ask.job.id, .question = ask.question, .refusal = trouble->why});
  });
}

void Comparer::answer(const Key& key, const Ask& ask, const Question& question, const Footing& found) {
  Told told{ask.job.id, ask.question, found};
  if (!ask.is_for_model) return tell(key, told);
  if (!is_model_for(ask.job)) {
    told.footing = known_of(ask.job).as_on_model(ask.job.id, question, found);
    Footing own = found;
    own.file.links.clear();
    if (encode(own) != encode(*told.footing))
      told.is_senders_too = !difference(question, found, *told.footing);
  }
  if (!told.is_senders_too) return tell(key, told);
  log_.add(ask.job, question, found, [=, this](bool may_tell) {
    tell(key, may_tell ? told : Told{told.job, told.question});
  });
}

void Comparer::tell(const Key& key, const Told& told) {
  const auto awaited = answers_.extract(key);
  for (const Incarnation asker : awaited.mapped().askers) post_.send(asker, told);
  if (!told.footing || !told.question.is_about_file()) return;
  answers_[key] = {told.footing, timers_.now() + answers_life, {}, told.is_senders_too};
  review_timer_.set_within(review_period);
}

void Comparer::load_log(const Job& job, ModelLog::Loaded done) {
  log_.load(job, [this, done = std::move(done)](const std::optional<ModelLog::Trouble>& trouble) {
    if (!known_.empty()) review_timer_.set_within(idle_review_period);
    done(trouble);
  });
}

bool Comparer::is_needless(const Job& job, const Question& question) const {
  if (is_beyond_doubt(job)) return true;
  if (!question.is_about_file()) return false;
  const std::string path = ties::normal_path(question.file.path);
  return !is_compared(path, places_) || !served_folder_of(job.id, path).empty();
}

std::string Comparer::served_folder_of(JobId job, std::string_view path) const {
  for (std::string_view folder = path; folder.starts_with('/'); folder = ties::folder_of(folder)) {
    if (served_.contains({job, std::string(folder)})) return std::string(folder);
  }
  return {};
}

void Comparer::find(const Job& job, Question question, std::function<void(OrErrno<Footing>)> done) {
  // The log leaves out what any of its attempts has changed.
  if (question.job_began_ns == 0)
    question.job_began_ns = has_outlived_model(job) ? job.model_log_since_ns : job.began_ns;
  look_(job, question, lifetime_.guard([this, id = job.id, done = std::move(done)](OrErrno<Footing> found) {
    if (!found) return done(found);
    if (found->folder) found->folder->is_own = places_.is_local(found->folder->path);
    for (Stamp& program : found->programs) program.is_own = !is_compared(program.path, places_);
    Stamp& last = found->file.last;
    last.is_own |= !is_compared(last.path, places_);
    const auto changes = changes_.find(id);
    found->file.is_changed_by_other =
        last.is_recent && (changes == changes_.end() || !changes->second.paths.may_include(last.path));
    done(std::move(found));
  }));
}

void Comparer::note_change(JobId job, std::string path) {
  JobsChanges& changes = changes_[job];
  changes.paths.add(std::move(path));
  changes.kept_until = timers_.now() + kept_commands_life;
  review_timer_.set_within(idle_review_period);
}

const KnownPrograms& Comparer::known_of(const Job& job) {
  known_.note_earlier_programs(job);
  if (!known_.empty()) review_timer_.set_within(idle_review_period);
  return known_;
}

// All else that is known of a model is lost with the attempt.
void Comparer::keep_for_later_attempts(const Job& job, const Question& question) {
  if (job.attempt == 0 || job.has_jury || question.command.empty() || job.home != roster_.machine() ||
      roster_.machines().count() == 1 || !kernel_.hooks().models_programs_seen ||
      kept_.size() >= most_kept_commands)
    return;
  if (!kept_
           .try_emplace({job.id, question.command + '\0' + question.search_path},
                        timers_.now() + kept_commands_life)
           .second)
    return;
  review_timer_.set_within(idle_review_period);
  Question whole = question;
  whole.reads_large_files = true;
  find(job, std::move(whole), [this, id = job.id, began = job.began_ns](const OrErrno<Footing>& found) {
    if (!found) return;
    ModelsPrograms programs;
    for (const Stamp& program : found->programs) {
      if (!program.is_served && !program.is_own && !program.is_recent)
        programs[program.path] = {began, program.size, program.modified_ns, program.digest, program.end};
    }
    if (!programs.empty()) kernel_.hooks().models_programs_seen(id, programs);
  });
}

bool Comparer::has_outlived_model(const Job& job) const {
  return job.attempt > 1 && ModelLog::is_kept_for(job) && !is_model_for(job) &&
         choose_model(job, roster_.here()) == nullptr;
}

Tags Comparer::tags_that_count(const Vproc& process) const {
  Tags tags = tags_of_(process);
  const auto is_model_with_them = [&](const Member& member) {
    return member.machine == process.job().home && member.is_open() &&
           std::ranges::includes(member.capacity.tags, tags);
  };
  if (!tags.empty() && std::ranges::any_of(roster_.view().members, is_model_with_them)) tags.clear();
  return tags;
}

void Comparer::compare(const Vproc& process, const Question& question, Done done) {
  keep_for_later_attempts(process.job(), question);
  if (is_needless(process.job(), question)) return done({});
  const Key key = inquire(process, question);
  if (const auto inquiry = inquiries_.find(key); inquiry != inquiries_.end())
    return inquiry->second.callbacks.push_back(std::move(done));
  done(findings_.at(key).verdict);
}

std::optional<Verdict> Comparer::poll(Vproc& process, const Question& question) {
  keep_for_later_attempts(process.job(), question);
  if (is_needless(process.job(), question)) return Verdict{};
  const Key key = inquire(process, question);
  const auto inquiry = inquiries_.find(key);
  if (inquiry == inquiries_.end()) return findings_.at(key).verdict;
  inquiry->second.pollers.insert(process.pid());
  return std::nullopt;
}

NodeId Comparer::node_of_ancestors(const Vproc& process) const {
  return kernel_.node_of_parent(kernel_.eldest_ancestor_here(process));
}

NodeId Comparer::source_of_marks(const Vproc& process, bool is_for_tags) const {
  if (!is_for_tags && is_model_for(process.job())) return roster_.here();
  const Member* source = is_for_tags ? first_with(tags_that_count(process))
                                     : choose_model(process.job(), node_of_ancestors(process));
  return source != nullptr && roster_.is_up(source->node) ? source->node : roster_.here();
}

void Comparer::remember(JobId job, const Marks& marks, NodeId ancestors) {
  known_.note(job, marks);
  review_timer_.set_within(idle_review_period);
  if (roster_.is_up(ancestors)) post_.send(ancestors, RememberMarks{job, marks});
}

// Null if this node must stand in.
const Member* Comparer::choose_model(const Job& job, NodeId ancestors) const {
  if (const NodeId heard = roster_.peer_on(job.home, job.id.number); heard != no_node)
    return roster_.find(heard);
  for (const Member& member : roster_.view().members) {
    if (member.is_open() && member.machine == job.home) return &member;
  }
  return roster_.is_on_this_machine(ancestors) ? nullptr : roster_.find(ancestors);
}

const Member* Comparer::first_with(const Tags& tags) const {
  const std::vector<Member>& members = roster_.view().members;
  const auto first = std::ranges::find_if(members, [&](const Member& member) {
    return member.takes_needs() && std::ranges::includes(member.capacity.tags, tags);
  });
  return first != members.end() ? &*first : nullptr;
}

// The key is then that of a finding or of an inquiry.
Comparer::Key Comparer::inquire(const Vproc& process, Question question) {
  question.tags = tags_that_count(process);
  Key key{process.job().id, encode(question)};
  if (!findings_.contains(key) && !inquiries_.contains(key)) {
    inquiries_[key] = {process.job(), question, node_of_ancestors(process)};
    review_timer_.set_within(review_period);
    // The model must be asked about any command, and may have an agent to start, as this node may.
    const Member* model = question.command.empty() || process.job().has_jury || is_model_for(process.job())
                              ? nullptr
                              : choose_model(process.job(), inquiries_[key].ancestors);
    if (model != nullptr) send_question(inquiries_[key], model->node);
    find(process.job(), question, std::bind_front(&Comparer::on_looked, this, key));
  }
  return key;
}

void Comparer::on_looked(const Key& key, OrErrno<Footing> here) {
  Inquiry& inquiry = inquiries_.at(key);
  if (!here) {
    return conclude(
        key, {Verdict::Kind::unknown,
              fmt::format("machine {} cannot use files: {}", roster_.machine(), describe_errno(here.error())),
              here.error()});
  }
  const WorkingFolder& folder = inquiry.question.folder;
  const Question& question = inquiry.question;
  inquiry.is_folder_sure = question.is_about_file() || has_sure_folder(*here) ||
                           (here->is_very_folder && folder.path == folder.logical_path);
  const bool is_served_to_all =
      is_plainly_served(question.file, here->file) && is_on_every_worker(here->file.last.path, roster_);
  const bool is_sure = question.is_about_file() ? here->file.last.is_own || is_served_to_all
                                                : inquiry.is_folder_sure && question.command.empty();
  if (const Sighting& seen = here->file;
      question.file.kind == FileUse::Kind::change && !seen.last.is_served && !seen.last.is_own)
    note_change(key.first, path_without_links(question.file, seen));
  inquiry.here = std::move(*here);
  if (is_sure || (is_model_for(inquiry.job) && !ModelLog::would_hold(question, *inquiry.here)))
    return conclude(key, {});
  if (const auto take = std::exchange(inquiry.take_early_answer, nullptr);
      take && roster_.is_alive(*inquiry.asked))
    return take();
  ask(key);
}

void Comparer::look_again(const Key& key) {
  Inquiry& inquiry = inquiries_.at(key);
  Question question = inquiry.question;
  question.reads_large_files = inquiry.reads_large_files;
  question.enters_server = inquiry.enters_server;
  inquiry.here.reset();
  inquiry.jury = {};
  inquiry.asked.reset();
  find(inquiry.job, std::move(question), std::bind_front(&Comparer::on_looked, this, key));
}

void Comparer::turn_to(const Key& key, Source source) {
  Inquiry& inquiry = inquiries_.at(key);
  inquiry.source = source;
  inquiry.asked.reset();
  ask(key);
}

void Comparer::ask(const Key& key) {
  switch (inquiries_.at(key).source) {
    case Source::model: return inquiries_.at(key).job.has_jury ? ask_jury(key) : ask_model(key);
    case Source::first_with_tags: return ask_first_with_tags(key);
    case Source::refuge: return ask_refuge(key);
  }
}

void Comparer::ask_model(const Key& key) {
  Inquiry& inquiry = inquiries_.at(key);
  const Member* model = is_model_for(inquiry.job) ? nullptr : choose_model(inquiry.job, inquiry.ancestors);
  if (model == nullptr && ModelLog::is_kept_for(inquiry.job)) return send_question(inquiry, roster_.here());
  const FileUse& file = inquiry.question.file;
  const Footing as_known = known_of(inquiry.job).as_on_model(key.first, inquiry.question, *inquiry.here);
  if (model == nullptr) return judge(key, as_known, no_node);
  const bool was_alike = inquiry.is_folder_sure && known_.has_all_of(key.first, file, *inquiry.here) &&
                         !difference(inquiry.question, *inquiry.here, as_known);
  const bool is_common = common_folders_.contains({key.first, folder_holding(file, inquiry.here->file)});
  if ((was_alike || is_common) && roster_.is_suspect(model->node)) return conclude(key, {});
  send_question(inquiry, model->node);
}

// A juror whose mount has stalled is passed over, but somebody must answer.
void Comparer::ask_jury(const Key& key) {
  Inquiry& inquiry = inquiries_.at(key);
  const std::vector<const Member*> jurors = jurors_of(inquiry.job, roster_);
  for (const NodeId juror :
       inquiry.jury.call(inquiry.question, *inquiry.here, jurors, roster_, timers_.now()))
    post_.send(juror, ask_for(inquiry));
  if (inquiry.jury.is_out()) return;
  if (inquiry.jury.needs_digests(*inquiry.here) && !std::exchange(inquiry.reads_large_files, true))
    return look_again(key);
  const auto [node, footing] = inquiry.jury.find(inquiry.question, *inquiry.here, jurors, roster_);
  judge(key, footing, node);
}

void Comparer::ask_first_with_tags(const Key& key) {
  Inquiry& inquiry = inquiries_.at(key);
  const Member* first = first_with(inquiry.question.tags);
  if (first == nullptr || first->machine == roster_.machine()) return conclude(key, {});
  send_question(inquiry, first->node);
}

// A need that has begun holds its room while it waits for more. If such needs went to try machines, they
// could fill the farm and wait for each other.
void Comparer::ask_refuge(const Key& key) {
  Inquiry& inquiry = inquiries_.at(key);
  if (inquiry.asked && roster_.is_alive(*inquiry.asked) && !roster_.is_suspect(inquiry.asked->node) &&
      timers_.now() < inquiry.asked_at + Jury::patience)
    return;
  inquiry.asked.reset();
  std::erase_if(inquiry.refuges, [this](NodeId node) { return !roster_.is_up(node); });
  if (inquiry.refuges.empty()) {
    Verdict verdict = inquiry.verdict;
    verdict.is_everywhere = true;
    verdict.why +=
        fmt::format(", and no machine was found that is like {}, which has gone", inquiry.job.home);
    return conclude(key, verdict);
  }
  inquiry.reads_large_files = true;
  send_question(inquiry, inquiry.refuges.back());
  inquiry.refuges.pop_back();
}

void Comparer::send_question(Inquiry& inquiry, NodeId to) {
  if (inquiry.asked && roster_.is_alive(*inquiry.asked)) return;
  inquiry.asked = roster_.incarnation_of(to);
  inquiry.asked_at = timers_.now();
  post_.send(*inquiry.asked, ask_for(inquiry));
}

Comparer::Ask Comparer::ask_for(const Inquiry& inquiry) {
  const bool is_bare = inquiry.here && inquiry.here->file.is_bare;
  const auto bare_folder = static_cast<std::uint32_t>(is_bare ? inquiry.here->file.inodes.size() - 1 : 0);
  return {inquiry.job, inquiry.question, bare_folder, inquiry.reads_large_files,
          inquiry.source != Source::first_with_tags};
}

void Comparer::on(NodeId from, const Told& told) {
  const Key key{told.job, encode(told.question)};
  const auto found = inquiries_.find(key);
  if (found == inquiries_.end()) return;
  Inquiry& inquiry = found->second;
  if (inquiry.job.has_jury && inquiry.source == Source::model) {
    if (inquiry.jury.hear(roster_.find(from)->machine, from, told.footing)) ask(key);
    return;
  }
  if (!inquiry.asked || inquiry.asked->node != from) return;
  if (!inquiry.here && told.footing) {
    inquiry.take_early_answer = [this, from, told] { on(from, told); };
    return;
  }
  inquiry.asked.reset();
  if (inquiry.source == Source::refuge) {
    if (!told.footing || !told.is_senders_too) return ask(key);
    inquiry.verdict.model = from;
    return conclude(key, Verdict(inquiry.verdict));
  }
  if (!told.refusal.empty() && inquiry.here) return take_refusal(key, from, told.refusal);
  if (!told.footing) return;  // It is asked again.
  if (is_model_for(inquiry.job)) return conclude(key, {});
  // Marks can show that a machine differs, but do not tell all that the model had.
  if (!told.is_senders_too && from != roster_.here() && ModelLog::is_kept_for(inquiry.job))
    return send_question(inquiry, roster_.here());
  if (!inquiry.job.has_jury && roster_.find(from)->machine == inquiry.job.home) {
    const std::string folder = folder_holding(told.question.file, inquiry.here->file);
    if (!folder.empty() && inquiry.here->file.place == told.footing->file.place)
      common_folders_.emplace(told.job, folder);
    known_.note(told.job, told.question.file, *told.footing);
    if (roster_.is_up(inquiry.ancestors) && inquiry.ancestors != from)
      post_.send(inquiry.ancestors, Remember{told.job, told.question.file, *told.footing});
  }
  judge(key, *told.footing, told.is_senders_too && from != roster_.here() ? from : no_node);
}

// If only this machine cannot read the log, another may.
void Comparer::take_refusal(const Key& key, NodeId from, const std::string& why) {
  const bool is_everywhere =
      from != roster_.here() || inquiries_.at(key).job.model_log == ModelLogState::given_up;
  conclude(key, {.kind = Verdict::Kind::differs, .why = why, .is_everywhere = is_everywhere});
}

void Comparer::judge(const Key& key, const Footing& model, NodeId its_node) {
  Inquiry& inquiry = inquiries_.at(key);
  if (inquiry.source == Source::model && !inquiry.has_rival && has_own_copy(model.file, inquiry.here->file)) {
    inquiry.has_rival = true;
    inquiry.enters_server = model.file.names_left == 0;
    if (inquiry.enters_server) return look_again(key);
  }
  if (is_plainly_served(inquiry.question.file, inquiry.here->file)) return conclude(key, {});
  // No other machine would serve better. It goes home when it reaches for the program.
  const auto is_at_home = [this](const Stamp& program) { return places_.is_at_home(program.end); };
  if (std::ranges::any_of(model.programs, is_at_home)) return conclude(key, {});
  const std::optional<std::string> lack = difference(inquiry.question, *inquiry.here, model);
  if (inquiry.source == Source::model && is_matter_of_tags(inquiry.question, *inquiry.here, model))
    return turn_to(key, Source::first_with_tags);
  if (!lack) return conclude(key, {});
  if (needs_digests(*inquiry.here, model) && !std::exchange(inquiry.reads_large_files, true))
    return look_again(key);
  const std::string& name = roster_.is_up(its_node) ? roster_.find(its_node)->machine : inquiry.job.home;
  kernel_.add_notice(key.first,
                     {.text = fmt::format("{}: unlike machine {}, it {}", machine_passed_over, name, *lack),
                      .forbids_success = false,
                      .nodes = {roster_.here()}});
  inquiry.verdict = {.kind = Verdict::Kind::differs,
                     .why = fmt::format("machine {} {}", roster_.machine(), *lack),
                     .model = its_node,
                     .is_in_wrong_folder = has_taken_other_link(*inquiry.here, model),
                     .is_program_extra = lacks_program(inquiry.question, model)};
  if (its_node != no_node || !ModelLog::is_kept_for(inquiry.job))
    return conclude(key, Verdict(inquiry.verdict));
  inquiry.refuges = possible_refuges(roster_, inquiry.question.tags);
  turn_to(key, Source::refuge);
}

void Comparer::conclude(const Key& key, const Verdict& verdict) {
  const Duration life = verdict.kind == Verdict::Kind::unknown ? review_period : verdicts_life;
  findings_[key] = {verdict, timers_.now() + life};
  const auto inquiry = inquiries_.extract(key);
  const std::optional<Footing>& here = inquiry.mapped().here;
  if (verdict.kind == Verdict::Kind::alike && here && here->file.last.is_served &&
      !inquiry.mapped().has_rival) {
    const std::string top =
        ties::normal_path(inquiry.mapped().question.file.path.substr(0, here->file.length));
    served_[{key.first, top}] = timers_.now() + life;
  }
  for (const Pid pid : inquiry.mapped().pollers) {
    if (Vproc* process = kernel_.find(pid)) process->wake();
  }
  for (const Done& done : inquiry.mapped().callbacks) done(verdict);
}

void Comparer::review() {
  std::erase_if(findings_, [this](const auto& entry) { return entry.second.until <= timers_.now(); });
  std::erase_if(served_, [this](const auto& entry) { return entry.second <= timers_.now(); });
  std::erase_if(answers_, [this](const auto& entry) { return entry.second.until <= timers_.now(); });
  std::erase_if(common_folders_, [this](const auto& entry) { return !kernel_.has_processes(entry.first); });
  std::erase_if(kept_, [this](const auto& entry) { return entry.second <= timers_.now(); });
  std::erase_if(changes_, [this](const auto& entry) {
    return entry.second.kept_until <= timers_.now() && !kernel_.has_processes(entry.first);
  });
  known_.keep_only([this](JobId job) { return kernel_.has_processes(job) || log_.is_in_use(job); });
  std::vector<Key> unanswered;
  for (const auto& [key, inquiry] : inquiries_) {
    if (inquiry.here) unanswered.push_back(key);
  }
  for (const Key& key : unanswered) {
    if (kernel_.has_processes(key.first)) {
      ask(key);
    } else {
      inquiries_.erase(key);
    }
  }
  if (!known_.empty() || !kept_.empty() || !changes_.empty()) review_timer_.set(idle_review_period);
  if (!findings_.empty() || !answers_.empty() || !inquiries_.empty()) review_timer_.set(review_period);
}

}  // namespace vproc::likeness

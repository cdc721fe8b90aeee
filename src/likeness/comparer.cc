#include "likeness/comparer.h"

#include <fmt/core.h>
#include <sys/stat.h>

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

Comparer::Comparer(const Roster& roster, Timers& timers, Post& post, Kernel& kernel,
                   const FarmsMounts& mounts, ties::Places places, Look look, TagsOf tags_of)
    : roster_(roster),
      timers_(timers),
      post_(post),
      kernel_(kernel),
      mounts_(mounts),
      places_(std::move(places)),
      look_(std::move(look)),
      tags_of_(std::move(tags_of)) {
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
  const Key key{ask.job.id, encode(question)};
  const auto [answer, is_new] = answers_.try_emplace(key);
  if (answer->second.footing)
    return post_.send(from,
                      Told{ask.job.id, ask.question, answer->second.footing, answer->second.is_ours_too});
  answer->second.askers.push_back(from);
  if (!is_new) return;
  find(ask.job, std::move(question), [this, key, ask](const OrErrno<Footing>& found) {
    Told told{ask.job.id, ask.question};
    if (found)
      told.footing = is_model_for(ask.job) || !ask.is_for_model
                         ? *found
                         : known_of(ask.job).as_on_model(ask.job.id, ask.question.file, *found);
    if (found && encode(*found) != encode(*told.footing))
      told.is_senders_too = !difference(ask.question, *found, *told.footing);
    const auto awaited = answers_.extract(key);
    for (const Incarnation asker : awaited.mapped().askers) post_.send(asker, told);
    if (!found || !ask.question.is_about_file()) return;
    answers_[key] = {std::move(told.footing), timers_.now() + answers_life, {}, told.is_senders_too};
    review_timer_.set_within(review_period);
  });
}

bool Comparer::is_in_own_tmp(const Question& question) const {
  const std::string path = ties::normal_path(question.file.path);
  return keeps_own_tmp_ && ties::is_replaced(path) && !path.starts_with(ties::shared_memory);
}

bool Comparer::is_needless(const Job& job, const Question& question) const {
  if (is_beyond_doubt(job)) return true;
  if (!question.is_about_file() || is_in_own_tmp(question)) return false;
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
  question.job_began_ns = job.began_ns;
  look_(job, question, lifetime_.guard([this, done = std::move(done)](OrErrno<Footing> found) {
    if (!found) return done(found);
    if (found->folder) found->folder->is_own = places_.is_local(found->folder->path);
    for (Stamp& program : found->programs) program.is_own = !is_compared(program.path, places_);
    found->file.last.is_own |= !is_compared(found->file.last.path, places_);
    done(std::move(found));
  }));
}

const KnownPrograms& Comparer::known_of(const Job& job) {
  known_.note_earlier_programs(job);
  if (!known_.empty()) review_timer_.set_within(idle_review_period);
  return known_;
}

// All else that is known of a model is lost with the attempt.
void Comparer::keep_for_later_attempts(const Job& job, const Question& question) {
  if (job.attempt == 0 || question.command.empty() || job.home != roster_.machine() ||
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

NodeId Comparer::holder_of_lacked_mount(const Inquiry& inquiry) const {
  for (const auto& [mount, holder] : mounts_.lacked()) {
    if (depends_on_mount(inquiry.question, *inquiry.here, mount)) return holder;
  }
  return no_node;
}

// The key is then that of a finding or of an inquiry.
Comparer::Key Comparer::inquire(const Vproc& process, Question question) {
  question.tags = tags_that_count(process);
  Key key{process.job().id, encode(question)};
  if (!findings_.contains(key) && !inquiries_.contains(key)) {
    inquiries_[key] = {process.job(), question, node_of_ancestors(process)};
    review_timer_.set_within(review_period);
    // The model must be asked about any command, and may have an agent to start, as this node may.
    const Member* model = question.command.empty() || is_model_for(process.job())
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
      is_plainly_served(question.file, here->file) && !mounts_.common_mount_of(here->file.last.path).empty();
  const bool is_sure = question.is_about_file() ? here->file.last.is_own || is_served_to_all
                                                : inquiry.is_folder_sure && question.command.empty();
  inquiry.here = std::move(*here);
  if (is_sure && !is_in_own_tmp(question)) return conclude(key, {});
  if (is_model_for(inquiry.job)) inquiry.source = Source::holder_of_mount;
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
    case Source::model: return ask_model(key);
    case Source::first_with_tags: return ask_first_with_tags(key);
    case Source::holder_of_mount: return ask_holder_of_mount(key);
  }
}

void Comparer::ask_model(const Key& key) {
  Inquiry& inquiry = inquiries_.at(key);
  const Member* model = choose_model(inquiry.job, inquiry.ancestors);
  const FileUse& file = inquiry.question.file;
  const Footing as_known = known_of(inquiry.job).as_on_model(key.first, file, *inquiry.here);
  if (model == nullptr) return judge(key, as_known, no_node);
  const bool was_alike = inquiry.is_folder_sure && known_.has_all_of(key.first, file, *inquiry.here) &&
                         !difference(inquiry.question, *inquiry.here, as_known);
  const bool is_common = common_folders_.contains({key.first, folder_holding(file, inquiry.here->file)});
  if ((was_alike || is_common) && roster_.is_suspect(model->node))
    return turn_to(key, Source::holder_of_mount);
  send_question(inquiry, model->node);
}

void Comparer::ask_first_with_tags(const Key& key) {
  Inquiry& inquiry = inquiries_.at(key);
  const Member* first = first_with(inquiry.question.tags);
  if (first == nullptr || first->machine == roster_.machine()) return turn_to(key, Source::holder_of_mount);
  send_question(inquiry, first->node);
}

// If the holder has died or lost the mount, the next list will name another.
void Comparer::ask_holder_of_mount(const Key& key) {
  Inquiry& inquiry = inquiries_.at(key);
  const NodeId holder = holder_of_lacked_mount(inquiry);
  if (holder == no_node) return conclude(key, {});
  inquiry.here->is_very_folder = false;  // The job may have been submitted in the bare folder.
  if (roster_.is_up(holder) && !roster_.is_on_this_machine(holder)) send_question(inquiry, holder);
}

void Comparer::send_question(Inquiry& inquiry, NodeId to) {
  if (inquiry.asked && roster_.is_alive(*inquiry.asked)) return;
  inquiry.asked = roster_.incarnation_of(to);
  const bool is_bare = inquiry.here && inquiry.here->file.is_bare;
  const auto bare_folder = static_cast<std::uint32_t>(is_bare ? inquiry.here->file.inodes.size() - 1 : 0);
  post_.send(*inquiry.asked, Ask{inquiry.job, inquiry.question, bare_folder, inquiry.reads_large_files,
                                 inquiry.source == Source::model});
}

void Comparer::on(NodeId from, const Told& told) {
  const Key key{told.job, encode(told.question)};
  const auto found = inquiries_.find(key);
  if (found == inquiries_.end() || !found->second.asked || found->second.asked->node != from) return;
  Inquiry& inquiry = found->second;
  if (!inquiry.here && told.footing) {
    inquiry.take_early_answer = [this, from, told] { on(from, told); };
    return;
  }
  inquiry.asked.reset();
  if (!told.footing) return;  // It is asked again.
  if (inquiry.source == Source::holder_of_mount)
    return judge(key, served_part(*told.footing, *inquiry.here), from);
  if (roster_.find(from)->machine == inquiry.job.home) {
    const std::string folder = folder_holding(told.question.file, inquiry.here->file);
    if (!folder.empty() && inquiry.here->file.place == told.footing->file.place)
      common_folders_.emplace(told.job, folder);
    known_.note(told.job, told.question.file, *told.footing);
    if (roster_.is_up(inquiry.ancestors) && inquiry.ancestors != from)
      post_.send(inquiry.ancestors, Remember{told.job, told.question.file, *told.footing});
  }
  judge(key, *told.footing, told.is_senders_too ? from : no_node);
}

void Comparer::judge(const Key& key, const Footing& model, NodeId its_node) {
  Inquiry& inquiry = inquiries_.at(key);
  if (inquiry.source == Source::model && !inquiry.has_rival && has_own_copy(model.file, inquiry.here->file)) {
    inquiry.has_rival = true;
    inquiry.enters_server = model.file.names_left == 0;
    if (inquiry.enters_server) return look_again(key);
  }
  if (is_plainly_served(inquiry.question.file, inquiry.here->file) && !is_in_own_tmp(inquiry.question))
    return conclude(key, {});
  std::optional<std::string> lack = difference(inquiry.question, *inquiry.here, model);
  if (is_in_own_tmp(inquiry.question) && its_node != no_node)
    lack = "has a /tmp of its own, since `single_machine` is set";
  if (inquiry.source == Source::model) inquiry.models_answer.emplace(its_node, model);
  if (inquiry.source == Source::model && !is_in_own_tmp(inquiry.question) &&
      is_matter_of_tags(inquiry.question, *inquiry.here, model))
    return turn_to(key, Source::first_with_tags);
  if (!lack && inquiry.source != Source::holder_of_mount) return turn_to(key, Source::holder_of_mount);
  if (!lack) return conclude(key, {});
  if (needs_digests(*inquiry.here, model) && !std::exchange(inquiry.reads_large_files, true))
    return look_again(key);
  const std::string& name = its_node != no_node ? roster_.find(its_node)->machine : inquiry.job.home;
  if (inquiry.source == Source::holder_of_mount) {
    const auto& answer = inquiry.models_answer;
    const bool is_model_server =
        answer && !difference(inquiry.question, answer->second, served_part(model, answer->second));
    // If the job has run before, the lack is no sign that it was submitted in a bare folder.
    if (is_model_server) {
      its_node = answer->first;
    } else if (inquiry.job.attempt < 2) {
      its_node = no_node;
    }
  }
  if (inquiry.source == Source::holder_of_mount && its_node == no_node) {
    return conclude(key,
                    {.kind = Verdict::Kind::differs,
                     .why = fmt::format("machine {}, unlike machine {}, {}", roster_.machine(), name, *lack),
                     .is_model_no_better = true});
  }
  kernel_.add_notice(key.first,
                     {.text = fmt::format("{}: unlike machine {}, it {}", machine_passed_over, name, *lack),
                      .forbids_success = false,
                      .nodes = {roster_.here()}});
  conclude(key, {.kind = Verdict::Kind::differs,
                 .why = fmt::format("machine {} {}", roster_.machine(), *lack),
                 .model = its_node,
                 .is_in_wrong_folder = has_taken_other_link(*inquiry.here, model),
                 .is_program_extra = lacks_program(inquiry.question, model)});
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
  known_.keep_only(std::bind_front(&Kernel::has_processes, &kernel_));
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
  if (!known_.empty() || !kept_.empty()) review_timer_.set(idle_review_period);
  if (!findings_.empty() || !answers_.empty() || !inquiries_.empty()) review_timer_.set(review_period);
}

}  // namespace vproc::likeness

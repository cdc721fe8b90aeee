#include "likeness/comparer.h"

#include <fmt/core.h>

namespace vproc::likeness {
namespace {

constexpr Duration verdicts_life = 5s, review_period = 100ms;
constexpr Duration models_patience = 2s;  // If there is another model to ask.

}  // namespace

struct Comparer::Ask {
  static constexpr std::string_view name = "AskFooting";
  Job job;
  Question question;
};

struct Comparer::Told {
  static constexpr std::string_view name = "Footing";
  JobId job;
  Question question;
  std::optional<Footing> footing;  // Empty if the sender's agent has failed.
};

Comparer::Comparer(const Roster& roster, Timers& timers, Post& post, Kernel& kernel, Look look)
    : roster_(roster), timers_(timers), post_(post), kernel_(kernel), look_(std::move(look)) {
  post.on<Ask>([this](Incarnation from, const Ask& ask) {
    const auto answer = [this, from, job = ask.job.id, question = ask.question](OrErrno<Footing> found) {
      post_.send(from, Told{job, question, found ? std::optional(std::move(*found)) : std::nullopt});
    };
    look_(ask.job, ask.question, lifetime_.guard(answer));
  });
  post.on<Told>([this](Incarnation from, const Told& told) { on(from.node, told); });
}

void Comparer::compare(const Vproc& process, const Question& question, Done done) {
  if (is_model_for(process.job())) return done({});
  const Key key{process.job().id, encode(question)};
  if (Inquiry* inquiry = inquire(key, process, question))
    return inquiry->callbacks.push_back(std::move(done));
  done(findings_.at(key).verdict);
}

std::optional<Verdict> Comparer::poll(Vproc& process, const Question& question) {
  if (is_model_for(process.job())) return Verdict{};
  const Key key{process.job().id, encode(question)};
  Inquiry* inquiry = inquire(key, process, question);
  if (inquiry == nullptr) return findings_.at(key).verdict;
  inquiry->pollers.insert(process.pid());
  return std::nullopt;
}

// The first choice comes last.
std::vector<Incarnation> Comparer::models_for(const Vproc& process) const {
  std::vector<Incarnation> models;
  const NodeId ancestors = kernel_.node_of_parent(kernel_.eldest_ancestor_here(process));
  if (roster_.is_up(ancestors) && !roster_.is_on_this_machine(ancestors))
    models.push_back(roster_.incarnation_of(ancestors));
  const Job& job = process.job();
  const NodeId home = roster_.peer_on(job.home, job.id.number);
  if (home != no_node && (models.empty() || roster_.find(ancestors)->machine != job.home)) {
    if (models.empty()) models.push_back(roster_.self());
    models.push_back(roster_.incarnation_of(home));
  }
  return models;
}

// Null if there is a finding.
Comparer::Inquiry* Comparer::inquire(const Key& key, const Vproc& process, const Question& question) {
  if (!findings_.contains(key) && !inquiries_.contains(key)) {
    inquiries_[key] = {process.job(), question, models_for(process)};
    review_timer_.set_within(review_period);
    look_(process.job(), question, lifetime_.guard(std::bind_front(&Comparer::on_looked, this, key)));
  }
  const auto inquiry = inquiries_.find(key);
  return inquiry != inquiries_.end() ? &inquiry->second : nullptr;
}

void Comparer::on_looked(const Key& key, OrErrno<Footing> here) {
  Inquiry& inquiry = inquiries_.at(key);
  if (!here) {
    return conclude(
        key, {Verdict::Kind::unknown,
              fmt::format("machine {} cannot use files: {}", roster_.machine(), describe_errno(here.error())),
              here.error()});
  }
  if (is_beyond_doubt(inquiry.question, *here)) return conclude(key, {});
  inquiry.here = std::move(*here);
  ask_model(key);
}

void Comparer::ask_model(const Key& key) {
  Inquiry& inquiry = inquiries_.at(key);
  if (inquiry.models.empty() || inquiry.models.back() == roster_.self()) return conclude(key, {});
  inquiry.asked_at = timers_.now();
  post_.send(inquiry.models.back(), Ask{inquiry.job, inquiry.question});
}

void Comparer::on(NodeId from, const Told& told) {
  const Key key{told.job, encode(told.question)};
  const auto found = inquiries_.find(key);
  if (found == inquiries_.end() || !found->second.here || found->second.models.back().node != from) return;
  if (!told.footing) {
    found->second.models.pop_back();
    return ask_model(key);
  }
  const std::optional<std::string> lack = difference(*found->second.here, *told.footing);
  if (!lack) return conclude(key, {});
  const std::string why = fmt::format("unlike machine {}, it {}", roster_.find(from)->machine, *lack);
  kernel_.add_notice(
      told.job,
      {.text = "a machine was passed over: " + why, .forbids_success = false, .nodes = {roster_.here()}});
  conclude(key, {.kind = Verdict::Kind::differs,
                 .why = fmt::format("machine {} {}", roster_.machine(), *lack),
                 .model = from});
}

void Comparer::conclude(const Key& key, const Verdict& verdict) {
  const Duration life = verdict.kind == Verdict::Kind::unknown ? review_period : verdicts_life;
  findings_[key] = {verdict, timers_.now() + life};
  const auto inquiry = inquiries_.extract(key);
  for (const Pid pid : inquiry.mapped().pollers) {
    if (Vproc* process = kernel_.find(pid)) process->wake();
  }
  for (const Done& done : inquiry.mapped().callbacks) done(verdict);
}

void Comparer::review() {
  std::erase_if(findings_, [this](const auto& entry) { return entry.second.until <= timers_.now(); });
  std::vector<Key> unanswered;
  for (const auto& [key, inquiry] : inquiries_) {
    if (!inquiry.here) continue;
    const Incarnation model = inquiry.models.back();
    const bool is_slow = roster_.is_suspect(model.node) || timers_.now() - inquiry.asked_at > models_patience;
    if (!roster_.is_alive(model) || (is_slow && inquiry.models.size() > 1)) unanswered.push_back(key);
  }
  for (const Key& key : unanswered) {
    inquiries_.at(key).models.pop_back();
    ask_model(key);
  }
  if (!findings_.empty() || !inquiries_.empty()) review_timer_.set(review_period);
}

}  // namespace vproc::likeness

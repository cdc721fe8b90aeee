#include "daemon/terminal_notes.h"

#include <algorithm>

namespace vproc {
namespace {

constexpr Duration recall_patience = 2s;
constexpr Duration share_delay = 10ms;  // So that no client can flood the coordinators.

}  // namespace

struct TerminalNotes::Ask {
  static constexpr std::string_view name = "AskTerminal";
  std::uint64_t token;
  JobId job;
};
struct TerminalNotes::Tell {
  static constexpr std::string_view name = "TellTerminal";
  std::uint64_t token;
  Note note;
};
struct TerminalNotes::Recall {
  ClientAttachment client;
  std::function<void(const TerminalUse&)> done;
  Timer timer;
  std::set<NodeId> awaited;
  Note latest;
};

bool TerminalNotes::Note::is_later_than(const Note& other) const {
  return client.supersedes(other.client) || (!other.client.supersedes(client) && serial > other.serial);
}

TerminalNotes::TerminalNotes(Roster& roster, Timers& timers, Post& post, Ledger& ledger)
    : roster_(roster), timers_(timers), post_(post), ledger_(ledger), share_timer_(timers, [this] {
        share();
      }) {
  post.on<Note>([this](Incarnation, const Note& note) { keep(note); });
  post.on<Ask>([this](Incarnation from, const Ask& question) {
    const auto kept = notes_.find(question.job);
    post_.send(from, Tell{question.token, kept != notes_.end() ? kept->second.note : Note{}});
  });
  post.on<Tell>([this](Incarnation from, const Tell& answer) { hear(from, answer); });
  roster.on_change([this](const ViewChange&) {  // It may have new coordinators.
    for (const auto& [job, kept] : notes_) unshared_.insert(job);
    if (!unshared_.empty()) share_timer_.set_within(share_delay);
  });
}

TerminalNotes::~TerminalNotes() {
  for (const auto& [job, kept] : notes_) ledger_.cancel(kept.end);
}

void TerminalNotes::note(const JobRecord& job, const TerminalUse& use) {
  keep({job.id, job.client, ++last_serial_, use});
  unshared_.insert(job.id);
  share_timer_.set_within(share_delay);
}

void TerminalNotes::keep(const Note& note) {
  const auto [kept, is_new] = notes_.try_emplace(note.job, Kept{note});
  if (note.is_later_than(kept->second.note)) kept->second.note = note;
  if (!is_new) return;
  kept->second.end = ledger_.await_end(note.job, [this, job = note.job](const Result<JobRecord>&) {
    notes_.erase(job);
    unshared_.erase(job);
  });
}

void TerminalNotes::share() {
  for (const JobId job : std::exchange(unshared_, {})) {
    for (const NodeId node : roster_.view().coordinators) post_.send(node, notes_.at(job).note);
  }
}

void TerminalNotes::recall(const JobRecord& job, std::function<void(const TerminalUse&)> done) {
  if (job.ended || job.client.is_detached()) return done({});
  const std::uint64_t token = ++last_serial_;
  recalls_[token] = std::unique_ptr<Recall>(
      new Recall{job.client, std::move(done), Timer(timers_, [this, token] { finish(token); })});
  Recall& recall = *recalls_[token];
  recall.timer.set(recall_patience);
  recall.awaited.insert(roster_.view().coordinators.begin(), roster_.view().coordinators.end());
  if (roster_.is_alive(job.client.node)) recall.awaited.insert(job.client.node.node);
  for (const NodeId node : recall.awaited) post_.send(node, Ask{token, job.id});
}

void TerminalNotes::hear(Incarnation from, const Tell& answer) {
  const auto found = recalls_.find(answer.token);
  if (found == recalls_.end()) return;
  Recall& recall = *found->second;
  if (answer.note.client.session == recall.client.session && answer.note.is_later_than(recall.latest))
    recall.latest = answer.note;
  recall.awaited.erase(from.node);
  if (recall.awaited.empty() || from == recall.client.node) finish(answer.token);
}

void TerminalNotes::finish(std::uint64_t recall) {
  const std::unique_ptr<Recall> finished = std::move(recalls_.extract(recall).mapped());
  finished->done(finished->latest.use);
}

}  // namespace vproc

#include "jobs/ledger/keeper.h"

namespace vproc::ledger {

Keeper::Keeper(Context& context, Shelf& shelf, std::size_t rank)
    : context_(context), shelf_(shelf), archive_(context, shelf, rank, [this] { respond(); }) {}

void Keeper::recover(std::function<void()> done) {
  recovered_ = std::move(done);
  respond();
}

void Keeper::on(NodeId from, const Submit& submit) {
  shelf_.merge(submit.record);
  if (!shelf_.entries().at(submit.record.id).is_stored()) archive_.note_change(submit.record.id);
  const Submitter submitter{from, submit.submission, submit.record.id};
  if (!acknowledge(submitter)) submitters_.push_back(submitter);
}

void Keeper::on(NodeId from, const Stored& stored) {
  if (from == context_.roster.here()) return;
  archive_.on(stored);
  respond();
}

void Keeper::on(NodeId from, const Question& question) {
  Asker asker{question};
  if (!answer(from, asker)) askers_[{from, question.ticket}] = asker;
}

void Keeper::respond() {
  std::erase_if(submitters_, [this](const Submitter& submitter) { return acknowledge(submitter); });
  for (auto each = askers_.begin(); each != askers_.end();) {
    each = answer(each->first.first, each->second) ? askers_.erase(each) : std::next(each);
  }
  if (recovered_ && archive_.is_loaded()) context_.kernel.await_claims(std::exchange(recovered_, nullptr));
}

bool Keeper::acknowledge(const Submitter& submitter) {
  const auto found = shelf_.entries().find(submitter.job);
  if (found != shelf_.entries().end() && !found->second.is_stored()) return false;
  context_.post.send(submitter.node, Held{context_.view(), submitter.submission});
  context_.kernel.await_claims(lifetime_.guard([this, submitter] {
    context_.post.send(submitter.node, Filed{context_.view(), submitter.submission}, Urgency::lazy);
  }));
  return true;
}

// What we hold is true at any time. That we hold nothing more is true only once the view has settled.
bool Keeper::answer(NodeId node, Asker& asker) {
  const Question& question = asker.question;
  Reply reply{context_.view(), question.ticket, {}};
  if (question.kind == Question::Kind::list) {
    if (!context_.barrier.is_settled()) return false;
    reply.page = shelf_.list(question.job);
  } else if (const Shelf::Entry* entry = shelf_.find(question.job)) {
    const JobRecord& record = entry->stored;
    const bool has_moved =
        question.kind == Question::Kind::client && record.client.supersedes(question.after);
    const bool has_news = question.prompt_notices && record.notices.count_prompt() > *question.prompt_notices;
    const bool has_status = question.kind == Question::Kind::status && record.status;
    if (!record.is_opened() || (!record.ended && !has_moved && !has_news && !has_status)) return false;
    reply.page.records.push_back(record);
  } else {
    if (context_.barrier.is_settled() && !std::exchange(asker.denied, true)) context_.post.send(node, reply);
    return false;
  }
  context_.post.send(node, reply);
  return true;
}

}  // namespace vproc::ledger

#include "jobs/ledger/record_server.h"

namespace vproc::ledger {
namespace {

bool settles(const JobRecord& record, const Question& question) {
  if (question.kind == Question::Kind::rerun) return record.ended && !record.is_owed_rerun();
  const bool has_moved = question.kind == Question::Kind::client && record.client.supersedes(question.after);
  const bool has_news = question.prompt_notices && record.notices.count_prompt() > *question.prompt_notices;
  const bool has_status = question.kind == Question::Kind::status && record.status;
  return record.ended || has_moved || has_news || has_status;
}

}  // namespace

RecordServer::RecordServer(Context& context, RecordTable& record_table, std::size_t rank)
    : context_(context),
      record_table_(record_table),
      archive_(context, record_table, rank, [this] { respond(); }) {}

void RecordServer::recover(std::function<void()> done) {
  recovered_ = std::move(done);
  respond();
}

void RecordServer::on(NodeId from, const Submit& submit) {
  record_table_.merge(submit.record);
  if (!record_table_.entries().at(submit.record.id).is_stored()) archive_.note_change(submit.record.id);
  const Receipt receipt{from, submit.submission, submit.record.id};
  if (acknowledge(receipt)) return;
  receipts_.push_back(receipt);
  context_.post.send(from, Heard{context_.view(), submit.submission});
  if (submit.record.ended) answer_askers();
}

void RecordServer::on(NodeId from, const Stored& stored) {
  if (from == context_.roster.here()) return;
  archive_.on(stored);
  respond();
}

void RecordServer::on(NodeId from, const Question& question) {
  Asker asker{question};
  if (!answer(from, asker)) askers_[{from, question.token}] = asker;
}

void RecordServer::respond() {
  std::erase_if(receipts_, [this](const Receipt& receipt) { return acknowledge(receipt); });
  answer_askers();
  if (recovered_ && archive_.is_loaded()) context_.kernel.await_claims(std::exchange(recovered_, nullptr));
}

void RecordServer::answer_askers() {
  for (auto each = askers_.begin(); each != askers_.end();) {
    each = answer(each->first.first, each->second) ? askers_.erase(each) : std::next(each);
  }
}

bool RecordServer::acknowledge(const Receipt& receipt) {
  const auto found = record_table_.entries().find(receipt.job);
  if (found != record_table_.entries().end() && !found->second.is_stored()) return false;
  context_.post.send(receipt.node, Held{context_.view(), receipt.submission});
  context_.kernel.await_claims(lifetime_.guard([this, receipt] {
    context_.post.send(receipt.node, Filed{context_.view(), receipt.submission}, Urgency::lazy);
  }));
  return true;
}

// What we hold is true at any time. That we hold nothing more is true only once the view has settled.
bool RecordServer::answer(NodeId node, Asker& asker) {
  const Question& question = asker.question;
  Reply reply{context_.view(), question.token, {}};
  if (question.kind == Question::Kind::list) {
    if (!context_.barrier.is_settled()) return false;
    reply.page = record_table_.list(question.job);
  } else if (const RecordTable::Entry* entry = record_table_.find(question.job)) {
    return answer_from(*entry, node, asker);
  } else {
    if (context_.barrier.is_settled() && !std::exchange(asker.denied, true)) context_.post.send(node, reply);
    return false;
  }
  context_.post.send(node, reply);
  return true;
}

bool RecordServer::answer_from(const RecordTable::Entry& entry, NodeId node, Asker& asker) {
  const Question& question = asker.question;
  const JobRecord& stored = entry.stored;
  if (!stored.is_opened()) return false;
  const bool is_about_end = question.kind == Question::Kind::end;
  const bool has_answer = settles(stored, question);
  const bool has_heard_more = is_about_end ? entry.record().ended && !stored.ended : !entry.is_stored();
  if (!has_answer && !(is_about_end && has_heard_more)) return false;
  if (has_heard_more && asker.was_told_of_more) return false;

  asker.was_told_of_more = has_heard_more;
  Reply reply{.view = context_.view(), .token = question.token, .has_heard_more = has_heard_more};
  if (has_answer) reply.page.records.emplace_back(stored).plan.clear();
  if (has_answer && question.wants_unstored_client) reply.page.records.back().client = entry.record().client;
  context_.post.send(node, reply);
  return !has_heard_more;
}

}  // namespace vproc::ledger

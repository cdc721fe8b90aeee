#include "jobs/ledger/record_server.h"

namespace vproc::ledger {
namespace {

bool settles(const JobRecord& record, const Question& question) {
  if (question.kind == Question::Kind::rerun) return record.is_settled();
  if (question.kind == Question::Kind::script_copy) return record.is_settled() || !record.lacks_script_copy();
  const bool has_moved = question.kind == Question::Kind::client && record.client.supersedes(question.after);
  const bool has_news = question.prompt_notices && record.notices.count_prompt() > *question.prompt_notices;
  const bool has_status = question.kind == Question::Kind::status && record.status;
  return record.ended || has_moved || has_news || has_status;
}

}  // namespace

void RecordServer::on(NodeId from, const Submit& submit) {
  const JobId job = submit.record.id;
  const Receipt receipt{context_.roster.incarnation_of(from), submit.submission};
  if (!record_table_.unstored().contains(job)) return acknowledge(receipt);
  receipts_.emplace(job, receipt);
  context_.post.send(from, Heard{context_.term(), submit.submission}, Urgency::prompt, Bearing::none());
  if (submit.record.ended) respond(job);
}

void RecordServer::on(NodeId from, const Question& question) {
  const Key key{question.job.number, from, question.token};
  Asker asker{question};
  if (!answer(key, asker)) askers_[key] = asker;
}

void RecordServer::on(NodeId from, const Withdraw& withdraw) {
  const Key key{withdraw.job.number, from, withdraw.token};
  askers_.erase(key);
  deferred_.erase(key);
}

void RecordServer::respond(JobId job) {
  if (!record_table_.unstored().contains(job)) {
    const auto [first, last] = receipts_.equal_range(job);
    for (auto each = first; each != last; ++each) acknowledge(each->second);
    receipts_.erase(first, last);
  }
  for (auto each = askers_.lower_bound({job.number});
       each != askers_.end() && each->first.number == job.number;)
    each = answer(each->first, each->second) ? askers_.erase(each) : std::next(each);
  const RecordTable::Entry* entry = record_table_.find(job);
  if (entry != nullptr && entry->stored.is_opened()) bequests_.erase(job);
  answer_deferred();
}

void RecordServer::on_rebuilt() {
  is_rebuilt_ = true;
  note_bequests();
  answer_deferred();
}

void RecordServer::on_loss(const ViewChange& change) {
  std::erase_if(askers_, [&](const auto& entry) { return change.has_died(entry.first.node); });
  note_bequests();
}

void RecordServer::note_bequests() {
  for (const JobId job : record_table_.unstored()) {
    const RecordTable::Entry* entry = record_table_.find(job);
    if (entry != nullptr && !entry->stored.is_opened()) bequests_.insert(job);
  }
}

void RecordServer::answer_deferred() {
  if (!knows_every_job()) return;
  for (const Key key : std::exchange(deferred_, {})) {
    const auto asker = askers_.find(key);
    if (asker != askers_.end() && answer(key, asker->second)) askers_.erase(asker);
  }
}

void RecordServer::acknowledge(const Receipt& receipt) {
  context_.post.send(receipt.node, Held{context_.term(), receipt.submission}, Urgency::prompt,
                     Bearing::none());
  context_.kernel.await_claims(lifetime_.guard([this, receipt] {
    context_.post.send(receipt.node, Filed{context_.term(), receipt.submission}, Urgency::lazy,
                       Bearing::none());
  }));
}

// What we hold is true at any time. That there is nothing more is true only while we know every job.
bool RecordServer::answer(Key key, Asker& asker) {
  const Question& question = asker.question;
  const bool is_list = question.kind == Question::Kind::list;
  const RecordTable::Entry* entry = is_list ? nullptr : record_table_.find(question.job);
  if (entry != nullptr) return answer_from(*entry, key.node, asker);
  if (!knows_every_job()) {
    deferred_.insert(key);
    return false;
  }
  Reply reply{context_.term(), question.token, {}};
  if (is_list) reply.page = record_table_.list(question.job, question.filter);
  if (is_list || !std::exchange(asker.denied, true))
    context_.post.send(key.node, reply, Urgency::prompt, Bearing::none());
  return is_list;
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
  Reply reply{.term = context_.term(), .token = question.token, .has_heard_more = has_heard_more};
  if (has_answer) reply.page.records.push_back(stored);
  if (has_answer && !question.wants_plan) reply.page.records.back().drop_secrets();
  if (has_answer && question.wants_unstored_client) reply.page.records.back().client = entry.record().client;
  context_.post.send(node, reply, Urgency::prompt, Bearing::none());
  return !has_heard_more;
}

}  // namespace vproc::ledger

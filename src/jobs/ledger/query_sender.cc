#include "jobs/ledger/query_sender.h"

namespace vproc::ledger {

QuerySender::QuerySender(Context& context)
    : context_(context), unsent_(context.timers, [this](Ledger::Token token) { send(open_.at(token)); }) {
  context.on<Reply>([this](NodeId from, const Reply& reply) { on_reply(from, reply); });
}

Ledger::Token QuerySender::ask(Question question, std::optional<Duration> patience, Done done,
                               Urgency urgency) {
  const bool awaits_end = question.kind == Question::Kind::end || question.kind == Question::Kind::rerun;
  if (!awaits_end || patience || question.prompt_notices || question.wants_unstored_client)
    return inquire(std::move(question), patience, std::move(done), urgency);
  const Ledger::Token token{++last_token_};
  const Subject subject{question.kind, question.job};
  waiters_[token] = {subject, urgency, std::move(done)};
  join(token, subject);
  return token;
}

void QuerySender::join(Ledger::Token waiter, Subject subject) {
  Wait& wait = waits_[subject];
  wait.waiters.insert(waiter);
  const Urgency urgency = waiters_.at(waiter).urgency;
  if (wait.waiters.size() > 1) {
    if (urgency == Urgency::lazy) return;
    Inquiry& inquiry = open_.at(wait.inquiry);
    inquiry.urgency = urgency;
    if (unsent_.remove(wait.inquiry)) send(inquiry);
    return;
  }
  wait.inquiry = inquire({.kind = subject.first, .job = subject.second}, std::nullopt,
                         std::bind_front(&QuerySender::end_wait, this, subject), urgency);
}

// A job's end is true for good, but a denial may be older than a waiter that joined later, who asks again.
// Tokens rise with time.
void QuerySender::end_wait(Subject subject, const Result<JobPage>& answer) {
  const Wait wait = std::move(waits_.extract(subject).mapped());
  std::vector<Ledger::Token> answered;
  for (const Ledger::Token waiter : wait.waiters) {
    if (answer || waiter < wait.inquiry) {
      answered.push_back(waiter);
    } else {
      join(waiter, subject);
    }
  }
  for (const Ledger::Token token : answered) {
    if (const auto waiter = waiters_.extract(token)) waiter.mapped().done(answer);
  }
}

Ledger::Token QuerySender::inquire(Question question, std::optional<Duration> patience, Done done,
                                   Urgency urgency) {
  const Ledger::Token token{++last_token_};
  question.token = token;
  Inquiry& inquiry = open_[token];
  inquiry.question = question;
  inquiry.done = std::move(done);
  inquiry.urgency = urgency;
  if (patience) {
    inquiry.patience.emplace(context_.timers, [this, token] { finish(token, fail(Error::unavailable)); });
    inquiry.patience->set(*patience);
  }
  send_soon(token, inquiry);
  return token;
}

void QuerySender::send_soon(Ledger::Token token, Inquiry& inquiry) {
  if (inquiry.urgency == Urgency::lazy) return unsent_.add(token);
  send(inquiry);
}

// Replies count only in their own term, so none has come since this one began.
void QuerySender::send(Inquiry& inquiry) {
  inquiry.question.term = context_.term();
  inquiry.answered = inquiry.denied = inquiry.heard_more = {};
  inquiry.records.clear();
  inquiry.next.reset();
  context_.tell_coordinators(inquiry.question);
}

void QuerySender::ask_again() {
  for (auto& [token, inquiry] : open_) send_soon(token, inquiry);
}

void QuerySender::cancel(Ledger::Token token) {
  if (const auto waiter = waiters_.extract(token)) {
    const auto wait = waits_.find(waiter.mapped().subject);
    if (wait == waits_.end() || wait->second.waiters.erase(token) == 0 || !wait->second.waiters.empty())
      return;
    token = waits_.extract(wait).mapped().inquiry;
  }
  unsent_.remove(token);
  if (const auto inquiry = open_.extract(token))
    context_.tell_coordinators(Withdraw{context_.term(), token, inquiry.mapped().question.job},
                               Urgency::lazy);
}

bool QuerySender::is_settled(const Inquiry& inquiry) const {
  // Each coordinator expires records by itself, so a job may be known to a minority for good.
  if (context_.is_everyone(inquiry.answered | inquiry.denied)) return true;
  switch (inquiry.question.kind) {
    case Question::Kind::status:
    case Question::Kind::rerun:
    case Question::Kind::script_copy:
    case Question::Kind::client: return context_.is_majority(inquiry.answered & ~inquiry.heard_more);
    case Question::Kind::end:
      return inquiry.answered.any() && context_.is_majority(inquiry.answered | inquiry.heard_more);
    case Question::Kind::list: break;
  }
  return false;
}

void QuerySender::on_reply(NodeId from, const Reply& reply) {
  const auto found = open_.find(reply.token);
  if (found == open_.end()) return;
  Inquiry& inquiry = found->second;
  const bool is_list = inquiry.question.kind == Question::Kind::list;
  const bool is_answer = is_list || !reply.page.records.empty();
  inquiry.heard_more[context_.seat_of(from)] = reply.has_heard_more;
  inquiry.denied[context_.seat_of(from)] = !is_answer && !reply.has_heard_more;
  if (is_answer) inquiry.answered.set(context_.seat_of(from));
  for (const JobRecord& record : reply.page.records)
    inquiry.records.try_emplace(record.id, JobRecord{.id = record.id}).first->second.merge(record);
  if (const auto next = reply.page.next) inquiry.next = std::min(*next, inquiry.next.value_or(*next));
  if (!is_settled(inquiry)) return;
  if (inquiry.answered.none()) return finish(reply.token, fail(Error::no_such_process));

  JobPage page{.next = inquiry.next};
  for (auto& [job, record] : inquiry.records) {
    if (!page.next || job < *page.next) page.records.push_back(std::move(record));
  }
  finish(reply.token, std::move(page));
}

void QuerySender::finish(Ledger::Token token, Result<JobPage> answer) {
  const Done done = std::move(open_.at(token).done);
  cancel(token);
  done(std::move(answer));
}

}  // namespace vproc::ledger

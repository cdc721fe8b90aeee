#include "history/scribe.h"

#include <algorithm>

namespace vproc::history {
namespace {

// Between two rounds of all the jobs. Each write is synced, so this bounds the load on the file server.
constexpr Duration round_pause = 100ms;
constexpr Duration pause_after_failure = 1s;
constexpr Duration patience = 15s;  // A silent scribe has been replaced by then.

}  // namespace

struct Scribe::Ask {
  static constexpr std::string_view name = "AskUnwritten";
  std::uint64_t token = 0;
  Inquiry inquiry;
};
struct Scribe::Reply {
  static constexpr std::string_view name = "Unwritten";
  std::uint64_t token = 0;
  Unwritten unwritten;
};
// A witness greets a new coordinator as it takes in the view, and so before its node answers this.
struct Scribe::AskToReport {
  static constexpr std::string_view name = "AskToReport";
};
struct Scribe::HasReported {
  static constexpr std::string_view name = "HasReported";
};

Scribe::Scribe(Roster& roster, Timers& timers, Post& post, Dossiers& dossiers)
    : roster_(roster), timers_(timers), post_(post), dossiers_(dossiers), round_timer_(timers, [this] {
        if (!is_writing_) write_from({});
      }) {
  dossiers.on_news = [this] {
    if (term_ != 0 && !is_writing_ && !round_timer_.is_set()) round_timer_.set(0s);
  };
  post.on<AskWritten>([this](Incarnation from, const AskWritten& question) {
    if (term_ != 0) post_.send(from, answer(question), Urgency::lazy, Bearing::none());
  });
  post.on<Ask>([this](Incarnation from, const Ask& ask) {
    if (term_ != 0) deferred_[{from, ask.token}] = ask.inquiry;
    answer_if_informed();
  });
  post.on<AskToReport>([this](Incarnation from, AskToReport) {
    post_.send(from, HasReported{}, Urgency::prompt, Bearing::none());
  });
  post.on<HasReported>([this](Incarnation from, HasReported) {
    unheard_.erase(from);
    answer_if_informed();
  });
  post.on<Reply>([this](Incarnation, Reply&& reply) { finish(reply.token, std::move(reply.unwritten)); });
  roster.on_change([this](const ViewChange&) { on_view_change(); });
  on_view_change();
}

void Scribe::write_in(Book& book, std::function<bool()> is_at_hand) {
  book_ = &book;
  is_at_hand_ = std::move(is_at_hand);
}

void Scribe::on_view_change() {
  if (scribe_of(roster_) != roster_.here()) {
    if (std::exchange(term_, 0) != 0) round_timer_.set(0s);
    troubles_.clear();
    deferred_.clear();
  } else if (term_ == 0) {
    term_ = roster_.view().number;
    dossiers_.on_news();
  }
  follow_seat();
  answer_if_informed();
  for (const auto& [token, inquirer] : inquirers_) send(token, inquirer.inquiry);
}

void Scribe::follow_seat() {
  const bool had_seat =
      std::exchange(has_seat_, std::ranges::count(roster_.view().coordinators, roster_.here()) != 0);
  std::erase_if(unheard_, [this](Incarnation node) { return !roster_.is_alive(node); });
  if (had_seat || !has_seat_) return;
  for (const Member& member : roster_.view().members) {
    unheard_.insert(roster_.incarnation_of(member.node));
    post_.send(member.node, AskToReport{}, Urgency::prompt, Bearing::none());
  }
}

void Scribe::answer_if_informed() {
  if (!unheard_.empty()) return;
  for (const auto& [asker, inquiry] : std::exchange(deferred_, {}))
    post_.send(asker.first, Reply{asker.second, answer(inquiry)}, Urgency::prompt, Bearing::none());
}

// A job's first page may be empty. It shows that the job had attempts, should all who know of them die.
std::optional<Page> Scribe::next_page(const Dossier& dossier) const {
  Page page{dossier.job};
  for (const auto& [key, ended] : dossier.ended) {
    if (page.attempts.size() == Page::most_attempts) break;
    if (ended.due <= timers_.now()) page.attempts.push_back(ended.attempt);
  }
  if (page.attempts.size() == dossier.ended.size()) page.reckoning = dossier.reckoning;
  if (page.attempts.empty() && !page.reckoning && dossier.is_opened) return std::nullopt;
  return page;
}

void Scribe::write_from(JobId first) {
  std::map<JobId, Dossier>& all = dossiers_.all();
  for (auto each = all.lower_bound(first); term_ != 0 && each != all.end(); ++each) {
    const JobId job = each->first;
    const std::optional<Page> page = next_page(each->second);
    if (!page && !each->second.ended.empty()) round_timer_.set_within(pause_after_failure);
    if (!page) continue;
    Items items{.has_reckoning = page->reckoning.has_value()};
    for (const Attempt& attempt : page->attempts)
      items.attempts.push_back({attempt.key(), attempt.standing()});
    if (book_ == nullptr) {
      on_written(job, items, {});
      continue;
    }
    if (is_at_hand_ && !is_at_hand_()) {
      on_written(job, items, tl::unexpected(roster_.machine() + " has not mounted the history's folder"));
      continue;
    }
    is_writing_ = true;
    return book_->write(term_, *page, [this, job, items = std::move(items)](const Book::Outcome& outcome) {
      is_writing_ = false;
      on_written(job, items, outcome);
      write_from({job.number, job.birth + 1});
    });
  }
  const auto is_closed = [](const auto& entry) { return entry.second.closed.has_value(); };
  if (book_ != nullptr && (term_ == 0 || std::ranges::all_of(all, is_closed))) book_->rest();
}

void Scribe::on_written(JobId job, const Items& items, const Book::Outcome& outcome) {
  std::erase_if(troubles_, [&](const auto& entry) {
    return entry.first == job || !dossiers_.all().contains(entry.first);
  });
  if (!outcome) {
    troubles_[job] = outcome.error();
    return round_timer_.set_within(pause_after_failure);
  }
  round_timer_.set_within(items.attempts.size() == Page::most_attempts ? 0s : round_pause);
  const auto found = dossiers_.all().find(job);
  if (found == dossiers_.all().end()) return;
  Dossier& dossier = found->second;
  dossier.is_opened = true;
  for (const Items::Item& item : items.attempts) dossier.written[item.attempt] = item.standing;
  dossiers_.let_go(dossier, items);
}

Written Scribe::answer(const AskWritten& question) const {
  const auto found = dossiers_.all().find(question.job);
  if (found == dossiers_.all().end()) return {.job = question.job, .lacking = question.held};
  const Dossier& dossier = found->second;
  Written answer{question.job};
  for (const Items::Item& item : question.held.attempts) {
    if (dossier.has_written(item)) {
      answer.written.attempts.push_back(item);
    } else if (!dossier.holds(item) && dossiers_.held() < Dossiers::most_held) {
      answer.lacking.attempts.push_back(item);
    }
  }
  answer.written.has_reckoning = question.held.has_reckoning && dossier.closed;
  answer.lacking.has_reckoning = question.held.has_reckoning && !dossier.closed && !dossier.reckoning;
  return answer;
}

// In the order of their keys, so that one which ends between two answers is not passed over.
Unwritten Scribe::answer(const Inquiry& inquiry) const {
  Unwritten answer{book_ != nullptr ? book_->shelfmark() : Shelfmark()};
  if (!troubles_.empty()) answer.trouble = troubles_.begin()->second;
  std::size_t count = 0;
  for (const auto& [job, dossier] : dossiers_.all()) {
    if (job < inquiry.from.first || (inquiry.job != 0 && inquiry.job != job.number)) continue;
    if (dossier.closed && dossier.running.empty() && dossier.ended.empty() && dossier.roll.empty()) continue;
    Page& page = answer.pages.emplace_back(Page{dossier.job});
    const Attempt::Key from = job == inquiry.from.first ? inquiry.from.second : Attempt::Key();
    if (inquiry.is_of_roll) {
      for (auto each = dossier.roll.lower_bound(Pid{from.first}); each != dossier.roll.end(); ++each) {
        if (++count > Page::most_attempts) {
          answer.next = {job, each->second.attempt.key()};
          return answer;
        }
        page.attempts.emplace_back(each->second.attempt).age(timers_.now() - each->second.heard);
      }
      continue;
    }
    auto running = dossier.running.lower_bound(from);
    auto ended = dossier.ended.lower_bound(from);
    while (running != dossier.running.end() || ended != dossier.ended.end()) {
      const bool is_running =
          ended == dossier.ended.end() || (running != dossier.running.end() && running->first < ended->first);
      Attempt next = is_running ? (running++)->second.as_of(timers_.now()) : (ended++)->second.attempt;
      if (++count > Page::most_attempts) {
        answer.next = {job, next.key()};
        return answer;
      }
      page.attempts.push_back(std::move(next));
    }
  }
  return answer;
}

void Scribe::inquire(const Inquiry& inquiry, std::function<void(Result<Unwritten>)> done) {
  const std::uint64_t token = ++last_token_;
  Inquirer& inquirer = inquirers_[token];
  inquirer.inquiry = inquiry;
  inquirer.done = std::move(done);
  inquirer.patience.emplace(timers_, [this, token] { finish(token, fail(Error::unavailable)); });
  inquirer.patience->set(patience);
  send(token, inquiry);
}

void Scribe::send(std::uint64_t token, const Inquiry& inquiry) {
  if (const NodeId scribe = scribe_of(roster_); scribe != no_node)
    post_.send(scribe, Ask{token, inquiry}, Urgency::prompt, Bearing::none());
}

void Scribe::finish(std::uint64_t token, Result<Unwritten> result) {
  if (const auto inquirer = inquirers_.extract(token)) inquirer.mapped().done(std::move(result));
}

}  // namespace vproc::history

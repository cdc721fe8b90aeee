#include "streams/holder/holdings.h"

#include <sys/stat.h>

#include "base/callbacks.h"
#include "base/invariant.h"
#include "streams/home/arbiter.h"
#include "streams/marks.h"

namespace vproc::streams {
namespace {

// Credit must not outlive its use: a pipe in the kernel can lose its last reader with no word to its home.
constexpr Duration credit_life = 50ms;
constexpr Duration count_patience = 250ms;

}  // namespace

Holding::Holding(Holdings& holdings, const Reference& to)
    : Description(to.is_file ? Kind::file : Kind::pipe, to.readable, to.writable, false),
      owner(&holdings),
      reference(to) {
  // A damaged image may have named this end before it was made.
  if (Holding* impostor = std::exchange(owner->holdings_[reference.end], this)) impostor->owner = nullptr;
}

Holding::~Holding() {
  if (owner == nullptr) return;
  owner->holdings_.erase(reference.end);
  if (may_close || !owner->put_off_close(*this)) owner->close(reference);
}

Holdings::Holdings(Roster& roster, Timers& timers, Post& post, Barrier& barrier, Homes& homes)
    : roster_(roster), timers_(timers), post_(post), homes_(homes), count_timer_(timers, [this] {
        stall_counts();
      }) {
  homes.on_local_reply([this](Reply reply) { on_reply(std::move(reply)); });
  post.on<Reply>([this](Incarnation, Reply reply) { on_reply(std::move(reply)); });
  post.on<Held>([this](Incarnation, Held message) { drop_hold(message.token); });
  post.on<ClosingSlowly>([this](Incarnation, ClosingSlowly message) { on_slow_close(message.token); });
  post.on<Redirect>([this](Incarnation, Redirect message) { on_redirect(message); });
  post.on<Ready>([this](Incarnation, Ready message) {
    if (Holding* holding = find(message.end)) holding->waiters.wake_all();
  });
  post.on<RecallCredit>([this](Incarnation from, RecallCredit message) {
    if (Holding* holding = find({message.stream, Direction::out})) {
      holding->is_recalled = true;
      on_credit_recalled(*holding);
    }
    post_.send(from, CreditReturned{message.stream});
  });
  post.on<Assurance>([this](Incarnation, Assurance message) {
    Holding* holding = find({message.stream, Direction::in});
    if (holding != nullptr) holding->assurance = std::make_unique<Assurance>(std::move(message));
  });
  post.on<Warning>([this](Incarnation from, Warning message) {
    if (Holding* holding = find({message.stream, Direction::in})) holding->assurance.reset();
    post_.send(from, Warned{message.stream}, Urgency::prompt, Bearing::none());
  });
  post.on<Rehomed>([this](Incarnation, Rehomed message) {
    if (Holding* holding = find(message.end)) return readdress(*holding, message.address);
    RARE("streams: a release is repeated at a new home");
    send_release(message.end, message.address.home);
  });
  post.on<ClaimNoted>([this](Incarnation, ClaimNoted message) {
    const auto hold = holds_.find(message.token);
    if (message.view != roster_.view().number || hold == holds_.end()) return;
    if (!hold->second.is_new) return drop_hold(message.token);
    if (hold->second.on_noted) std::exchange(hold->second.on_noted, nullptr)();
  });
  post.on<Locked>([this](Incarnation, Locked message) {
    if (Holding* holding = find(message.end)) holding->reference.note_lock(message.is_locked);
  });
  post.on<Lost>([this](Incarnation, Lost message) { on_lost(message); });
  roster.on_change([this](const ViewChange&) { on_view_change(); });
  // What a dead node passed to us must be counted as ours before it stops being counted as theirs.
  barrier.add_participant([this](Barrier::Done done) {
    const auto noted = after_all(holds_.size() + 1, std::move(done));
    for (auto& [token, hold] : holds_) {
      if (hold.unlock == OpenHold::Unlock::slow || hold.is_let_go) {
        noted();
      } else {
        hold.on_noted = noted;
      }
    }
    noted();
  });
}

Holdings::~Holdings() {
  for (const auto& [end, holding] : holdings_) holding->owner = nullptr;
}

std::vector<NodeId> Holdings::homes_of_files(JobId job) const {
  absl::btree_set<NodeId> nodes;
  for (const auto& [end, holding] : holdings_) {
    const Reference& file = holding->reference;
    if (file.job == job && file.type == S_IFREG && file.failure == 0) nodes.insert(file.address.home.node);
  }
  return {nodes.begin(), nodes.end()};
}

Holding* Holdings::find(const End& end) const {
  const auto found = holdings_.find(end);
  return found == holdings_.end() ? nullptr : found->second;
}

std::optional<JobId> Holdings::exporter_of(const End& end) const {
  const Holding* holding = find(end);
  if (holding == nullptr || !holding->has_been_exported) return std::nullopt;
  return holding->reference.job;
}

absl::btree_set<JobId> Holdings::exporters_of_read_ends() const {
  absl::btree_set<JobId> jobs;
  for (const auto& [end, holding] : holdings_) {
    if (holding->has_been_exported && !holding->reference.is_file && end.side == Direction::in)
      jobs.insert(holding->reference.job);
  }
  return jobs;
}

Stream Holdings::add(Reference reference) {
  reference.address = {roster_.self()};
  return std::make_shared<Holding>(*this, reference);
}

Stream Holdings::share(const Reference& reference) {
  Holding* known = find(reference.end);
  auto holding = known != nullptr ? known->shared_from_this() : std::make_shared<Holding>(*this, reference);
  holding->may_close = false;
  holding->reference.is_locked |= reference.is_locked;
  holding->reference.is_jobs_log |= reference.is_jobs_log;
  holding->reference.is_in_mid_write |= reference.is_in_mid_write;
  if (known == nullptr) {
    holding->hold = next_token_++;
    holds_[holding->hold].is_new = true;
    send_hold(holding->hold, *holding);
  }
  if (watched_ && holds_.contains(holding->hold)) watched_->push_back(holding->hold);
  if (watched_ && reference.sent.token != 0) watched_arrivals_.push_back(on_arrival(reference));
  return holding;
}

Stream Holdings::share_here(Reference reference, std::uint32_t moves) {
  reference.address = {roster_.self(), moves};
  return share(reference);
}

// The end of a file, SIGPIPE and the release of a lock may be the doing of any of the job's processes that
// had the end here.
bool Holdings::put_off_close(const Holding& closed) {
  const Reference& reference = closed.reference;
  const Debt debt = end_of_backlog(reference.job);
  if (!must_wait(reference.job, debt, watched_.has_value())) return false;
  const auto home = homes_.find(reference.end.stream);
  if (home != nullptr && homes_.is_used_only_here(*home)) {
    home->add_debt(reference.job, debt);
    return false;
  }
  auto kept = std::make_shared<Holding>(*this, reference);
  kept->hold = closed.hold;
  kept->may_close = true;
  kept->was_given_to_program = closed.was_given_to_program;
  const auto late = std::make_shared<LateClose>(
      LateClose{reference.job, debt, std::move(kept), reference.is_locked, watched_.has_value()});
  if (watched_) watched_closes_.push_back(late);
  if (closed.was_given_to_program) {
    std::erase_if(programs_closes_, [](const auto& known) { return known.expired(); });
    programs_closes_.push_back(late);
  }
  close_when_due(late);
  return true;
}

// Neither a drain nor an exit waits for a silent client here. The exit may be SIGKILL's, and has dealt with
// its own debt.
bool Holdings::must_wait(JobId job, Debt debt, bool is_for_exit) const {
  if (debt == 0) return false;
  const Backlogs::Standing standing = homes_.backlogs->standing(job, debt);
  if (standing == Backlogs::Standing::stalled) return !is_for_exit && !roster_.is_draining(roster_.here());
  return standing == Backlogs::Standing::pending;
}

void Holdings::close_when_due(const std::shared_ptr<LateClose>& late) {
  if (late->holding == nullptr) return;
  if (must_wait(late->job, late->debt, late->is_for_exit))
    return homes_.backlogs->await(late->job, late->debt, [this, late] { close_when_due(late); });
  if (!late->is_for_exit) return late->holding.reset();
  const auto end = [late] {
    late->is_done = true;
    for (const auto& done : std::exchange(late->on_done, {})) done();
  };
  const KernelHooks::Confirm closed = watch([&] { late->holding.reset(); });
  if (closed == nullptr) return end();
  closed(end);
}

// The job's agent gives a read end back before it tells of an exit, and at once if the program has the
// kernel's own. So that close is no part of the exit, though the exit must not be reported before it.
void Holdings::take_over_closes(JobId job) {
  for (const auto& known : decltype(programs_closes_)(programs_closes_)) {
    const auto late = known.lock();
    if (late == nullptr || late->job != job) continue;
    const bool was_for_exit = std::exchange(late->is_for_exit, true);
    if (was_for_exit || (late->holding != nullptr && must_wait(job, late->debt, true))) {
      watched_closes_.push_back(late);
    } else {
      late->is_done = true;
      late->holding.reset();  // What that sends is watched with the rest of this exit.
    }
  }
}

void Holdings::close(const Reference& reference) {
  if (watched_ && reference.is_close_awaited()) {
    for (const auto& [token, hold] : holds_) {
      if (hold.is_let_go && hold.unlocks_for == reference.job) watched_->push_back(token);
    }
  }
  const Incarnation home = reference.address.home;
  const bool ends_lock = reference.is_still_locked && reference.failure != damaged_file;
  if (ends_lock && !roster_.is_alive(home)) on_damaged(reference.job);
  if (reference.is_locked && home != roster_.self() && roster_.is_alive(home)) {
    const Token token = next_token_++;
    if (watched_) watched_->push_back(token);
    holds_[token] = {.end = reference.end,
                     .home = home,
                     .unlocks_for = reference.job,
                     .ends_lock = ends_lock,
                     .unlock = OpenHold::Unlock::asked};
    if (ends_lock) holds_[token].on_answer.push_back(expect_damage(reference.job));
    return post_.send(home, Release{reference.end, token, next_token_});
  }
  if (reference.is_locked && home == roster_.self()) {
    const Token token = next_token_++;
    if (watched_) watched_->push_back(token);
    holds_[token] = {
        .end = reference.end, .home = home, .unlocks_for = reference.job, .unlock = OpenHold::Unlock::asked};
    return homes_.release(home, {reference.end, token, next_token_});
  }
  const bool is_reader = reference.type == S_IFIFO && reference.readable;
  if (!is_reader || !roster_.is_alive(home)) return send_release(reference.end, home);
  const auto pipe = home == roster_.self() ? homes_.find(reference.end.stream) : nullptr;
  if (pipe != nullptr && pipe->account.creditors.empty()) return send_release(reference.end, home);
  const Token token = next_token_++;
  if (watched_) watched_->push_back(token);
  holds_[token] = {.end = reference.end, .home = home, .unlocks_for = reference.job};
  if (home == roster_.self()) return homes_.release(home, {reference.end, token, next_token_});
  post_.send(home, Release{reference.end, token, next_token_});
}

void Holdings::send_hold(Token token, const Holding& holding) {
  const Incarnation home = holding.reference.address.home;
  const Hold message{token, holding.reference.end};
  if (holding.reference.failure != 0) return drop_hold(token);
  OpenHold& open = holds_[token];
  open.end = message.end;
  open.home = home;
  if (!roster_.is_alive(home)) return send_claim(token, holding);
  if (home == roster_.self()) return homes_.hold(home, message);
  post_.send(home, message);
}

void Holdings::send_claim(Token token, const Holding& holding) {
  const Reference& reference = holding.reference;
  Claim claim{token, roster_.view().number, reference.end, reference.address.moves};
  if (const OpenHold& hold = holds_.at(token); hold.is_new)
    claim.kind = roster_.is_alive(hold.home) ? Claim::Kind::of_open_hold : Claim::Kind::of_newcomer;
  // A node that has never had an answer has read nothing. If the home lost one on its way here, the assurance
  // of the pipe's heir lists that request as served.
  claim.is_assured = holding.is_assured() || (!holding.last_answer && !reference.is_in_mid_write);
  for (const Token request : holding.unanswered) {
    const OpenRequest& open = requests_.at(request);
    const auto call = open.call.lock();
    if (!S_ISREG(reference.type) || call == nullptr || !is_with_dead_home(open)) continue;
    if (call->operation<Write>() != nullptr)
      claim.writes.emplace_back(request,
                                call->operation<Write>()->data.substr(call->result.count, telling_start));
  }
  post_.send(arbiter_of(roster_, reference.end.stream), claim);
}

// Unless it is claiming already, or its Hold is on the way to a former home that will redirect it.
void Holdings::claim(Holding& holding) {
  if (holds_.contains(holding.hold)) return;
  holding.hold = next_token_++;
  send_hold(holding.hold, holding);
}

void Holdings::send_release(const End& end, Incarnation home) {
  if (home == roster_.self()) return homes_.release(home, {end, 0, next_token_});
  post_.send(home, Release{end, 0, next_token_});
}

KernelHooks::Confirm Holdings::watch(const std::function<void()>& action) {
  watched_.emplace();
  action();
  KernelHooks::Confirm watched = take_watched();
  watched_.reset();
  return watched;
}

KernelHooks::Confirm Holdings::take_watched() {
  std::vector<Token> tokens = std::exchange(*watched_, {});
  if (tokens.empty() && watched_closes_.empty() && watched_arrivals_.empty()) return nullptr;
  return [this, tokens = std::move(tokens), closes = std::exchange(watched_closes_, {}),
          arrivals = std::exchange(watched_arrivals_, {})](std::function<void()> done) {
    const auto one_less = after_all(closes.size() + 1, std::move(done));
    for (const std::shared_ptr<LateClose>& close : closes) {
      if (close->is_done) {
        one_less();
      } else {
        close->on_done.push_back(one_less);
      }
    }
    confirm(tokens, one_less);
  };
}

KernelHooks::Confirm Holdings::unconfirmed(JobId job) {
  std::vector<Token> tokens;
  for (const auto& [token, hold] : holds_) {
    const Holding* holding = find(hold.end);
    if (hold.is_new && holding != nullptr && holding->reference.job == job) tokens.push_back(token);
  }
  if (tokens.empty()) return nullptr;
  return [this, tokens = std::move(tokens)](std::function<void()> done) { confirm(tokens, std::move(done)); };
}

void Holdings::watch_unlocks(JobId job) {
  if (watched_) take_over_closes(job);
  for (const auto& [token, hold] : holds_) {
    if (watched_ && hold.unlocks_for == job) watched_->push_back(token);
  }
}

KernelHooks::Confirm Holdings::take_watched_unlocks() {
  const auto is_unlock = [this](Token token) {
    const auto hold = holds_.find(token);
    return hold != holds_.end() && hold->second.unlock != OpenHold::Unlock::none;
  };
  const bool has_unlock = watched_ && (std::ranges::any_of(*watched_, is_unlock) ||
                                       std::ranges::any_of(watched_closes_, &LateClose::is_of_lock));
  return has_unlock ? take_watched() : nullptr;
}

// The home has the release, so its death can no longer end the lock early.
void Holdings::on_slow_close(Token token) {
  const auto found = holds_.find(token);
  if (found == holds_.end()) return;
  OpenHold& hold = found->second;
  hold.unlock = OpenHold::Unlock::slow;
  hold.ends_lock = false;
  if (hold.on_noted) std::exchange(hold.on_noted, nullptr)();
}

Token Holdings::await_let_go(JobId job, Incarnation source) {
  holds_[next_token_] = {.home = source, .unlocks_for = job, .is_let_go = true};
  return next_token_++;
}

bool Holdings::has_unanswered(JobId job, Token closed_before, Token arrived_before) const {
  return std::ranges::any_of(holds_, [&](const auto& entry) {
    const auto& [token, hold] = entry;
    return hold.unlocks_for == job && hold.unlock != OpenHold::Unlock::slow &&
           token < (hold.is_let_go ? arrived_before : closed_before);
  });
}

bool Holdings::has_slow_unlock(JobId job) const {
  return std::ranges::any_of(holds_,
                             [job](const auto& entry) { return entry.second.is_slow_unlock_of(job); });
}

void Holdings::give_up_slow_unlocks(JobId job) {
  std::vector<Token> slow;
  for (const auto& [token, hold] : holds_) {
    if (hold.is_slow_unlock_of(job)) slow.push_back(token);
  }
  for (const Token token : slow) drop_hold(token);
}

void Holdings::confirm(const std::vector<Token>& tokens, std::function<void()> done) {
  const auto answered = after_all(tokens.size() + 1, std::move(done));
  for (const Token token : tokens) {
    const auto hold = holds_.find(token);
    if (hold == holds_.end()) {
      answered();
    } else {
      hold->second.on_answer.push_back(answered);
    }
  }
  answered();
}

void Holdings::drop_hold(Token token) {
  const auto hold = holds_.extract(token);
  if (!hold) return;
  if (hold.mapped().on_noted) hold.mapped().on_noted();
  for (const auto& answered : hold.mapped().on_answer) answered();
}

void Holdings::ask(const std::shared_ptr<Call>& call, Waiters& waiters) {
  auto holding = std::static_pointer_cast<Holding>(call->stream);
  if (holding->reference.failure != 0) return call->end(holding->reference.failure);
  open({call, std::move(holding), &waiters, call->job});
}

void Holdings::deliver(JobId job, std::shared_ptr<Holding> holding, Debt after, Debt last) {
  if (holding->reference.failure != 0) return keeper_->on_delivered(job, last);
  if (holding->reference.is_file) count_timer_.set_within(count_patience);
  open({.holding = std::move(holding), .waiters = nullptr, .job = job, .after = after, .last = last});
}

void Holdings::open(OpenRequest request) {
  const Token token = next_token_++;
  const Incarnation home = request.holding->reference.address.home;
  request.holding->unanswered.insert(token);
  requests_.emplace(token, std::move(request));
  if (roster_.is_alive(home)) send_request(token);
}

// A count of what was read from a file waits for a file system, which must not hold up SIGKILL.
void Holdings::stall_counts() {
  std::vector<std::pair<JobId, Debt>> overdue;
  for (const auto& [token, request] : requests_) {
    if (request.last == 0 || !request.holding->reference.is_file) continue;
    if (token < overdue_) {
      overdue.emplace_back(request.job, request.last);
    } else {
      count_timer_.set_within(count_patience);
    }
  }
  overdue_ = next_token_;
  for (const auto& [job, last] : overdue) keeper_->on_stalled(job, last, true);
}

std::vector<Assurance> Holdings::assurances_of_dead_homes() const {
  std::vector<Assurance> all;
  for (const auto& [end, holding] : holdings_) {
    if (holding->is_assured() && !roster_.is_alive(holding->reference.address.home))
      all.push_back(*holding->assurance);
  }
  return all;
}

bool Holdings::has_call_in_flight(const Holding& holding) const {
  return std::ranges::any_of(holding.unanswered,
                             [this](Token token) { return requests_.at(token).last == 0; });
}

bool Holdings::was_just_answered(const Holding& holding) const {
  return holding.last_answer && timers_.now() - *holding.last_answer <= credit_life;
}

std::size_t Holdings::credit_left(const Holding& holding) const {
  if (holding.is_recalled || holding.reference.failure != 0 || !was_just_answered(holding)) return 0;
  return holding.credit - std::min<std::size_t>(holding.credit, holding.written_behind);
}

bool Holdings::is_with_dead_home(const OpenRequest& open) const {
  return open.home != Incarnation{} && !roster_.is_alive(open.home);
}

void Holdings::send_request(Token token) {
  OpenRequest& open = requests_.at(token);
  const Reference& reference = open.holding->reference;
  const Incarnation home = reference.address.home;
  const auto call = open.call.lock();
  open.is_repeat |= is_with_dead_home(open);
  Request request{token,          reference.end.stream, Keep{}, *open.holding->unanswered.begin(),
                  open.is_repeat, open.holding->window};
  if (open.last != 0) {
    request.operation = keeper_->delivery(open.job, open.after, open.last);
  } else if (call != nullptr) {
    request.operation = call->next_request();
    if (home == roster_.self() && call->operation<Write>() != nullptr && call->caller != Pid{})
      request.writer = call->caller;
    request.rest = call->rest;
    request.heeds_mode = call->task.heeds_mode;
    request.clients_log = word_on_clients_log(*call);
    if (reference.is_file) request.family = family_of(call->caller);
  } else if (!open.is_repeat) {
    return on_reply({token});
  }
  open.home = home;
  if (home == roster_.self()) return homes_.serve(home, std::move(request));
  post_.send(home, request);
}

std::optional<Holdings::OpenRequest> Holdings::take_request(Token token) {
  auto request = requests_.extract(token);
  if (!request) return std::nullopt;
  request.mapped().holding->unanswered.erase(token);
  return std::move(request.mapped());
}

void Holdings::on_reply(Reply reply) {
  const auto found = requests_.find(reply.token);
  if (found == requests_.end()) return;
  if (found->second.last != 0 && reply.answer.error == out_of_turn) return on_overtaking(reply.token);
  const auto open = take_request(reply.token);
  Holding& holding = *open->holding;
  holding.last_answer = timers_.now();
  holding.credit = reply.answer.credit.value_or(Credit{}).bytes;
  holding.is_credit_exact = reply.answer.credit.value_or(Credit{}).is_exact;
  if (!reply.answer.loan.empty()) loan_(open->job, open->holding, reply.answer);
  if (open->last != 0) {
    // Whoever can still read a lost stream is killed, so it is for nobody to say that its output is missing.
    if (reply.answer.error != 0) on_lost({holding.reference.end, reply.answer.error});
    keeper_->on_delivered(open->job, open->last);
    return resume_requests(holding);
  }
  const auto call = open->call.lock();
  if (call == nullptr) return;
  if (const auto* read = call->operation<Read>(); read != nullptr && !reply.answer.is_wait())
    holding.reference.is_in_mid_write = may_end_in_mid_write(*read, reply.answer.data);
  if (reply.answer.is_wait() && !reply.answer.is_held_up() && !reply.answer.kept_as)
    holding.reference.is_in_mid_write = false;  // The pipe is dry.
  // News of a later home can overtake this one's last reply, and that home knows of no waiters.
  if (reply.answer.is_wait() && open->home != open->holding->reference.address.home)
    return call->move_to(Call::Stage::ready);
  call->accept(std::move(reply.answer), *open->waiters);
}

// A stretch has reached a new home ahead of one that went to the old. It is sent again once that is answered.
void Holdings::on_overtaking(Token token) {
  RARE("streams: a stretch of a backlog overtakes one that was redirected");
  OpenRequest& open = requests_.at(token);
  open.home = {};
  Holding& holding = *open.holding;
  const auto is_earlier_stretch = [&](Token other) { return other < token && requests_.at(other).last != 0; };
  if (std::ranges::none_of(holding.unanswered, is_earlier_stretch)) resume_requests(holding);
}

void Holdings::on_redirect(const Redirect& redirect) {
  if (const auto request = requests_.find(redirect.token); request != requests_.end()) {
    const std::shared_ptr<Holding> holding = request->second.holding;
    request->second.home = {};  // It keeps its token, since it may be a repetition.
    readdress(*holding, redirect.address);
    resume_requests(*holding);
  } else if (const auto hold = holds_.find(redirect.token); hold != holds_.end()) {
    Holding* found = find(hold->second.end);
    if (hold->second.unlocks_for) {  // A release, which an exit may be waiting for.
      hold->second.home = redirect.address.home;
      if (found != nullptr || !roster_.is_alive(hold->second.home)) return drop_hold(redirect.token);
      return post_.send(hold->second.home, Release{hold->second.end, redirect.token, next_token_});
    }
    if (found == nullptr) return drop_hold(redirect.token);
    const std::shared_ptr<Holding> holding = found->shared_from_this();
    if (redirect.address.moves > holding->reference.address.moves)
      holding->reference.address = redirect.address;
    send_hold(redirect.token, *holding);
    holding->waiters.wake_all();
    resume_requests(*holding);
  }
}

void Holdings::readdress(Holding& holding, const Address& address) {
  if (address.moves <= holding.reference.address.moves) return;
  holding.reference.address = address;
  holding.waiters.wake_all();
  if (!roster_.is_alive(address.home)) claim(holding);
  resume_requests(holding);
}

// Deals with the requests that a dead or former home has left unanswered, once it is known what became of the
// stream. Its present home knows which of them were served.
void Holdings::resume_requests(Holding& holding) {
  const Reference& reference = holding.reference;
  if (reference.failure == 0 && !roster_.is_alive(reference.address.home)) return;
  const std::shared_ptr<Holding> kept = holding.shared_from_this();
  for (const Token token : absl::btree_set<Token>(holding.unanswered)) {
    const auto open = requests_.find(token);
    if (open == requests_.end()) continue;
    if (reference.failure != 0) {
      on_reply({token, {.error = reference.failure}});
    } else if (!roster_.is_alive(open->second.home)) {
      send_request(token);
    }
  }
}

void Holdings::on_lost(const Lost& lost) {
  Holding* holding = find(lost.end);
  if (holding == nullptr || holding->reference.failure != 0) return;
  holding->reference.failure = lost.error == damaged_file ? damaged_file : lost_stream;
  if (lost.error == damaged_file) on_damaged(holding->reference.job);
  holding->waiters.wake_all();
  resume_requests(*holding);
}

void Holdings::on_view_change() {
  std::vector<Token> stale;  // The claims of earlier views are among these, since they name the dead home.
  for (const auto& [token, hold] : holds_) {
    if (!roster_.is_alive(hold.home)) {
      stale.push_back(token);
    } else if (const Holding* holding = find(hold.end); hold.is_new && holding != nullptr) {
      send_claim(token, *holding);
    }
  }
  for (const Token token : stale) {
    const Holding* holding = find(holds_.at(token).end);
    if (holding != nullptr && holding->hold == token) {
      send_hold(token, *holding);
    } else {
      if (holds_.at(token).ends_lock) on_damaged(*holds_.at(token).unlocks_for);
      drop_hold(token);
    }
  }
  std::vector<std::shared_ptr<Holding>> all;
  for (const auto& [end, holding] : holdings_) all.push_back(holding->shared_from_this());
  for (const std::shared_ptr<Holding>& holding : all) {
    holding->credit = 0;  // Its readers may have been reported dead.
    if (holding->window != 0) on_credit_recalled(*holding);
    if (!roster_.is_alive(holding->reference.address.home)) claim(*holding);
    resume_requests(*holding);
  }
}

}  // namespace vproc::streams

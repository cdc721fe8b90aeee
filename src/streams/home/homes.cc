#include "streams/home/homes.h"

#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <climits>

#include "base/callbacks.h"
#include "base/invariant.h"
#include "streams/marks.h"

namespace vproc::streams {
namespace {

constexpr std::size_t few_watchers = 4;
constexpr Duration turn_patience = 20ms;
// Both count the seconds in which this node has run, so that a stall of the cluster uses up neither.
constexpr int forward_life = 20;
constexpr int linger = 2;

bool is_for_intake(const Request& request) {
  const auto* read = std::get_if<Read>(&request.operation);
  return read != nullptr && read->takes_ahead;
}

// A locked file could no longer be sent there.
bool needs_keeper(const Operation& operation) {
  const auto* call = std::get_if<FileCall>(&operation);
  return std::holds_alternative<Write>(operation) || std::holds_alternative<Lock>(operation) ||
         (call != nullptr && !call->only_looks());
}

std::size_t bytes_in(const Operation& operation) {
  if (const auto* call = std::get_if<FileCall>(&operation)) return call->data.size();
  const auto* write = std::get_if<Write>(&operation);
  return write != nullptr ? write->data.size() : 0;
}

Direction opposite(Direction side) { return side == Direction::in ? Direction::out : Direction::in; }

}  // namespace

Direction side_of(const Operation& operation) {
  if (const auto* await = std::get_if<Await>(&operation);
      await != nullptr && await->direction != Direction::in)
    return Direction::out;
  return std::holds_alternative<Write>(operation) ? Direction::out : Direction::in;
}

bool adds_bytes(const Operation& operation) {
  const auto* call = std::get_if<FileCall>(&operation);
  if (call == nullptr) return std::holds_alternative<Write>(operation);
  return call->kind == FileCall::Kind::write || call->kind == FileCall::Kind::set_aside;
}

bool may_end_in_mid_write(const Read& read, std::string_view data) {
  return data.size() == read.limit && data.size() < PIPE_BUF && !data.ends_with('\n');
}

Homes::Homes(Roster& roster, Timers& timers, Post& post, Barrier& barrier, std::size_t memory_budget)
    : roster_(roster),
      timers_(timers),
      post_(post),
      barrier_(barrier),
      deputies_(roster, timers, post, jobs_with_programs),
      read_ahead_(timers),
      exposure_(roster, timers, post, std::bind_front(&Homes::find, this)),
      memory_budget_(memory_budget),
      turn_timer_(timers,
                  [this] {
                    for (const StreamId& id : std::exchange(turns_taken_, {})) {
                      if (const auto pipe = find(id)) wake_for_pipe(*pipe, true);
                    }
                  }),
      forward_timer_(timers, [this] { age_forwards(); }),
      linger_timer_(timers, [this] {
        if (--seconds_to_linger_ > 0) linger_timer_.set(1s);
      }) {
  post.on<Request>([this](Incarnation from, Request request) { serve(from, std::move(request)); });
  post.on<Hold>([this](Incarnation from, Hold message) {
    hold(from, message);
    on_held(message.end.stream);
  });
  post.on<Release>([this](Incarnation from, Release message) { release(from, message); });
  post.on<CreditReturned>([this](Incarnation from, CreditReturned message) {
    const auto pipe = find(message.stream);
    if (pipe == nullptr) return;
    pipe->account.creditors.erase(from);
    recall_credit(*pipe);
  });
  post.on<StillReading>([this](Incarnation from, StillReading message) {
    if (const auto pipe = find(message.stream)) note_reader(*pipe, from, message.view);
  });
  roster.on_change([this](const ViewChange&) { on_view_change(); });
}

void Homes::on_view_change() {
  bool needs_muster = false;
  for (const auto& [id, home] : homes_) {
    note_ghosts(*home);
    review_readers(*home);
    needs_muster |= home->moves == 0 && !home->ghosts.empty();
    // The view cannot settle while a close waits for a dead node's credit.
    if (!home->open && !home->unanswered_closes.empty()) recall_credit(*home);
  }
  if (needs_muster && roster_.last_loss() == roster_.view().number) muster_for_ghosts();
}

void Homes::muster_for_ghosts() {
  if (std::exchange(mustered_for_, roster_.view().number) == roster_.view().number) return;
  barrier_.musters().await(roster_.view().number, [this] {
    for (const auto& [id, home] : Table(homes_)) drop_dead_holders(*home);
  });
}

std::shared_ptr<Home> Homes::find(const StreamId& id) const {
  const auto found = homes_.find(id);
  return found == homes_.end() ? nullptr : found->second;
}

Home& Homes::add() {
  auto home = std::make_shared<Home>();
  home->id = {roster_.self(), next_serial_++};
  home->holders.in.insert(roster_.self());
  return *homes_.emplace(home->id, home).first->second;
}

void Homes::give_up(Home& home, int error) {
  for (const Direction side : both_sides) {
    for (const Incarnation node : home.holders[side]) post_.send(node, Lost{{home.id, side}, error});
  }
  remove(home);
}

void Homes::remove(Home& home) {
  buffered_ -= home.size();
  if (home.in_kernel) with_inflow_.erase({home.in_kernel->job, home.id});
  answer_closes(home.unanswered_closes);
  std::vector<RequestName> writes;
  for (const auto& [name, write] : far_writes_) {
    if (write.file == home.id) writes.push_back(name);
  }
  for (const RequestName& name : writes) end_far_write(name);
  deputies_.dismiss(home);
  exposure_.forget(home);
  const auto deferred = std::exchange(home.exposure.deferred, {});
  homes_.erase(StreamId(home.id));
  for (const auto& handle : deferred) handle();
}

StreamId Homes::add_pipe(std::string_view contents, bool has_writer, MemoryAccount::Ptr payer) {
  Home& pipe = add();
  pipe.bytes.push(contents);
  pipe.exposure.is_exposed = !contents.empty();
  pipe.charge = Charge(std::move(payer), bytes_per_pipe + contents.size());
  buffered_ += contents.size();
  if (has_writer) pipe.holders.out.insert(roster_.self());
  return pipe.id;
}

StreamId Homes::add_file(OpenFile file) {
  Home& home = add();
  home.open = std::make_unique<OpenFile>(std::move(file));
  return home.id;
}

void Homes::await_keeper(const StreamId& id, std::function<void()> done) {
  const auto home = find(id);
  if (home == nullptr || !home->open->seeks_keeper) return done();
  home->deferred.push_back([=, this] { await_keeper(id, done); });
}

// A supposed lock file is written without its lock. One that a real program may have must stay here.
bool Homes::is_log_again(const OpenFile& file) const {
  return file.is_for_lock && !file.is_locked &&
         !(file.record.is_lent && jobs_with_programs().contains(file.job.id));
}

// A message may be for its earlier stay here, and so does not show that the old home has let go.
bool Homes::is_returning(const Home& home) const {
  return home.moved_from && home.may_have_returned_to(roster_.self());
}

void Homes::serve(Incarnation from, Request request) {
  const auto home = find(request.stream);
  if (home == nullptr) {
    if (!redirect(from, request.token, request.stream)) reply(from, request.token, {.error = lost_stream});
    return;
  }
  if (home->open && from != roster_.self() && !admit_write(*home, from, request)) return;
  if (!home->is_serving() || is_returning(*home))
    return home->deferred.push_back([=, this] { serve(from, request); });
  if (home->moved_from) confirm_arrival(home);  // Nobody learns this address before the old home has let go.
  const auto* delivery = std::get_if<Deliver>(&request.operation);
  // A fetch may be waiting for the very backlog that this is a stretch of.
  if (home->in_kernel && home->in_kernel->fetching != KernelPipe::Fetching::nothing && delivery == nullptr)
    return home->in_kernel->deferred.push_back([=, this] { serve(from, request); });
  // It may have died while this was deferred, and have been reported dead.
  if (!roster_.is_alive(from)) return end_far_write({from, request.token});
  if (answer_repetition(*home, from, request)) return;
  if (!home->open && waits_for_warnings(*home, from, request)) return;
  if (delivery != nullptr && home->account.has_gap_before(from, *delivery))
    return reply(from, request.token, {.error = out_of_turn});
  if (from != roster_.self() && could_show_debt(*home, request.operation))
    return await_debt(home, from, request);
  if (const auto* mode = std::get_if<Blocking>(&request.operation))
    return serve_mode(home, {from, request.token}, *mode);
  if (request.heeds_mode)
    exchange_mode(home, {home->open ? Direction::in : side_of(request.operation)}, [] {});
  if (home->open && std::holds_alternative<Write>(request.operation) && is_log_again(*home->open)) {
    home->open->is_for_lock = false;
    gather_log(home);
  }
  if (home->open && home->open->seeks_keeper && needs_keeper(request.operation))
    return home->deferred.push_back([=, this] { serve(from, request); });
  if (home->open && home->open->log && std::holds_alternative<Lock>(request.operation) &&
      return_log(home, from, [=, this] { serve(from, request); }))
    return;
  if (home->open) return perform_on_file(home, from, std::move(request));
  if (const auto* seek = std::get_if<Seek>(&request.operation);
      seek != nullptr && seek->whence == whence_of_use)
    return reply(from, request.token, {.data = encode(home->account.use)});
  if (delivery != nullptr) return deliver_to_pipe(*home, from, request);
  serve_pipe(home, from, std::move(request));
}

// A file server may keep writes here for long. One of each user's is always taken, so all go on in the end.
bool Homes::admit_write(Home& file, Incarnation from, const Request& request) {
  const std::size_t size = bytes_in(request.operation);
  const RequestName name{from, request.token};
  if (size <= PIPE_BUF || far_writes_.contains(name)) return true;
  const Uid user = file.open->job.uid;
  MemoryAccount& account = memory_of(user);
  const auto is_users = [user](const auto& entry) { return entry.second.charge.payer() == user; };
  if (account.is_full() && !file.open->record.answers.contains(name) &&
      std::ranges::any_of(far_writes_, is_users)) {
    add_watcher(file, Direction::out, from);
    short_of_room_.insert(file.id);
    reply(from, request.token, Answer::held_up());
    return false;
  }
  far_writes_[name] = {file.id, Charge(&account, size)};
  return true;
}

void Homes::end_far_write(const RequestName& name) {
  if (far_writes_.erase(name) == 0) return;
  for (const StreamId& id : std::exchange(short_of_room_, {})) {
    if (const auto file = find(id)) wake_all(*file, Direction::out);
  }
}

// A request that a former home has served must not be told to wait, for its caller would then make it afresh.
bool Homes::answer_repetition(Home& home, Incarnation from, const Request& request) {
  const RequestName name{from, request.token};
  if (home.open) {
    const auto earlier = home.open->record.answers.find(name);
    if (earlier == home.open->record.answers.end()) return false;
    RARE("streams: a file's new home answers a repeated request");
    reply(from, request.token, earlier->second);
    return true;
  }
  const auto last = home.served_elsewhere.find(from);
  if (!request.is_repeat || last == home.served_elsewhere.end() || request.token > last->second) return false;
  if (std::holds_alternative<Deliver>(request.operation)) return false;  // The account knows what it has had.
  if (home.account.loan && home.account.loan->read == name) home.account.loan.reset();
  reply(from, request.token, {.error = lost_answer});
  wake_for_pipe(home);
  return true;
}

void Homes::serve_pipe(const std::shared_ptr<Home>& pipe, Incarnation from, Request request) {
  const Direction side = side_of(request.operation);
  if (pipe->watchers[side].woken == from) pipe->watchers[side].woken.reset();
  if (const auto* read = std::get_if<Read>(&request.operation); read != nullptr && read->collects)
    return give_kept(pipe, from, request);
  if (is_for_intake(request) && !admit_intake(*pipe, from, request)) return;
  if (side == Direction::in && waits_for_loan(*pipe, from, request)) return;
  if (std::holds_alternative<Write>(request.operation) && may_be_broken(*pipe)) {
    review_readers(*pipe);
    add_watcher(*pipe, side, from);
    return reply(from, request.token, Answer::held_up());
  }
  const bool counts = std::holds_alternative<CountInput>(request.operation);
  if (pipe->in_kernel &&
      (side == Direction::out || pipe->bytes.empty() || (counts && pipe->in_kernel->ends.in != nullptr)))
    return perform_in_kernel(pipe, from, std::move(request));
  const std::size_t before = pipe->bytes.size();
  Answer answer = perform_on_pipe(*pipe, request.operation);
  buffered_ += pipe->bytes.size() - before;
  answer_for_pipe(*pipe, from, request, std::move(answer));
}

// A stretch of a backlog exposes the pipe unless it is all counts. One with no output is sent for that
// purpose.
bool Homes::waits_for_warnings(Home& pipe, Incarnation from, const Request& request) {
  if (request.writer && from == roster_.self()) {
    exposure_.note_writer(pipe, *request.writer);
    return false;
  }
  const auto is_count = [](const Deferred& call) {
    return call.output.empty() && (call.bytes_read != 0 || call.ends_loan || call.shares_loan);
  };
  const auto* delivery = std::get_if<Deliver>(&request.operation);
  const bool exposes = std::holds_alternative<Write>(request.operation) ||
                       (delivery != nullptr && !std::ranges::all_of(delivery->calls, is_count));
  const auto has_output = [](const Deferred& call) { return !call.output.empty(); };
  if (exposes && delivery != nullptr && from == roster_.self() &&
      std::ranges::none_of(delivery->calls, has_output))
    return exposure_.holds_up_exit(pipe, request.token, [=, this] { serve(from, request); });
  if (!exposes || exposure_.expose(pipe)) return false;
  RARE("streams: a write waits until a pipe's readers are warned");
  exposure_.expose(pipe, [=, this] { serve(from, request); });
  return true;
}

bool Homes::waits_for_loan(Home& home, Incarnation from, const Request& request) {
  if (!home.account.loan || std::holds_alternative<Deliver>(request.operation)) return false;
  if (is_for_intake(request) && home.account.loan->taken && home.account.loan->read.node == from)
    return false;
  home.is_contended |= from != home.account.loan->read.node;
  add_watcher(home, Direction::in, from);
  reply(from, request.token, Answer::held_up());
  return true;
}

void Homes::answer_for_pipe(Home& pipe, Incarnation to, const Request& request, Answer answer) {
  keep_promise_of_room(pipe, request.operation, answer);
  pipe.charge.set(bytes_per_pipe + pipe.size());
  if (answer.error == EPIPE && pipe.in_kernel) pipe.in_kernel->is_broken = true;
  pipe.account.note_use(to, answer.data.size());
  pipe.exposure.has_given_bytes |= !answer.data.empty();
  answer.credit = give_credit(pipe, to, request.credit);
  lend_from_pipe(pipe, to, request, answer);
  if (auto& loan = pipe.account.loan; is_for_intake(request) && loan && loan->taken) {
    answer.count = *loan->taken;
    *loan->taken += answer.data.size();
  }
  if (answer.is_wait()) add_watcher(pipe, side_of(request.operation), to);
  answer.is_nonblocking = pipe.account.is_nonblocking[side_of(request.operation)];
  if (!answer.is_wait() && !std::holds_alternative<Await>(request.operation) &&
      !std::holds_alternative<CountInput>(request.operation))
    pipe.served[to] = std::max(pipe.served[to], request.token);
  // The rest of that write may be for a reader that cannot know of this read, and must be warned first.
  const auto* read = std::get_if<Read>(&request.operation);
  const auto is_third = [&](Incarnation node) { return node != to && node != roster_.self(); };
  if (read != nullptr && may_end_in_mid_write(*read, answer.data) &&
      std::ranges::any_of(pipe.holders.in, is_third) && !exposure_.expose(pipe)) {
    exposure_.expose(pipe, [this, to, token = request.token, answer] { reply(to, token, answer); });
    return wake_for_pipe(pipe);
  }
  exposure_.review(pipe);
  reply(to, request.token, std::move(answer));
  wake_for_pipe(pipe);
}

bool Homes::is_read_only_here(const Home& home) const {
  const auto is_here = [this](Incarnation node) { return node == roster_.self(); };
  if (!home.is_serving() || home.moved_from || home.account.loan) return false;
  if (!std::ranges::all_of(home.holders.in, is_here)) return false;
  if (home.open)
    return home.has_regular_file() && !home.open->record.is_lent && home.open->copies.deputies.empty();
  return !home.in_kernel || !home.in_kernel->has_real_reader;
}

bool Homes::is_used_only_here(const Home& home) const {
  const auto is_here = [this](Incarnation node) { return node == roster_.self(); };
  return !home.open && !home.in_kernel && is_read_only_here(home) &&
         std::ranges::all_of(home.holders.out, is_here);
}

Backlogs::Standing Homes::debt_standing(const Home& home) const {
  return home.debt == 0 ? Backlogs::Standing::safe : backlogs->standing(home.debtor, home.debt);
}

// That a write to a pipe is taken shows nothing of its readers, since nobody knows how much a pipe holds.
bool Homes::could_show_debt(const Home& home, const Operation& operation) const {
  if (std::holds_alternative<Deliver>(operation) || std::holds_alternative<Blocking>(operation) ||
      !is_in_debt(home))
    return false;
  return home.open || home.in_kernel || home.is_broken() || !std::holds_alternative<Write>(operation);
}

void Homes::await_debt(const std::shared_ptr<Home>& home, Incarnation from, const Request& request) {
  RARE("streams: a request waits for the debts of a home's own readers");
  add_watcher(*home, side_of(request.operation), from);
  reply(from, request.token, Answer::held_up());
  if (home->awaits_debt) return;
  home->awaits_debt = true;
  backlogs->await(home->debtor, home->debt, [this, weak = std::weak_ptr(home)] {
    const auto still_open = weak.lock();
    if (still_open == nullptr) return;
    still_open->awaits_debt = false;
    for (const Direction side : both_sides) wake_all(*still_open, side);
  });
}

// A write that finds room may add this much again, so that none is split before PIPE_BUF.
std::size_t Homes::pipe_capacity(const Home& pipe) const {
  if (is_short_of_memory() || pipe.charge.is_account_full()) return PIPE_BUF;
  return std::max<std::size_t>(pipe.account.capacity, chunk_size);
}

Answer Homes::perform_on_pipe(Home& pipe, const Operation& operation) const {
  const Direction side = side_of(operation);
  const bool is_usable =
      side == Direction::in ? !pipe.bytes.empty() : pipe.bytes.size() < pipe_capacity(pipe);
  const bool is_over = pipe.is_closed(opposite(side));
  const Answer wait{.error = EAGAIN};
  return std::visit(
      Overloaded{[&](const Read& op) {
                   // A pipe of Linux's holds no more than this, so such a read ends where a write ended.
                   const std::size_t limit =
                       op.limit >= chunk_size && is_usable ? pipe.bytes.size_of_pieces(chunk_size) : op.limit;
                   return is_usable || is_over ? Answer{.data = pipe.bytes.take(limit, op.until)} : wait;
                 },
                 [&](const Write& op) {
                   if (is_over) return Answer{.error = EPIPE};
                   if (!is_usable) return wait;
                   const auto taken = std::string_view(op.data).substr(0, pipe_capacity(pipe));
                   pipe.bytes.push(taken);
                   return Answer{.count = taken.size()};
                 },
                 [&](const Await&) {
                   const bool only_the_end = is_over && (side == Direction::out || !is_usable);
                   return is_usable || is_over ? Answer{.count = only_the_end} : wait;
                 },
                 [&](const CountInput&) { return Answer{.count = pipe.bytes.size()}; },
                 [](const Seek&) { return Answer{.error = ESPIPE}; },
                 [](const auto&) { return Answer{.error = ENOTTY}; }},
      operation);
}

void Homes::perform_on_file(const std::shared_ptr<Home>& home, Incarnation from, Request request) {
  const RequestName name{from, request.token};
  if (waits_for_loan(*home, from, request)) return;
  const auto weak = std::weak_ptr(home);
  const auto give = [=, this, side = side_of(request.operation)](Answer answer) {
    if (const auto still_open = weak.lock())
      answer_from_file(*still_open, side, from, name.token, std::move(answer));
  };
  if (home->open->may_be_clients() && heed_client(home, request, give)) return;
  if (std::holds_alternative<Write>(request.operation) && !home->open->copies.deputies.empty()) {
    if (!deputies_.may_begin(home, name, [=, this] { serve(from, request); })) return;
  }
  const bool moves_bytes =
      std::holds_alternative<Read>(request.operation) || std::holds_alternative<Write>(request.operation);
  const auto record = [=, this, oldest = request.oldest, family = request.family](
                          Answer answer, const Deputies::Measured& measured = {}) {
    const auto still_open = weak.lock();
    if (still_open == nullptr) return;
    if (moves_bytes) still_open->account.note_use(from, answer.count + answer.data.size(), family);
    deputies_.await_record(still_open, {name, oldest, std::move(answer), give}, measured);
  };
  const auto done = [record]<class T>(OrErrno<T> result) { record(answer_for(std::move(result))); };
  const auto* read = std::get_if<Read>(&request.operation);
  if (read == nullptr || read->until != Until::newline || !is_read_only_here(*home)) {
    read_ahead_.put_back(*home);
  } else if (read_ahead_.read(home, *read, done, std::bind_front(&Homes::resume, this))) {
    return;
  }
  if (read != nullptr && may_lend(*home, from, *read) && !std::exchange(home->is_contended, false))
    return read_and_lend(home, name, *read, record);
  if (home->open->is_away_from_keeper() && adds_bytes(request.operation))
    return append_from_afar(home, request, record);
  File& file = *home->open->file;
  std::visit(
      Overloaded{
          [&](Read& op) { file.read(std::min<std::size_t>(op.limit, chunk_size), op.until, done); },
          [&](Write& op) {
            if (home->open->copies.deputies.empty())
              return file.write_within(op.terms, std::move(op.data), request.rest, done);
            const auto record_both = [record](const OrErrno<LocatedWrite>& write) {
              if (!write) return record({.error = write.error()});
              record({.count = write->count}, write->found());
            };
            file.write_and_locate(op.terms, std::move(op.data), request.rest, record_both);
          },
          [&](Deliver& op) { deliver_to_file(home, from, op, record); },
          [&](Await& op) { file.check(op.direction, done); }, [&](CountInput&) { file.count_input(done); },
          [&](Seek& op) {
            if (op.whence != whence_of_use) return file.seek(op.offset, op.whence, done);
            if (S_ISFIFO(file.type()) || S_ISSOCK(file.type()))
              return give({.data = encode(home->account.use)});
            // A read that is ahead of this seek must be in the counts, as it is in the offset.
            file.seek(0, SEEK_CUR, [give, weak](const OrErrno<std::uint64_t>& offset) {
              const auto still_open = weak.lock();
              if (still_open == nullptr) return;
              give(offset ? Answer{.count = *offset, .data = encode(still_open->account.use)}
                          : Answer{.error = offset.error()});
            });
          },
          [&](Lock& op) {
            file.lock(op.how, [=, this](const OrErrno<void>& result) {
              const auto still_open = weak.lock();
              if (still_open != nullptr && result) note_lock(*still_open, op.how != LOCK_UN);
              done(result);
            });
          },
          [&](FileCall& op) {
            if (op.kind == FileCall::Kind::read) op.size = std::min<std::uint64_t>(op.size, chunk_size);
            if (op.kind == FileCall::Kind::open_anew) return open_anew(*home, op, give);
            if (op.kind == FileCall::Kind::claim) {
              return file.call(
                  std::move(op), [=, family = request.family](const OrErrno<std::string>& claimed) {
                    if (const auto still_open = weak.lock())
                      still_open->account.note_use(
                          from, decode<Claimed>(claimed.value_or("")).value_or(Claimed{}).size, family);
                    done(claimed);
                  });
            }
            if (!op.only_looks()) return file.call(std::move(op), done);
            file.call(std::move(op),
                      [give](OrErrno<std::string> seen) { give(answer_for(std::move(seen))); });
          },
          [&](AwaitWriter&) {
            file.check_writer([this, from, token = request.token, weak](OrErrno<void> found) {
              if (!weak.expired()) reply(from, token, answer_for(found));
            });
          },
          [&](auto&) { reply(from, request.token, {.error = ENOTTY}); }},
      request.operation);
}

// Other calls wait meanwhile, so the lock outlasts the write. Locating the file then finds its size anew.
void Homes::append_from_afar(const std::shared_ptr<Home>& home, const Request& request,
                             const std::function<void(Answer)>& give) {
  const auto weak = std::weak_ptr(home);
  const auto finish = [=, this](Answer answer) {
    const auto log = weak.lock();
    if (log == nullptr) return;
    log->open->is_fetching = false;
    give(std::move(answer));
    resume(*log);
  };
  home->open->is_fetching = true;
  append_at_keeper(home, request, [=, this](const std::optional<Answer>& answer) {
    const auto log = weak.lock();
    if (log == nullptr) return;
    File& file = *log->open->file;
    const auto* write = std::get_if<Write>(&request.operation);
    file.locate([weak, this](const OrErrno<FilePlace>& place) {
      if (const auto still_open = weak.lock()) deputies_.check_flush(*still_open, place);
    });
    if (answer) {
      const int whence = write != nullptr ? SEEK_END : SEEK_CUR;
      return file.seek(0, whence, [=](const OrErrno<std::uint64_t>&) { finish(*answer); });
    }
    const auto done = [finish]<class T>(OrErrno<T> result) { finish(answer_for(std::move(result))); };
    if (write != nullptr) return file.write_within(write->terms, write->data, request.rest, done);
    file.call(std::get<FileCall>(request.operation), done);
  });
}

void Homes::answer_from_file(Home& home, Direction side, Incarnation to, Token token, Answer answer) {
  if (answer.error == agent_lost)
    answer.error = lost_stream;  // Most readers would take an error for the end.
  const bool waits = answer.is_wait();
  answer.is_nonblocking = home.account.is_nonblocking.in;
  reply(to, token, std::move(answer));
  if (!waits) return;
  add_watcher(home, side, to);
  home.open->file->watch(side, [this, side, weak = std::weak_ptr(find(home.id))] {
    if (const auto still_open = weak.lock()) wake_all(*still_open, side);
  });
}

void Homes::note_lock(Home& file, bool is_locked) {
  if (std::exchange(file.open->is_locked, is_locked) == is_locked) return;
  if (file.open->file != nullptr) file.open->file->note_lock(is_locked);
  for (const Incarnation node : file.holders.in) post_.send(node, Locked{{file.id}, is_locked});
}

void Homes::reply(Incarnation to, Token token, Answer answer) {
  if (to == roster_.self()) return local_reply_({token, std::move(answer)});
  post_.send(to, Reply{token, std::move(answer)});
  end_far_write({to, token});
}

void Homes::add_watcher(Home& home, Direction side, Incarnation node) {
  auto& queue = home.watchers[side].queue;
  if (std::ranges::find(queue, node) == queue.end()) queue.push_back(node);
}

void Homes::wake_all(Home& home, Direction side) {
  const End end{home.id, home.open ? Direction::in : side};
  for (const Incarnation node : std::exchange(home.watchers[side], {}).queue) post_.send(node, Ready{end});
}

bool Homes::is_ready_or_watched(const Home& pipe, Direction side) {
  if (!pipe.in_kernel)
    return side == Direction::in ? !pipe.bytes.empty() : pipe.bytes.size() + PIPE_BUF <= pipe_capacity(pipe);
  if (side == Direction::out && !pipe.in_kernel->inflow.empty()) return false;
  return (side == Direction::in && !pipe.bytes.empty()) || seems_ready_in_kernel(pipe, side);
}

// Waking hundreds of nodes for room that one will take makes them all send their data again. So many
// watchers take turns, each passing the turn on when it asks. One that never does costs `turn_patience`.
void Homes::wake_for_pipe(Home& pipe, bool everyone) {
  if (pipe.in_kernel) pour(pipe);
  for (const Direction side : both_sides) {
    Watchers& watchers = pipe.watchers[side];
    if (everyone) watchers.woken.reset();
    const bool is_lent = side == Direction::in && pipe.account.loan;
    if (watchers.queue.empty() || (is_lent && !pipe.account.loan->taken)) continue;
    const bool is_over = !pipe.in_kernel && pipe.is_closed(opposite(side));
    if (!is_over && !is_ready_or_watched(pipe, side)) continue;
    if (is_lent) {  // Only the Intake would be served.
      const Incarnation borrower = pipe.account.loan->read.node;
      if (std::erase(watchers.queue, borrower) != 0) post_.send(borrower, Ready{{pipe.id, side}});
    } else if (is_over || everyone || watchers.queue.size() <= few_watchers) {
      wake_all(pipe, side);
    } else if (!watchers.woken) {
      watchers.woken = watchers.queue.front();
      watchers.queue.erase(watchers.queue.begin());
      post_.send(*watchers.woken, Ready{{pipe.id, side}});
      turns_taken_.insert(pipe.id);
      turn_timer_.set_within(turn_patience);
    }
  }
}

void Homes::hold(Incarnation from, const Hold& message) {
  // It may have died while this was deferred. With no answer, it can have passed the end to nobody.
  if (!roster_.is_alive(from)) return;
  const auto home = find(message.end.stream);
  if (home == nullptr && redirect(from, message.token, message.end.stream)) return;
  if (home != nullptr && (home->moving_to || is_returning(*home)))
    return home->deferred.push_back([=, this] { hold(from, message); });
  // The holder may have learnt another address since it sent this, and have sent its release there.
  if (home != nullptr && !home->is_heir && home->may_have_returned_to(roster_.self()))
    post_.send(from, Rehomed{message.end, {roster_.self(), home->moves}});
  // Only a copy whose move was given up can come too late, and it never runs. But the kernel's end may
  // be held again, and another process then shares that copy's holding.
  if (home != nullptr && (home->in_kernel || !home->is_closed(message.end.side)))
    home->add_holder(message.end.side, from, message.token);
  if (home != nullptr && home->open) {
    read_ahead_.put_back(*home);
    if (home->open->is_locked) post_.send(from, Locked{message.end, true});
    deputies_.appoint(home);
    if (home->open->record.is_lent) deputies_.refresh(home);
  }
  if (home != nullptr && message.end.side == Direction::in) {
    exposure_.assure(*home, from);
    if (from != roster_.self()) note_reader(*home, from, roster_.view().number);
  }
  const auto confirm = [this, from, token = message.token] { post_.send(from, Held{token}); };
  if (home == nullptr || !home->open) return confirm();
  deputies_.await_first_record(home, confirm);
}

void Homes::release(Incarnation from, const Release& message) {
  const End& end = message.end;
  const auto home = find(end.stream);
  if (home == nullptr) {  // If it has moved, Rehomed will make the holder say so again.
    if (message.token != 0 && !redirect(from, message.token, end.stream))
      post_.send(from, Held{message.token});
    return;
  }
  if (home->moving_to) return home->deferred.push_back([=, this] { release(from, message); });
  home->release(end.side, from, message.next_token);
  if (end.side == Direction::out && !home->holders.out.contains(from)) home->account.creditors.erase(from);
  if (!home->holders.in.contains(from)) {
    home->readers_asked.erase(from);
    home->readers_seen.erase(from);
  }
  if (message.token != 0) home->unanswered_closes.push_back({from, message.token});
  if (!home->holders[end.side].contains(from)) std::erase(home->watchers[end.side].queue, from);
  after_release(*home);
}

// A lock lasts until the kernel has closed its file, so its last holder's close is answered only then.
void Homes::answer_once_closed(Home& home) {
  const auto closes = std::make_shared<std::vector<RequestName>>(std::exchange(home.unanswered_closes, {}));
  closing_.emplace_back(timers_.now() + close_patience, closes);
  close_timer_.set_within(close_patience);
  home.open->file->once_closed(lifetime_.guard([this, closes] { answer_closes(*closes); }));
}

void Homes::answer_closes(std::vector<RequestName>& closes) {
  for (const RequestName& close : std::exchange(closes, {})) post_.send(close.node, Held{close.token});
}

void Homes::tell_of_slow_closes() {
  for (; !closing_.empty() && closing_.front().first <= timers_.now(); closing_.pop_front()) {
    for (const RequestName& close : *closing_.front().second)
      post_.send(close.node, ClosingSlowly{close.token});
  }
  if (!closing_.empty()) close_timer_.set_within(closing_.front().first - timers_.now());
}

void Homes::after_release(Home& home) {
  if (home.open && home.open->file && !home.unanswered_closes.empty() && home.is_closed(Direction::in) &&
      home.is_closed(Direction::out))
    answer_once_closed(home);
  review_readers(home);
  recall_credit(home);
  if (home.in_kernel && home.is_broken()) drop_inflow(home, home.in_kernel->inflow.size());
  const bool has_inflow = home.in_kernel && !home.in_kernel->inflow.empty();
  if (home.in_kernel && home.is_closed(Direction::in)) home.in_kernel->ends.in.reset();
  if (home.in_kernel && home.is_closed(Direction::out) && !has_inflow) home.in_kernel->ends.out.reset();
  if (home.is_closed(Direction::in) && home.is_closed(Direction::out) && !has_inflow) {
    remove(home);
  } else if (!home.open) {
    wake_for_pipe(home);
    if (home.is_stray_at(roster_.self())) stray_pipe_(home.id);
  }
}

void Homes::note_ghosts(Home& home) const {
  const auto note = [&](Incarnation node) {
    if (!roster_.is_alive(node)) home.ghosts.try_emplace(node, roster_.view().number);
  };
  for (const Direction side : both_sides) std::ranges::for_each(home.holders[side], note);
  if (home.account.loan) note(home.account.loan->read.node);
}

// Every Hold comes straight to a home that has never moved, so a muster finds them all. Any other home needs
// the arbiter's word.
void Homes::drop_dead_holders(Home& home) {
  note_ghosts(home);
  if (home.moving_to || home.is_heir || !homes_.contains(home.id)) return;
  std::size_t dropped = 0;
  absl::erase_if(home.ghosts, [&](const auto& ghost) {
    const auto& [node, verdict] = ghost;
    if (home.moves == 0 ? !barrier_.musters().is_over(verdict) : verdict > home.ruled_up_to) return false;
    for (const Direction side : both_sides) dropped += home.holders[side].erase(node);
    return true;
  });
  if (home.moves == 0 && !home.ghosts.empty()) muster_for_ghosts();
  const bool is_lent_to_ghost = home.account.loan && home.ghosts.contains(home.account.loan->read.node);
  if ((!is_lent_to_ghost && !end_loan_of_dead_borrower(home)) || dropped == 0) return;
  RARE("streams: a dead node's holdings are dropped");
  absl::erase_if(home.account.creditors, [this](Incarnation node) { return !roster_.is_alive(node); });
  after_release(home);
}

bool Homes::redirect(Incarnation to, Token token, const StreamId& id) {
  const auto forward = forwards_.find(id);
  if (forward == forwards_.end()) return false;
  RARE("streams: a former home redirects");
  post_.send(to, Redirect{token, forward->second.address});
  return true;
}

void Homes::arrive(const std::shared_ptr<Home>& home) {
  forwards_.erase(home->id);
  homes_[home->id] = home;
  buffered_ += home->size();
  home->charge.set(bytes_per_pipe + home->size());
  drop_dead_holders(*home);
}

void Homes::confirm_arrival(const std::shared_ptr<Home>& home) {
  home->moved_from.reset();
  exposure_.review(*home);
  deputies_.appoint(home);
  if (home->is_stray_at(roster_.self())) stray_pipe_(home->id);
  for (const auto& handle : std::exchange(home->deferred, {})) handle();
}

void Homes::depart(Home& home, const Address& address) {
  // The timer's next second may be a short one, so it does not count.
  forwards_[home.id] = {address, forward_timer_.is_set() ? -1 : 0};
  forward_timer_.set_within(1s);
  seconds_to_linger_ = linger;
  linger_timer_.set(1s);
  announce(home, address);
  remove(home);
  for (const auto& handle : std::exchange(home.deferred, {})) handle();
}

void Homes::resume(Home& home) {
  home.moving_to.reset();
  if (const auto still_here = find(home.id)) deputies_.appoint(still_here);
  for (const auto& handle : std::exchange(home.deferred, {})) handle();
  drop_dead_holders(home);
  if (!home.open) wake_for_pipe(home, true);
}

void Homes::announce(const Home& home, const Address& address) {
  for (const Direction side : both_sides) {
    for (const Incarnation node : home.holders[side]) post_.send(node, Rehomed{{home.id, side}, address});
  }
}

void Homes::age_forwards() {
  for (auto& [id, forward] : forwards_) ++forward.age;
  absl::erase_if(forwards_, [](const auto& entry) { return entry.second.age >= forward_life; });
  if (!forwards_.empty()) forward_timer_.set(1s);
}

bool Homes::is_lingering() const { return linger_timer_.is_set(); }

}  // namespace vproc::streams

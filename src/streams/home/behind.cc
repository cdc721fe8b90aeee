// The part of Homes that gives credit and loans, and takes the calls that were made on them.
//
// Invariant: a stretch of a backlog is never refused for want of room. It would hold up the rest of that
// backlog, which may have the output of this very pipe's reader.
#include <fcntl.h>
#include <unistd.h>

#include <climits>

#include "base/invariant.h"
#include "streams/home/homes.h"

namespace vproc::streams {
namespace {

std::string_view part_to_lend(std::string_view following, const Read& read) {
  const std::string_view part = following.substr(0, std::min<std::size_t>(read.loan, chunk_size));
  return read.until == Until::newline ? part.substr(0, part.rfind('\n') + 1) : part;
}

bool is_loan_exclusive(const Home& home, const Read& read) {
  return home.holders.in.size() == 1 && !read.must_share_loan;
}

}  // namespace

void Homes::deliver_to_pipe(Home& pipe, Incarnation from, const Request& request) {
  const auto& delivery = std::get<Deliver>(request.operation);
  const bool was_lent = pipe.account.loan.has_value();
  const Account::Effect effect = pipe.account.enter(from, delivery);
  INVARIANT(effect.output.empty() || from == roster_.self() ||
                (pipe.exposure.is_exposed && pipe.exposure.assured.empty()),
            "a pipe takes another node's bytes while a reader is assured");
  const std::size_t count = std::min<std::size_t>(effect.bytes_read, pipe.bytes.size());
  pipe.bytes.drop(count);
  buffered_ -= count;
  if (auto unread = effect.unread.empty() ? std::nullopt : decode<ByteQueue>(effect.unread)) {
    buffered_ += unread->size();
    pipe.bytes.push_front(std::move(*unread));
  }
  // The writes returned before the last reader closed, or they would have had no credit.
  if (!pipe.is_broken()) {
    ByteQueue& queue = pipe.in_kernel ? pipe.in_kernel->inflow : pipe.bytes;
    for (const WrittenBytes output : effect.output) {
      queue.push_written(output);
      buffered_ += output.bytes.size();
    }
  }
  pipe.charge.set(bytes_per_pipe + pipe.size());
  exposure_.review(pipe);
  reply(from, request.token, {.credit = give_credit(pipe, from, request.credit)});
  if (!was_lent && effect.output.empty()) exposure_.look_early(pipe);
  if (was_lent && !pipe.account.loan) wake_all(pipe, Direction::in);
  wake_for_pipe(pipe);
}

// A real program that has the kernel's own write end could overtake the inflow, or tear a write in it.
std::optional<Credit> Homes::give_credit(Home& pipe, Incarnation to, std::uint32_t wanted) {
  if (wanted == 0) return std::nullopt;
  const bool has_real_writer = pipe.in_kernel && pipe.in_kernel->has_real_writer;
  if (has_real_writer && wanted >= largest_window) look_for_real_users(pipe);
  if (has_real_writer || pipe.is_broken() || may_be_broken(pipe) || pipe.is_recalling ||
      pipe_capacity(pipe) < chunk_size || debt_standing(pipe) == Backlogs::Standing::stalled)
    return Credit{};
  const std::size_t window = std::min(wanted, largest_window);
  const bool is_exact = pipe.in_kernel && pipe.in_kernel->has_reader_with_children;
  const std::size_t free =
      is_exact ? std::min(window, room_in_kernel(pipe, to)) : window - std::min(window, pipe.size());
  if (free == 0) return Credit{.is_exact = is_exact};
  pipe.account.creditors.insert(to);
  return Credit{.bytes = static_cast<std::uint32_t>(free / pipe.account.creditors.size()),
                .is_exact = is_exact};
}

// A pipe's only writer counts on room for PIPE_BUF bytes once a poll has shown some, and its reader may be
// waiting for it. But the writer's own backlog, or what an intake gives back, can fill the pipe in between.
void Homes::keep_promise_of_room(Home& pipe, const Operation& operation, Answer& answer) {
  bool& has_promised = pipe.account.has_promised_room;
  const auto* write = std::get_if<Write>(&operation);
  if (write == nullptr) {
    has_promised |= side_of(operation) == Direction::out && answer.error == 0;
    return;
  }
  if (answer.is_held_up() || !std::exchange(has_promised, false) || !answer.is_wait()) return;
  if (pipe.in_kernel && pipe.in_kernel->has_real_writer) return;
  const std::string_view taken = std::string_view(write->data).substr(0, PIPE_BUF);
  (pipe.in_kernel ? pipe.in_kernel->inflow : pipe.bytes).push(taken);
  buffered_ += taken.size();
  answer = {.count = taken.size()};
}

// Whoever has waited for a pipe's last reader, and then writes, must get SIGPIPE. So that reader's close is
// not acknowledged while any node may still write behind.
void Homes::recall_credit(Home& pipe) {
  const auto is_alive = [this](Incarnation node) { return roster_.is_alive(node); };
  if (std::ranges::none_of(pipe.account.creditors, is_alive) || !(pipe.is_broken() || may_be_broken(pipe))) {
    pipe.is_recalling = false;
    for (const RequestName& close : std::exchange(pipe.unanswered_closes, {}))
      post_.send(close.node, Held{close.token});
  } else if (!pipe.is_recalling) {
    RARE("streams: a pipe's credit is recalled");
    pipe.is_recalling = true;
    for (const Incarnation node : pipe.account.creditors) post_.send(node, RecallCredit{pipe.id});
  }
}

// A real program cannot be made to wait for the count of each read, so it borrows only what is its node's
// alone.
bool Homes::may_lend(const Home& home, Incarnation to, const Read& read) const {
  const bool is_exclusive = is_loan_exclusive(home, read);
  if (read.loan == 0 || to == roster_.self() || home.account.loan || !(is_exclusive || read.may_share_loan))
    return false;
  if (!home.open) return !home.in_kernel || !home.in_kernel->has_real_reader;
  const OpenFile& open = *home.open;
  return home.has_regular_file() && !open.record.is_lent && !open.is_locked && open.record.error != EBUSY;
}

// A loan that is ending is waited for like any other. False if the request has been refused.
bool Homes::admit_intake(Home& pipe, Incarnation to, const Request& request) {
  const auto has_real_reader = [&] { return pipe.in_kernel && pipe.in_kernel->has_real_reader; };
  const bool is_alone = pipe.holders.in.size() == 1 && pipe.holders.in.contains(to);
  if (is_alone && has_real_reader()) look_for_real_users(pipe);
  if (!is_alone || has_real_reader()) {
    reply(to, request.token, {.error = EBUSY});
    return false;
  }
  if (!pipe.account.loan)
    pipe.account.loan = {
        .read = {to, request.token}, .is_exclusive = true, .taken = pipe.moves * longest_intake};
  return true;
}

void Homes::lend(Home& home, const RequestName& name, const Read& read, std::string_view following,
                 Answer& answer) {
  const std::string_view bytes = part_to_lend(following, read);
  if (bytes.empty()) return;
  RARE("streams: a home lends");
  answer.loan = bytes;
  answer.is_loan_exclusive = is_loan_exclusive(home, read);
  home.account.loan = {name, bytes.size(), answer.is_loan_exclusive};
}

// Other nodes that are waiting to read get their turn before anybody borrows again.
void Homes::lend_from_pipe(Home& pipe, Incarnation to, const Request& request, Answer& answer) {
  const auto* read = std::get_if<Read>(&request.operation);
  if (read == nullptr || answer.data.empty() || !may_lend(pipe, to, *read)) return;
  if (std::exchange(pipe.is_contended, false)) return;
  lend(pipe, {to, request.token}, *read, pipe.bytes.view(), answer);
}

// The block is read and put back at once, so the file's offset and its record are always the true ones.
void Homes::read_and_lend(const std::shared_ptr<Home>& home, const RequestName& name, const Read& read,
                          const std::function<void(Answer)>& give) {
  home->open->is_fetching = true;
  const auto fetched = [=, this, weak = std::weak_ptr(home)](const OrErrno<std::string>& block) {
    const auto file = weak.lock();
    if (file == nullptr) return;
    ByteQueue following;
    following.push(block.value_or(""));
    Answer answer =
        answer_for(block.map([&](const auto&) { return following.take(read.limit, read.until); }));
    const auto size = static_cast<std::int64_t>(following.size());
    file->open->file->seek(-size, SEEK_CUR, [=, this](const OrErrno<std::uint64_t>& offset) mutable {
      const auto still_open = weak.lock();
      if (still_open == nullptr) return;
      if (!offset) answer = {.error = offset.error()};
      if (offset && still_open->is_held_by(name.node) && may_lend(*still_open, name.node, read))
        lend(*still_open, name, read, following.view(), answer);
      still_open->open->is_fetching = false;
      give(std::move(answer));
      resume(*still_open);
    });
  };
  const std::size_t size = std::min<std::size_t>(std::size_t{read.limit} + read.loan, chunk_size);
  home->open->file->read(size, Until::any, fetched);
}

// The account changes only once the offset has, so that every record of the file has both or neither.
void Homes::deliver_to_file(const std::shared_ptr<Home>& home, Incarnation from, const Deliver& delivery,
                            const std::function<void(Answer)>& give) {
  const auto count = static_cast<std::int64_t>(Account(home->account).enter(from, delivery).bytes_read);
  home->open->is_fetching = true;
  home->open->file->seek(count, SEEK_CUR, [=, this, weak = std::weak_ptr(home)](const auto& offset) {
    const auto file = weak.lock();
    if (file == nullptr) return;
    if (!offset) return give_up(*file, lost_stream);
    file->account.enter(from, delivery);
    file->open->is_fetching = false;
    give({});
    if (!file->account.loan) wake_all(*file, Direction::in);
    resume(*file);
  });
}

// The next reader goes on from the borrower's last count. But nobody can know where to go on after an intake,
// or if the end left a sole borrower whose count had stalled. False if that has ended the stream.
bool Homes::end_loan_of_dead_borrower(Home& home) {
  if (!home.account.loan || roster_.is_alive(home.account.loan->read.node)) return true;
  const bool was_exclusive = std::exchange(home.account.loan, std::nullopt)->is_exclusive;
  if (was_exclusive && !home.is_closed(Direction::in)) {
    give_up(home, lost_stream);
    return false;
  }
  RARE("streams: a borrower dies");
  wake_all(home, Direction::in);
  return true;
}

}  // namespace vproc::streams

#include "streams/client_streams.h"

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <termios.h>
#include <unistd.h>

#include <algorithm>
#include <deque>

#include "base/callbacks.h"
#include "base/invariant.h"
#include "streams/asides.h"
#include "streams/byte_queue.h"
#include "streams/output_window.h"
#include "streams/own_appends.h"
#include "streams/protocol.h"

namespace vproc {

using namespace streams;

std::optional<Answer> ClientDevices::perform(const ClientRequest& /*request*/) {
  return Answer{.error = ESPIPE};
}

ClientLayout::Kind ClientDevices::kind_of(Channel channel) const {
  using enum ClientLayout::Kind;
  if (channel == Channel::input ? is_input_a_file() : is_file(channel)) return file;
  return is_terminal(channel) ? terminal : pipe;
}

class ClientStreams::Home {
 public:
  Home(ClientDevices& devices, std::function<void(std::string)> send)
      : devices_(devices), send_(std::move(send)) {}

  bool receive(std::string_view frame) {
    output_window_.count(frame.size(), devices_.now());
    Reader in(frame);
    while (!in.rest().empty()) {
      const auto item = in.take<FrameToClient>();
      if (in.ok() && item.request.empty()) {
        if (!take_news(in)) return false;
        continue;
      }
      auto request = decode<ClientRequest>(item.request);
      if (!request || request->channel > Channel::terminal) return false;
      serve(item.from, *request);
    }
    for (Place& place : places_) {
      if (place.is_file) flush(place);
    }
    send_frame();  // Before pipes and terminals are written, so that the processes go on meanwhile.
    flush();
    if (has_made_room()) wake_all();
    send_frame();
    return in.ok();
  }

  void on_ready() {
    const bool may_have_lock = std::exchange(awaits_lock_, false);
    flush();
    if (may_have_lock || was_empty_ || has_made_room()) wake_all();
    send_frame();
  }

  void discard_input() { typed_ = {}; }

 private:
  friend class ClientStreams;
  static constexpr std::size_t capacity = 128 << 10;
  static constexpr std::size_t bulk_capacity = 2 << 20;
  // Less than a gateway waits before it lets the processes that are waiting for us end.
  static constexpr Duration least_freshness = 200ms;

  struct Input {
    ByteQueue bytes;
    bool is_at_end = false;  // Until a read has seen it: a terminal reports it only once.
  };
  // A call on a file, which takes its turn among the writes there, and counts as one byte of them.
  struct QueuedCall {
    ClientRequest request;
    RequestName name;  // By which it is repeated.
  };
  struct Output {
    Channel channel;
    ByteQueue bytes;
    std::unique_ptr<QueuedCall> call;  // Instead of bytes.
  };
  // A file, pipe or terminal. The channels that lead to it keep their order, and hold up no others.
  struct Place {
    std::deque<Output> output;
    std::size_t queued = 0;
    bool was_full = false;           // A writer has been told to wait.
    bool has_promised_room = false;  // To a poll, which may have overtaken its own process's output.
    bool is_file = false;
    std::optional<Instant> slow_since;  // Its last call could not be finished at once.
    std::uint64_t passed = 0;           // All that has left the queue.
    OwnAppends appends;
    bool awaits_gateway = false;
    std::optional<std::size_t> unconfirmed;  // What the device has taken, until OwnAppends::confirm is done.
    bool is_writing = false;                 // The device has begun the first of the queue.
  };
  struct FileRequest {
    RequestName name;
    std::size_t place = 0;
  };
  // Invariant: until the job is interrupted, nothing is answered while a regular file lacks output that came
  // before it. So the job finds its output there, and a write that the file refuses fails before its process
  // does anything else.
  struct Unsent {
    FrameFromClient item;
    std::optional<Channel> written;          // By the request that it answers.
    std::optional<FileRequest> of_file;      // That request, if the answer is to be a file's verdict.
    std::array<std::uint64_t, 4> awaited{};  // Of each place's `passed`.
  };
  // A node's requests that follow our answer to this one were made after that time.
  struct Probe {
    Token token = 0;
    Instant answered;
  };
  // Invariant: an answer is kept until its node says that it will not ask again. A node repeats whatever
  // was unanswered when a gateway was lost, and cannot know which of those we had done.
  struct Asker {
    Token oldest = 0;
    absl::btree_map<Token, Answer> answers;
    std::uint64_t delivered = 0;  // How far it has sent us its backlog, with no gap.
    Token last_deferred = 0;      // Of the calls made there, by whichever node they came.
    std::optional<Probe> probe;
    Duration freshness = least_freshness;
    bool was_fresh = true;  // A read has come in time since the probe.
  };

  bool take_news(Reader& in) {
    const auto news = in.take<appends::News>();
    if (!in.ok() || news.place >= places_.size()) return false;
    const bool is_for_all = std::holds_alternative<appends::NewGateway>(news.what);
    for (Place& place : places_) {
      if (is_for_all || &place == &places_[news.place]) place.appends.on(news);
    }
    return true;
  }

  void serve(Incarnation from, ClientRequest& request) {
    Asker& asker = askers_[from];
    asker.oldest = std::max(asker.oldest, request.token - request.age);
    asker.answers.erase(asker.answers.begin(), asker.answers.lower_bound(asker.oldest));
    if (request.token < asker.oldest) return tell(from, Reply{request.token, {.error = EIO}});

    if (request.dead_borrower && request.dead_borrower == borrower_) end_loan();
    if (const auto* delivery = std::get_if<Deliver>(&request.operation))
      return tell(from, Reply{request.token, deliver(from, *delivery)});
    if (const auto* keep = std::get_if<Keep>(&request.operation)) {
      for (const auto& [write, count] : keep->written) kept_.try_emplace(write, Answer{.count = count});
      if (const Answer* answer = recall({from, keep->token}))
        kept_.try_emplace({from, keep->token}, Answer(*answer));
      const Answer* given_up = recall({from, request.token});
      return tell(from, Reply{request.token, {.loan = given_up != nullptr ? given_up->loan : ""}});
    }

    const RequestName name = request.repeats.value_or(RequestName{from, request.token});
    const Answer* earlier = recall(name);
    const bool fresh = earlier == nullptr;
    Answer given = !fresh                     ? *earlier
                   : is_stale(asker, request) ? Answer{.error = ask_again}
                                              : perform(name, request);
    const bool has_read =
        request.opening == 0 && ((std::holds_alternative<Read>(request.operation) && !given.data.empty()) ||
                                 (is_claim(request) && is_for_queue(request)));
    if (fresh && has_read && !devices_.is_terminal(request.channel)) ++reads_.by_node[from];
    if (request.repeats) given.loan.clear();  // A loan is the node's that asked first.
    if (fresh && !request.repeats) lend(from, request, given);
    const bool is_write = std::holds_alternative<Write>(request.operation);
    given.is_nonblocking = modes_[static_cast<int>(request.channel)];
    const auto* await = std::get_if<Await>(&request.operation);
    const bool awaits_room = await != nullptr && await->direction == Direction::out;
    if ((is_write || awaits_room) && !is_for_queue(request)) given.credit = credit();
    if (request.repeats) kept_.try_emplace(*request.repeats, fresh ? given : *earlier);
    if (!request.repeats) asker.answers[request.token] = given;
    const Answer& answer = given;
    const bool needs_verdict =
        !answer.is_wait() && (is_for_queue(request) || (is_write && devices_.is_file(request.channel)));
    tell(from, Reply{request.token, answer}, is_write ? std::optional(request.channel) : std::nullopt,
         needs_verdict ? std::optional(FileRequest{name, index_of_place(request.channel)}) : std::nullopt);
    if (!fresh) RARE("streams: the client answers a repeated request");
    if (!answer.is_wait()) return;
    if (fresh) {
      waiting_.insert(from);
    } else {
      tell(from, std::nullopt);  // The word to try again may have been lost too.
    }
  }

  // A read may have waited for us, or for our link, for so long that its process has been let end. It must
  // not take the next reader's input. So it is served only if its node has lately heard from us.
  bool is_stale(Asker& asker, const ClientRequest& request) const {
    const Instant now = devices_.now();
    if (now == Instant{} || !std::holds_alternative<Read>(request.operation)) return false;
    const bool follows_probe = asker.probe && request.token - request.age > asker.probe->token;
    const bool is_recent = asker.probe && now - asker.probe->answered <= asker.freshness;
    if (follows_probe && is_recent) {
      asker.was_fresh = true;
      return false;
    }
    if (asker.probe && !follows_probe) return true;
    // A link may be so slow that no answer to a probe would ever be in time.
    asker.freshness = std::exchange(asker.was_fresh, false) ? least_freshness : 2 * asker.freshness;
    asker.probe = {request.token, now};
    return true;
  }

  // Output is taken whether or not there is room, so a slow reader holds up no exit. It only ends the credit.
  Answer deliver(Incarnation from, const Deliver& delivery) {
    if (delivery.follows > askers_[from].delivered) return {.error = ESTALE};
    askers_[from].delivered = std::max(askers_[from].delivered, delivery.last);
    for (const Deferred& call : delivery.calls) {
      Token& last = askers_[call.name.node].last_deferred;
      if (call.name.token <= last || call.channel > Channel::terminal) continue;
      last = call.name.token;
      if (!call.output.empty()) enqueue(call.channel, {call.output, call.is_paged});
      if (borrower_ != call.name.node) continue;
      consume(call.bytes_read);
      if (call.ends_loan) end_loan();
    }
    return {.credit = credit()};
  }

  Credit credit() {
    std::size_t queued = 0;
    for (Place& place : places_) {
      if (place.queued >= capacity && !place.was_full) flush(place);
      queued = std::max(queued, place.queued);
    }
    const bool has_failed = std::ranges::any_of(errors_, [](int error) { return error != 0; });
    if (has_failed) return {.is_closed = true};
    if (use_.foreground && (devices_.modes().local & TOSTOP) != 0) return {};
    const std::size_t all_credit = output_window_.credit(devices_.now());
    const auto bulk = static_cast<std::uint32_t>(
        std::min(bulk_capacity - std::min(queued, bulk_capacity), all_credit) / askers_.size());
    if (queued >= capacity) return {.bulk_bytes = bulk};
    const std::size_t share =
        std::clamp<std::size_t>(all_credit / askers_.size(), standing_credit, chunk_size);
    return {static_cast<std::uint32_t>(share), false, bulk};
  }

  // Whole lines only, and not while others are waiting for their turn.
  void lend(Incarnation to, const ClientRequest& request, Answer& answer) {
    const auto* read = std::get_if<Read>(&request.operation);
    if (read == nullptr || read->loan == 0 || !answer.data.ends_with('\n') ||
        request.channel != Channel::input || devices_.is_terminal(Channel::input))
      return;
    if (std::exchange(is_input_contended_, false)) return;
    answer.loan = devices_.peek(std::min<std::size_t>(read->loan, chunk_size));
    answer.loan.resize(answer.loan.rfind('\n') + 1);
    if (answer.loan.empty()) return;
    borrower_ = to;
    lent_ = answer.loan.size();
  }

  void consume(std::size_t count) {
    count = std::min(count, lent_);
    lent_ -= count;
    if (devices_.is_input_a_file()) {
      std::ignore = devices_.seek(static_cast<std::int64_t>(count), SEEK_CUR);  // It has been read so far.
      return;
    }
    while (count > 0) {
      const auto gone = devices_.read(Channel::input, count, Until::any);
      if (!gone || gone->empty()) return;  // Another program has read it.
      count -= gone->size();
    }
  }

  void end_loan() {
    borrower_.reset();
    devices_.end_peek();
    wake_all();
  }

  const Answer* recall(const RequestName& name) const {
    if (const auto kept = kept_.find(name); kept != kept_.end()) return &kept->second;
    const auto asker = askers_.find(name.node);
    if (asker == askers_.end()) return nullptr;
    const auto answer = asker->second.answers.find(name.token);
    return answer == asker->second.answers.end() ? nullptr : &answer->second;
  }

  static bool is_claim(const ClientRequest& request) {
    const auto* call = std::get_if<FileCall>(&request.operation);
    return call != nullptr && call->kind == FileCall::Kind::claim;
  }

  // Plain writes are queued as bytes, so that many take one system call. What only reads the standard input
  // is not queued, since a read whose caller has gone must take nothing.
  bool is_for_queue(const ClientRequest& request) const {
    if (is_claim(request) && request.channel == Channel::input && request.opening == 0)
      return !borrower_ && devices_.is_input_a_file();
    if (!serves_files_ || !devices_.is_file(request.channel)) return false;
    if (request.log && std::holds_alternative<Write>(request.operation)) return true;
    const bool is_input = request.channel == Channel::input && request.opening == 0;
    return std::visit(
        Overloaded{
            [&](const Write& op) { return request.opening != 0 || op.terms.size_limit || op.terms.maker; },
            [&](const Read&) { return !is_input; }, [&](const Seek&) { return !is_input; },
            [&](const FileCall& op) {
              return op.kind != FileCall::Kind::set_aside && !(is_input && op.only_looks());
            },
            [](const Lock&) { return true; }, [](const auto&) { return false; }},
        request.operation);
  }

  Answer perform(const RequestName& name, ClientRequest& request) {
    if (const auto* call = std::get_if<FileCall>(&request.operation);
        call != nullptr && call->kind == FileCall::Kind::set_aside) {
      asides_.add(call->size, call->offset, call->data, devices_.now());
      return {};
    }
    if (auto* write = std::get_if<Write>(&request.operation); write != nullptr && request.rest.size != 0) {
      if (Answer ready = await_room(request.channel); ready.error != 0) return ready;
      const std::string rest = asides_.take(request.rest.id);
      if (rest.size() != request.rest.size) return {.error = rest_is_missing};
      write->data += rest;
    }
    if (!is_for_queue(request)) {
      if (request.log) return {.error = not_clients_log};
      if (request.opening == 0 || std::holds_alternative<Write>(request.operation)) return perform(request);
      return {.error = std::holds_alternative<Await>(request.operation) ? 0 : EIO};
    }
    Place& place = place_of(request.channel);
    place.output.push_back({request.channel, {}, std::make_unique<QueuedCall>(QueuedCall{request, name})});
    ++place.queued;
    place.is_file = true;
    return {.error = EIO};  // Until the file has answered.
  }

  void conclude(const RequestName& name, const Answer& answer) {
    if (const auto kept = kept_.find(name); kept != kept_.end()) kept->second = answer;
    if (const auto asker = askers_.find(name.node);
        asker != askers_.end() && name.token >= asker->second.oldest)
      asker->second.answers[name.token] = answer;
    for (Unsent& unsent : unsent_) {
      if (!unsent.of_file || unsent.of_file->name != name) continue;
      unsent.item.reply->answer = answer;
      if (answer.is_wait()) waiting_.insert(unsent.item.to);
    }
    awaits_lock_ |= answer.is_wait();
  }

  Answer perform(ClientRequest& request) {
    const Channel channel = request.channel;
    const bool is_file = channel == Channel::input && devices_.is_input_a_file();
    if (const auto* mode = std::get_if<Blocking>(&request.operation)) return exchange_mode(channel, *mode);
    if (is_barred(request)) return {.background = true};
    note_prompt(request);
    if (borrower_ && channel == Channel::input &&
        (is_file || !std::holds_alternative<Seek>(request.operation))) {
      is_input_contended_ = true;
      return {.error = EAGAIN, .borrower = borrower_};
    }
    return std::visit(
        Overloaded{[&](const Read& op) { return read(channel, op); },
                   [&](const Write& op) { return write(channel, op.data); },
                   [&](const Await& op) {
                     return op.direction == Direction::in ? await_input(channel) : await_output(channel);
                   },
                   [&](const CountInput&) { return count_input(channel); },
                   [&](const Seek& op) { return seek(op, is_file); },
                   [&](const Lock&) { return Answer{.error = ENOLCK}; },
                   [&](const FileCall& op) {
                     return is_file || !op.only_looks() ? look(op) : Answer{.error = ESPIPE};
                   },
                   [&](const auto& op) {
                     return devices_.is_terminal(channel) ? control(op) : Answer{.error = ENOTTY};
                   }},
        request.operation);
  }

  // The flag is the job's own. Other programs beside the client would not expect to find it on their streams.
  Answer exchange_mode(Channel channel, const Blocking& call) {
    for (std::size_t other = 0; other < modes_.size() && call.makes_nonblocking; ++other) {
      if (devices_.lead_to_one_place(channel, static_cast<Channel>(other)))
        modes_[other] = call.makes_nonblocking;
    }
    return {.data = encode(modes_)};
  }

  // POSIX, "Terminal Access Control".
  bool is_barred(const ClientRequest& request) {
    if (!use_.foreground || is_foreground_inherited_ || !request.user ||
        request.user->group == use_.foreground->number)
      return false;
    const Operation& op = request.operation;
    if (std::holds_alternative<Read>(op)) return true;
    if (request.user->ignores_ttou) return false;
    if (std::holds_alternative<Write>(op)) return (devices_.modes().local & TOSTOP) != 0;
    if (const auto* set = std::get_if<SetForeground>(&op))
      return set->step != ForegroundStep::after_continue && set->step != ForegroundStep::if_free;
    return std::holds_alternative<SetModes>(op);
  }

  void note_prompt(const ClientRequest& request) {
    const auto* await = std::get_if<Await>(&request.operation);
    const bool wants_input = await != nullptr ? await->direction == Direction::in
                                              : std::holds_alternative<Read>(request.operation);
    if (!wants_input || !use_.shell || !request.user || request.user->group != use_.shell->number) return;
    use_.has_prompted = true;
    if (std::exchange(is_foreground_inherited_, false)) use_.foreground = use_.shell;
  }

  // Invariant: only a read of a terminal reads ahead, and by one line. What is lent is only looked at. What
  // the job leaves of any other input is there for the command that comes after the client.
  Answer await_input(Channel channel) {
    const bool is_terminal = devices_.is_terminal(channel);
    if (is_terminal && (!typed_.bytes.empty() || typed_.is_at_end)) return {.count = typed_.is_at_end};
    if (is_terminal) flush();  // The prompt comes before the echo of its answer.
    const auto is_over = devices_.probe(channel);
    if (is_terminal && is_over == true) return await_typing(channel, chunk_size);
    return is_over ? Answer{.count = *is_over} : no_input(is_over.error());
  }

  // A device that cannot count still has at least a byte if it is ready.
  Answer count_input(Channel channel) {
    if (channel != Channel::input && devices_.is_pipe(channel)) return {.count = devices_.unread(channel)};
    const Answer ready = await_input(channel);
    if (ready.error != 0) return {.error = ready.error == EAGAIN ? 0 : ready.error};
    const std::size_t typed = devices_.is_terminal(channel) ? typed_.bytes.size() : 0;
    return {.count = std::max<std::size_t>(typed + devices_.unread(channel), ready.count == 0 ? 1 : 0)};
  }

  Answer read(Channel channel, const Read& op) {
    if (!devices_.is_terminal(channel)) {
      auto data = devices_.read(channel, std::min<std::size_t>(op.limit, longest_read_at_client), op.until);
      return data ? Answer{.data = std::move(*data)} : no_input(data.error());
    }
    if (Answer ready = await_typing(channel, op.until == Until::any ? op.limit : chunk_size);
        ready.error != 0)
      return ready;
    typed_.is_at_end = false;
    shell_steps_.has_read = true;
    return {.data = typed_.bytes.take(op.limit, op.until)};
  }

  Answer seek(const Seek& op, bool is_file) {
    if (op.whence == whence_of_use)
      return {.count = is_file ? devices_.seek(0, SEEK_CUR).value_or(0) : 0, .data = encode(reads_)};
    if (!is_file) return {.error = ESPIPE};
    const auto offset = devices_.seek(op.offset, op.whence);
    return offset ? Answer{.count = *offset} : no_input(offset.error());
  }

  Answer look(FileCall call) {
    if (!call.only_looks()) return {.error = call.kind == FileCall::Kind::sync ? 0 : ESPIPE};
    call.size = std::min<std::uint64_t>(call.size, chunk_size);
    auto seen = devices_.look(call);
    return seen ? Answer{.data = std::move(*seen)} : no_input(seen.error());
  }

  Answer await_typing(Channel channel, std::size_t limit) {
    if (typed_.bytes.empty() && !typed_.is_at_end) {
      flush();  // The prompt comes before the echo of its answer.
      const auto data = devices_.read(channel, limit, Until::any);
      if (!data) return no_input(data.error());
      typed_.bytes.push(*data);
      typed_.is_at_end = data->empty();
    }
    return {.count = typed_.is_at_end};
  }

  Answer no_input(int error) {
    was_empty_ |= error == EAGAIN;
    return {.error = error};
  }

  Answer await_room(Channel channel) {
    Place& place = place_of(channel);
    if (place.queued >= capacity && !place.was_full) flush(place);
    if (error_of(channel) != 0) return {.count = 1};
    place.was_full |= place.queued >= capacity;
    return {.error = place.queued >= capacity ? EAGAIN : 0};
  }

  // As a poll does, this sees that a pipe's reader has gone before any write has failed.
  Answer await_output(Channel channel) {
    if (devices_.is_pipe(channel) && devices_.probe(channel) == true) return {.count = 1};
    const int error = await_room(channel).error;
    place_of(channel).has_promised_room |= error == 0;
    return {.error = error, .count = error_of(channel) == EPIPE};
  }

  // An empty one asks what became of the output that was written behind.
  Answer write(Channel channel, std::string_view data) {
    const bool needs_room = !data.empty() && !std::exchange(place_of(channel).has_promised_room, false);
    if (needs_room && await_room(channel).error != 0) return {.error = EAGAIN};
    if (error_of(channel) != 0) return {.error = error_of(channel)};
    if (!data.empty()) enqueue(channel, {data});
    if (devices_.is_pipe(channel)) flush(place_of(channel));  // Its reader may have gone already.
    if (error_of(channel) != 0) return {.error = error_of(channel)};
    return {.count = data.size()};
  }

  void enqueue(Channel channel, WrittenBytes data) {
    Place& place = place_of(channel);
    if (place.output.empty() || place.output.back().channel != channel || place.output.back().call != nullptr)
      place.output.push_back({channel});
    place.output.back().bytes.push_written(data);
    place.queued += data.bytes.size();
    place.is_file = devices_.is_file(channel);
  }

  Place& place_of(Channel channel) { return places_[index_of_place(channel)]; }
  std::size_t index_of_place(Channel channel) const {
    int first = 0;
    while (first < static_cast<int>(channel) &&
           !devices_.lead_to_one_place(static_cast<Channel>(first), channel))
      ++first;
    return first;
  }

  int& error_of(Channel channel) { return errors_[static_cast<int>(channel)]; }
  bool has_made_room() const {
    return std::ranges::any_of(
        places_, [](const Place& place) { return place.was_full && place.queued <= capacity / 2; });
  }

  void flush() {
    for (Place& place : places_) flush(place);
  }

  void flush(Place& place) {
    while (!place.output.empty()) {
      Output& next = place.output.front();
      const std::optional<std::size_t> gone = pass_on(place, next);
      if (!gone) {
        place.slow_since = place.slow_since.value_or(devices_.now());
        return;
      }
      place.slow_since.reset();
      place.queued -= *gone;
      place.passed += *gone;
      if (next.bytes.empty()) place.output.pop_front();
    }
  }

  // Gives how much has left the queue, or nothing if that must wait.
  std::optional<std::size_t> pass_on(Place& place, Output& next) {
    if (!place.unconfirmed) {
      const OwnAppends::Way way =
          place.is_writing ? OwnAppends::ByItself{} : consult(&OwnAppends::route, place, next);
      if (const auto* appended = std::get_if<appends::Appended>(&way)) return take_appended(next, *appended);
      if (!std::holds_alternative<OwnAppends::ByItself>(way)) return std::nullopt;
      place.unconfirmed = next.call != nullptr ? make(*next.call) : put(next.channel, next.bytes);
      place.is_writing = !place.unconfirmed;
      if (place.is_writing) return std::nullopt;
    }
    const OwnAppends::Way verdict = consult(&OwnAppends::confirm, place, next);
    if (const auto* failure = std::get_if<appends::Appended>(&verdict)) {
      error_of(next.channel) = failure->error;
    } else if (!std::holds_alternative<OwnAppends::ByItself>(verdict)) {
      return std::nullopt;
    }
    return std::exchange(place.unconfirmed, std::nullopt);
  }

  OwnAppends::Way consult(decltype(&OwnAppends::route) step, Place& place, const Output& next) {
    const bool is_dropped = next.call == nullptr && error_of(next.channel) != 0;
    if (!place.is_file || is_dropped) return OwnAppends::ByItself{};
    OwnAppends::Write write{.channel = next.channel, .data = next.bytes.view()};
    if (next.call != nullptr) {
      const ClientRequest& request = next.call->request;
      const auto* plain = std::get_if<Write>(&request.operation);
      const auto* call = std::get_if<FileCall>(&request.operation);
      const bool writes = plain != nullptr || (call != nullptr && call->kind == FileCall::Kind::write);
      if (!writes || request.log) return OwnAppends::ByItself{};
      write.opening = request.opening;
      write.data = plain != nullptr ? plain->data : call->data;
      if (plain != nullptr) write.size_limit = plain->terms.size_limit;
    }
    const auto ask = [this, index = static_cast<std::uint8_t>(&place - places_.data())](auto question) {
      send_(encode(FrameFromClient{}) + encode(appends::Question{index, std::move(question)}));
    };
    const OwnAppends::Way way = std::invoke(step, place.appends, devices_, write, ask);
    place.awaits_gateway = std::holds_alternative<OwnAppends::AwaitsGateway>(way);
    return way;
  }

  std::size_t take_appended(Output& output, const appends::Appended& appended) {
    if (output.call != nullptr) {
      conclude(output.call->name, {.error = appended.error, .count = appended.count});
      return 1;
    }
    if (appended.error != 0) error_of(output.channel) = appended.error;
    const std::size_t gone =
        std::min<std::size_t>(appended.error != 0 ? SIZE_MAX : appended.count, output.bytes.size());
    output.bytes.drop(gone);
    return gone;
  }

  // This and the next give how much has left the queue, or nothing if the device is not ready.
  std::optional<std::size_t> make(const QueuedCall& call) {
    const std::optional<Answer> answer = devices_.perform(call.request);
    if (!answer) return std::nullopt;
    conclude(call.name, *answer);
    return 1;
  }

  // A pipe may have other writers, and keeps together only what it is given in one small write.
  std::optional<std::size_t> put(Channel channel, ByteQueue& bytes) {
    int& error = error_of(channel);
    const std::size_t size = devices_.is_pipe(channel) ? bytes.size_for_pipe(chunk_size) : bytes.size();
    const auto written =
        error == 0 ? devices_.write(channel, bytes.view().substr(0, size)) : tl::unexpected(error);
    if (!written && written.error() == EAGAIN) return std::nullopt;
    if (!written) error = written.error();
    const std::size_t gone = written.value_or(bytes.size());
    bytes.drop(gone);
    return gone;
  }

  Answer control(const GetTerminal&) {
    return {.terminal =
                TerminalState{devices_.modes(), devices_.window(), use_.foreground.value_or(Pgid{}).number}};
  }
  Answer control(const SetForeground& op) {
    if (hung_up_)
      return op.step == ForegroundStep::if_free ? control(GetTerminal{}) : Answer{.error = ENOTTY};
    if (op.shell && !use_.has_prompted) use_.shell = op.shell;
    if (op.step == ForegroundStep::if_free) {
      use_.foreground = use_.foreground.value_or(op.group);
      return control(GetTerminal{});
    }
    if (op.step != ForegroundStep::after_continue) hand_over(op);
    shell_steps_.has_continued |= op.step == ForegroundStep::after_continue && op.group.number != 0;
    awaits_continue_ = op.step == ForegroundStep::before_continue;
    wake_all();
    return {};
  }
  void hand_over(const SetForeground& op) {
    if (op.shell && use_.foreground == op.shell) shells_modes_ = devices_.modes();
    if (op.step == ForegroundStep::with_modes && shells_modes_ && *shells_modes_ != devices_.modes())
      control(SetModes{shells_modes_});
    // A shell that a script has run gives the terminal back as it ends.
    if (op.is_first_group && use_.shell != op.group) forget_shell();
    use_.foreground = op.group;
    is_foreground_inherited_ = false;
  }
  void forget_shell() {
    use_.shell.reset();
    use_.has_prompted = false;
  }
  Answer control(const FirstGroupStops& op) {
    stop_ = op.signal;
    return {};
  }
  Answer control(const SetModes& op) {
    flush();
    if (op.discard_input) {
      discard_input();
      devices_.discard_typing();
    }
    if (op.modes) {
      use_.modes = op.modes;
      devices_.set_modes(*op.modes);
    }
    wake_all();  // Half a line may have become readable.
    return {};
  }
  Answer control(const SetWindow& op) {
    devices_.set_window(op.window);
    return {};
  }
  Answer control(const HangUp&) {
    hung_up_ = true;
    forget_shell();
    wake_all();
    return {.data = encode(std::exchange(use_.foreground, std::nullopt).value_or(Pgid{}))};
  }
  static Answer control(const AwaitWriter&) { return {}; }
  static Answer control(const Keep&) { return {}; }
  static Answer control(const Blocking&) { return {}; }
  static Answer control(const Deliver&) { return {}; }

  void wake_all() {
    was_empty_ = false;
    for (Place& place : places_) place.was_full = false;
    for (const Incarnation node : std::exchange(waiting_, {})) tell(node, std::nullopt);
  }

  void tell(Incarnation node, std::optional<Reply> reply, std::optional<Channel> written = std::nullopt,
            std::optional<FileRequest> of_file = std::nullopt) {
    Unsent& next = unsent_.emplace_back(Unsent{{node, std::move(reply)}, written, of_file});
    std::ranges::transform(places_, next.awaited.begin(), [](const Place& place) {
      return place.is_file ? place.passed + place.queued : 0;
    });
    fill_frame();
  }

  bool may_send(const Unsent& next) const {
    return std::ranges::equal(places_, next.awaited, [&](const Place& place, std::uint64_t awaited) {
      if (place.passed >= awaited) return true;
      // The job's end would leave a question to the gateway unanswered.
      const bool waits = place.awaits_gateway || (next.of_file && &place == &places_[next.of_file->place]);
      return patience_ && place.slow_since && (!waits || devices_.now() - *place.slow_since >= *patience_);
    });
  }

  // Its caller must not be told of success, since the file may yet refuse it.
  void fail_if_stalled(Unsent& next) {
    if (places_[next.of_file->place].passed >= next.awaited[next.of_file->place]) return;
    next.item.reply->answer = {.error = EIO};
    has_failed_stalled_write_ |= next.written.has_value();
    conclude(next.of_file->name, next.item.reply->answer);
  }

  void fill_frame() {
    while (!unsent_.empty() && may_send(unsent_.front())) {
      Unsent next = std::move(unsent_.front());
      unsent_.pop_front();
      if (next.of_file) fail_if_stalled(next);
      if (next.item.reply) add_failure_of_files(next.item.reply->answer, next.written);
      Writer out(frame_);
      out(next.item);
      if (frame_.size() >= chunk_size) send_(std::exchange(frame_, {}));
    }
  }

  void add_failure_of_files(Answer& answer, std::optional<Channel> written) {
    for (const Channel channel : {Channel::output, Channel::error, Channel::terminal}) {
      if (error_of(channel) == 0 || !devices_.is_file(channel)) continue;
      if (written == channel && answer.error == 0)
        answer = {.error = error_of(channel), .credit = answer.credit};
      if (answer.credit) answer.credit = {.is_closed = true};
      answer.has_lost_output = true;
    }
  }

  void send_frame() {
    fill_frame();
    if (!frame_.empty()) send_(std::exchange(frame_, {}));
  }

  ClientDevices& devices_;
  std::function<void(std::string)> send_;
  std::deque<Unsent> unsent_;
  std::optional<Duration> patience_;  // With files, once the job has been interrupted.
  bool has_failed_stalled_write_ = false;
  bool serves_files_ = true;
  bool awaits_lock_ = false;
  Asides asides_;
  OutputWindow output_window_;
  std::string frame_;
  absl::btree_map<Incarnation, Asker> askers_;
  absl::btree_map<RequestName, Answer>
      kept_;  // For good: one for each process that moved while we were silent.
  absl::btree_set<Incarnation> waiting_;
  bool was_empty_ = false;  // Some of them wait for input.

  std::optional<Incarnation> borrower_;
  std::size_t lent_ = 0;  // What it has not said that it read.
  bool is_input_contended_ = false;

  Input typed_;
  Use reads_;                                       // Of the input, unless that is a terminal.
  std::array<Place, appends::most_places> places_;  // Each by the first channel that leads to it.
  std::array<int, 4> errors_{};                     // By channel. After one, nothing more is written there.
  ChannelModes modes_;

  TerminalUse use_;
  bool is_foreground_inherited_ = false;
  std::optional<TerminalModes> shells_modes_;  // As a shell last gave the terminal away.
  int stop_ = 0;
  bool awaits_continue_ = false;
  ShellSteps shell_steps_;
  bool hung_up_ = false;
};

ClientStreams::ClientStreams(ClientDevices& devices, std::function<void(std::string)> send)
    : home_(std::make_unique<Home>(devices, std::move(send))) {}
ClientStreams::~ClientStreams() = default;

ClientLayout ClientStreams::layout() const {
  ClientLayout layout;
  for (int fd = 0; fd < 3; ++fd) layout.kinds[fd] = home_->devices_.kind_of(static_cast<Channel>(fd));
  layout.output_files = {home_->devices_.inode_of_file(Channel::output),
                         home_->devices_.inode_of_file(Channel::error)};
  layout.outputs_may_stall = {home_->devices_.may_stall(Channel::output),
                              home_->devices_.may_stall(Channel::error)};
  return layout;
}

void ClientStreams::treat_outputs_as_pipes() { home_->serves_files_ = false; }
bool ClientStreams::receive(std::string_view frame) { return home_->receive(frame); }
void ClientStreams::on_ready() { home_->on_ready(); }

bool ClientStreams::awaits_gateway() const {
  return std::ranges::any_of(home_->places_, &Home::Place::awaits_gateway);
}

void ClientStreams::leave_gateway() {
  for (Home::Place& place : home_->places_) place.appends.leave_gateway();
  home_->flush();
}

bool ClientStreams::is_flushed() const {
  return std::ranges::all_of(home_->places_, [](const Home::Place& place) { return place.output.empty(); });
}
bool ClientStreams::has_taken_input() const { return !home_->reads_.by_node.empty(); }
std::optional<Pgid> ClientStreams::foreground() const { return home_->use_.foreground; }
const TerminalUse& ClientStreams::terminal_use() const { return home_->use_; }
void ClientStreams::forget_shell() { home_->forget_shell(); }
int ClientStreams::take_stop() { return std::exchange(home_->stop_, 0); }

void ClientStreams::take_over(const TerminalUse& earlier) {
  if (!home_->devices_.is_terminal(Channel::input)) return;
  home_->use_ = earlier;
  home_->is_foreground_inherited_ = true;
  if (earlier.modes) home_->devices_.set_modes(*earlier.modes);
}

bool ClientStreams::awaits_continue() const { return home_->use_.foreground && home_->awaits_continue_; }
bool ClientStreams::is_input_awaited() const { return home_->was_empty_; }
ClientStreams::ShellSteps ClientStreams::take_shell_steps() { return std::exchange(home_->shell_steps_, {}); }
void ClientStreams::discard_input() { home_->discard_input(); }

void ClientStreams::stop_awaiting_files(Duration patience) {
  home_->patience_ = patience;
  home_->send_frame();
}

bool ClientStreams::has_failed_stalled_write() const { return home_->has_failed_stalled_write_; }

int ClientStreams::lost_output() const {
  for (const Channel channel : {Channel::input, Channel::output, Channel::error, Channel::terminal}) {
    const int error = home_->error_of(channel);
    const bool is_hung_up = channel == Channel::terminal && error == EIO;
    if (error != 0 && error != EPIPE && !is_hung_up) return error;
  }
  return 0;
}

}  // namespace vproc

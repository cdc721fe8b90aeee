#include "streams/holder/holdings.h"

#include <sys/stat.h>

#include "base/callbacks.h"
#include "base/invariant.h"

namespace vproc::streams {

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
  owner->close(reference);
}

Holdings::Holdings(Roster& roster, Post& post, Barrier& barrier, Homes& homes)
    : roster_(roster), post_(post), homes_(homes) {
  homes.on_local_reply([this](Reply reply) { on_reply(std::move(reply)); });
  post.on<Reply>([this](Incarnation, Reply reply) { on_reply(std::move(reply)); });
  post.on<Held>([this](Incarnation, Held message) { drop_hold(message.ticket); });
  post.on<Redirect>([this](Incarnation, Redirect message) { on_redirect(message); });
  post.on<Ready>([this](Incarnation, Ready message) {
    if (Holding* holding = find(message.end)) holding->waiters.wake_all();
  });
  post.on<Rehomed>([this](Incarnation, Rehomed message) {
    if (Holding* holding = find(message.end)) return readdress(*holding, message.address);
    RARE("streams: a release is repeated at a new home");
    send_release(message.end, message.address.home);
  });
  roster.on_change([this](const ViewChange& change) {
    if (change.died.any()) on_homes_lost();
  });
  // What a dead node passed to us must be counted as ours before it stops being counted as theirs.
  barrier.add_participant([this](Barrier::Done done) {
    std::vector<Ticket> all;
    for (const auto& [ticket, hold] : holds_) all.push_back(ticket);
    confirm(all, std::move(done));
  });
}

Holdings::~Holdings() {
  for (const auto& [end, holding] : holdings_) holding->owner = nullptr;
}

Holding* Holdings::find(const End& end) const {
  const auto found = holdings_.find(end);
  return found == holdings_.end() ? nullptr : found->second;
}

Stream Holdings::add(Reference reference) {
  reference.address = {roster_.self()};
  return std::make_shared<Holding>(*this, reference);
}

Stream Holdings::share(const Reference& reference) {
  Holding* known = find(reference.end);
  auto holding = known != nullptr ? known->shared_from_this() : std::make_shared<Holding>(*this, reference);
  if (known == nullptr) send_hold(holding->hold = next_ticket_++, *holding);
  if (watched_ && holds_.contains(holding->hold)) watched_->push_back(holding->hold);
  return holding;
}

Stream Holdings::share_here(Reference reference, std::uint32_t moves) {
  reference.address = {roster_.self(), moves};
  return share(reference);
}

// Whoever has waited for a pipe's last reader, and then writes, must get SIGPIPE.
void Holdings::close(const Reference& reference) {
  const Incarnation home = reference.address.home;
  const bool is_remote_reader = reference.type == S_IFIFO && reference.readable && home != roster_.self();
  if (!watched_ || !is_remote_reader || !roster_.is_alive(home)) return send_release(reference.end, home);
  const Ticket ticket = watched_->emplace_back(next_ticket_++);
  holds_[ticket] = {reference.end, home};
  post_.send(home, Release{reference.end, ticket});
}

void Holdings::send_hold(Ticket ticket, const Holding& holding) {
  const Incarnation home = holding.reference.address.home;
  const Hold message{ticket, holding.reference.end};
  if (!roster_.is_alive(home)) return drop_hold(ticket);
  OpenHold& open = holds_[ticket];
  open.end = message.end, open.home = home;
  home == roster_.self() ? homes_.hold(home, message) : post_.send(home, message);
}

void Holdings::send_release(const End& end, Incarnation home) {
  home == roster_.self() ? homes_.release(home, end) : post_.send(home, Release{end});
}

KernelHooks::Confirm Holdings::watch(const std::function<void()>& action) {
  watched_.emplace();
  action();
  std::vector<Ticket> tickets = *std::exchange(watched_, std::nullopt);
  if (tickets.empty()) return nullptr;
  return std::bind_front(&Holdings::confirm, this, std::move(tickets));
}

void Holdings::confirm(const std::vector<Ticket>& tickets, std::function<void()> done) {
  const auto answered = after_all(tickets.size() + 1, std::move(done));
  for (const Ticket ticket : tickets) {
    const auto hold = holds_.find(ticket);
    hold == holds_.end() ? answered() : hold->second.on_answer.push_back(answered);
  }
  answered();
}

void Holdings::drop_hold(Ticket ticket) {
  const auto hold = holds_.extract(ticket);
  if (!hold) return;
  for (const auto& answered : hold.mapped().on_answer) answered();
}

void Holdings::ask(const std::shared_ptr<Call>& call, Waiters& waiters) {
  auto holding = std::static_pointer_cast<Holding>(call->stream);
  const Incarnation home = holding->reference.address.home;
  if (!roster_.is_alive(home)) return call->end(EIO);
  Request request{next_ticket_++, holding->reference.end.stream, call->next_request()};
  requests_.emplace(request.ticket, OpenRequest{call, std::move(holding), &waiters, home});
  home == roster_.self() ? homes_.serve(home, std::move(request)) : post_.send(home, request);
}

void Holdings::on_reply(Reply reply) {
  const auto request = requests_.extract(reply.ticket);
  if (!request) return;
  const OpenRequest& open = request.mapped();
  const auto call = open.call.lock();
  if (call == nullptr) return;
  // News of a later home can overtake this one's last reply, and that home knows of no waiters.
  const bool is_stale = reply.answer.is_wait() && open.home != open.holding->reference.address.home;
  is_stale ? call->move_to(Call::Stage::ready) : call->accept(std::move(reply.answer), *open.waiters);
}

void Holdings::on_redirect(const Redirect& redirect) {
  if (const auto request = requests_.extract(redirect.ticket)) {
    readdress(*request.mapped().holding, redirect.address);
    if (const auto call = request.mapped().call.lock()) call->move_to(Call::Stage::ready);
  } else if (const auto hold = holds_.find(redirect.ticket); hold != holds_.end()) {
    Holding* holding = find(hold->second.end);
    if (holding == nullptr) return drop_hold(redirect.ticket);
    readdress(*holding, redirect.address);
    send_hold(redirect.ticket, *holding);
  }
}

void Holdings::readdress(Holding& holding, const Address& address) {
  if (address.moves <= holding.reference.address.moves) return;
  holding.reference.address = address;
  holding.waiters.wake_all();
}

void Holdings::on_homes_lost() {
  std::vector<Ticket> lost;
  for (const auto& [ticket, request] : requests_) {
    if (!roster_.is_alive(request.home)) lost.push_back(ticket);
  }
  for (const auto& [ticket, hold] : holds_) {
    if (!roster_.is_alive(hold.home)) lost.push_back(ticket);
  }
  for (const Ticket ticket : lost) {
    RARE("streams: a home dies with a request unanswered");
    on_reply({ticket, {.error = EIO}});
    drop_hold(ticket);
  }
  for (const auto& [end, holding] : holdings_) {
    if (!roster_.is_alive(holding->reference.address.home)) holding->waiters.wake_all();
  }
}

}  // namespace vproc::streams

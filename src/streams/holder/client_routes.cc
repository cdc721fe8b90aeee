#include "streams/holder/client_routes.h"

#include <algorithm>

#include "base/invariant.h"
#include "streams/holder/descriptions.h"
#include "streams/home/spare_outputs.h"

namespace vproc::streams {
namespace {

using State = ClientPlace::State;

constexpr Duration first_pause = 20ms, longest_pause = 500ms;
constexpr Duration absence_life = 250ms;  // A client may attach, so word that there is none goes stale.
constexpr Duration route_life = 10s;
constexpr Duration suspect_interval = 250ms;

bool is_about_output(const Operation& operation) {
  const auto* call = std::get_if<FileCall>(&operation);
  return std::holds_alternative<Write>(operation) || std::holds_alternative<Deliver>(operation) ||
         std::holds_alternative<Keep>(operation) ||
         (call != nullptr && !call->only_looks() && !call->takes_input());
}

// A terminal that has hung up is at its end, as on Linux.
bool wants_input(const Call& call) {
  const auto* await = call.operation<Await>();
  const auto* on_file = call.operation<FileCall>();
  return call.stream != nullptr && !call.stream->is_terminal() &&
         (call.operation<Read>() != nullptr || (await != nullptr && await->direction == Direction::in) ||
          (on_file != nullptr && on_file->takes_input()));
}

Answer answer_without_client(State state, const Operation& operation) {
  const auto credit = state == State::gone ? std::optional(Credit{}) : std::nullopt;
  if (std::holds_alternative<Read>(operation) || std::holds_alternative<Await>(operation) ||
      std::holds_alternative<CountInput>(operation) || std::holds_alternative<Blocking>(operation))
    return {.credit = credit};
  // Nobody can have read from a client that is not there.
  if (const auto* seek = std::get_if<Seek>(&operation); seek != nullptr && seek->whence == whence_of_use)
    return {};
  const auto* write = std::get_if<Write>(&operation);
  const bool is_output = write != nullptr || std::holds_alternative<Deliver>(operation);
  if (!is_output || state != State::detached) return {.error = EIO, .credit = credit};
  return {.count = write != nullptr ? write->data.size() : 0};
}

}  // namespace

ClientRoutes::Route::Route(ClientRoutes& routes, JobId id)
    : job(id),
      place({State::attached, id.origin()}),
      timer(routes.timers_, [&routes, id] { routes.on_timer(id); }) {}

ClientRoutes::ClientRoutes(Roster& roster, Timers& timers, Post& post, const StreamHooks& hooks)
    : roster_(roster), timers_(timers), post_(post), hooks_(hooks) {
  post.on<FromClient>([this](Incarnation, FromClient message) {
    const auto route = find(message.job);
    if (route == nullptr) return;
    if (message.reply) {
      answer(*route, message.reply->token, std::move(message.reply->answer));
    } else {
      route->waiters.wake_all();
    }
    tidy(*route);
  });
  post.on<ClientNotHere>([this](Incarnation from, ClientNotHere message) {
    const auto route = find(message.job);
    if (route != nullptr && route->place && route->place->node == from.node) lose(*route);
  });
  post.on<ClientSilent>([this](Incarnation from, ClientSilent message) {
    const auto route = find(message.job);
    if (route == nullptr || !route->place || route->place->node != from.node) return;
    stall(*route, message.up_to);
    stall_backlog(*route, message.up_to, false);
  });
  roster.on_change([this](const ViewChange& change) {
    if (change.died.none()) return;
    for (const auto& [job, route] : decltype(routes_)(routes_)) {
      if (route->borrower) route->waiters.wake_all();
      if (route->place && change.has_died(route->place->node)) lose(*route);
    }
  });
}

std::shared_ptr<ClientRoutes::Route> ClientRoutes::find(JobId job) const {
  const auto found = routes_.find(job);
  return found == routes_.end() ? nullptr : found->second;
}

void ClientRoutes::ask(const std::shared_ptr<Call>& call, JobId job, Channel channel,
                       std::optional<TerminalUser> user) {
  open(*route_for(job), {call, channel, user});
}

void ClientRoutes::deliver(JobId job, Debt after, Debt last) {
  open(*route_for(job), {.channel = Channel::output, .after = after, .last = last});
}

std::shared_ptr<ClientRoutes::Route> ClientRoutes::route_for(JobId job) {
  std::shared_ptr<Route>& route = routes_[job];
  if (route == nullptr) route = std::make_shared<Route>(*this, job);
  return route;
}

Task ClientRoutes::bequeath(const Call& call) {
  RARE("streams: a process moves while its client is silent");
  const auto [job, token] = *call.stalled;
  Task task = call.task;
  task.stage = Task::Stage::ready;
  if (task.repeats) return task;
  task.repeats = {roster_.self(), token};
  if (const auto route = find(job); route->to_keep.insert(token).second) open(*route, {.keeps = token});
  return task;
}

void ClientRoutes::open(Route& route, OpenRequest request) {
  const Token token = next_token_++;
  request.loss = roster_.last_loss();
  route.requests.emplace(token, std::move(request));
  if (!route.place) return;
  const bool is_stale = route.place->state == State::attached ? !roster_.is_up(route.place->node)
                                                              : timers_.now() - route.learned > absence_life;
  if (is_stale) {
    lose(route);
  } else {
    send(route, token);
  }
}

void ClientRoutes::send(Route& route, Token token) {
  const OpenRequest& open = route.requests.at(token);
  const auto call = open.call.lock();
  // A call that was given up is asked about only for its answer, which may have a loan for this node to end.
  Operation operation = call != nullptr  ? call->next_request()
                        : open.last != 0 ? Operation(keeper_->delivery(route.job, open.after, open.last))
                                         : Keep{open.keeps};
  if (route.place->is_input_cut_off && call != nullptr && wants_input(*call))
    return wait_for_next_client(route, token);
  const bool is_detour = call != nullptr && is_on_detour(*call, Detour::Step::to_client);
  if (is_detour && route.place->state != State::attached)
    return answer(route, token, {.error = not_clients_log});
  const bool is_for_spare = !route.place->spare_output.empty() && is_about_output(operation);
  if (route.place->state != State::attached && !is_for_spare)
    return answer(route, token, answer_without_client(route.place->state, operation));

  Token oldest = route.requests.begin()->first;
  if (!route.to_keep.empty()) oldest = std::min(oldest, *route.to_keep.begin());
  if (call != nullptr) call->stalled.reset();
  const bool has_borrower_died = route.borrower && !roster_.is_alive(*route.borrower);
  const Plain* plain = call != nullptr && call->stream != nullptr ? as_plain(*call->stream) : nullptr;
  const std::string request = encode(ClientRequest{
      token, token - oldest, open.channel, open.user, std::move(operation),
      call != nullptr ? call->task.repeats : std::nullopt, has_borrower_died ? route.borrower : std::nullopt,
      plain != nullptr ? plain->fields.opening : 0, call != nullptr ? call->rest : RestOfWrite{},
      is_detour ? std::optional(call->task.detour->log) : std::nullopt});
  if (is_for_spare) {
    if (!route.owner) route.owner = find_job(route.job);
    return post_.send(route.place->node,
                      ToSpareOutput{route.job, route.owner, route.place->spare_output, request},
                      Urgency::prompt, Bearing::of(route.job));
  }
  suspect_timer_.set_within(suspect_interval);
  const ViewNumber loss = has_borrower_died ? roster_.last_loss() : open.loss;
  // Hundreds of nodes may send last lines at once, which exits have carried too. No process waits for the
  // answers.
  const bool may_answer_lazily = open.last != 0 && roster_.view().members.size() > Machines::most_in_mesh &&
                                 !keeper_->has_processes(route.job);
  post_.send(route.place->node, ToClient{route.job, request, loss, may_answer_lazily}, Urgency::prompt,
             Bearing::of(route.job));
}

// Or for the end of the grace, if the job has been hung up. The caller's traps run meanwhile.
void ClientRoutes::wait_for_next_client(Route& route, Token token) {
  if (!std::exchange(route.has_told_of_input, true)) on_input_cut_off(route.job);
  route.timer.set_within(2 * absence_life);
  answer(route, token, {.error = EAGAIN});
}

void ClientRoutes::answer(Route& route, Token token, Answer answer) {
  const auto found = route.requests.find(token);
  if (found == route.requests.end()) return;  // The answer to a repetition.
  if (found->second.last != 0 && answer.error == ESTALE) {
    RARE("streams: a stretch of a backlog overtakes a lost one");
    if (route.place) lose(route);
    return;
  }
  route.pause = {};
  const OpenRequest request = std::move(route.requests.extract(found).mapped());
  route.to_keep.erase(request.keeps);
  if (answer.has_lost_output) note_lost_output(route.job);  // Before the answer lets the job end.
  if (answer.credit) keeper_->on_credit(route.job, *answer.credit);
  if (!answer.loan.empty()) loan_(route.job, answer.loan);
  if (request.last != 0) keeper_->on_delivered(route.job, request.last);
  const bool has_borrower_died = answer.borrower && !roster_.is_alive(*answer.borrower);
  if (answer.borrower) route.borrower = answer.borrower;
  const auto call = request.call.lock();
  if (call == nullptr) return;
  call->accept(std::move(answer), route.waiters);
  if (has_borrower_died) route.waiters.wake_all();
}

void ClientRoutes::note_lost_output(JobId job) {
  constexpr std::size_t most_remembered = 256;
  if (std::ranges::count(with_lost_output_, job) != 0) return;
  if (with_lost_output_.size() == most_remembered) with_lost_output_.pop_front();
  with_lost_output_.push_back(job);
  lost_output_(job);
}

void ClientRoutes::stall(Route& route, Token up_to) {
  for (const auto& [token, request] : route.requests) {
    const auto call = request.call.lock();
    if (token > up_to || call == nullptr || call->stalled) continue;
    call->stalled = {route.job, token};
    call->move_to(Call::Stage::in_flight);  // Its exit or its move may be waiting.
  }
}

void ClientRoutes::stall_backlog(const Route& route, Token up_to, bool is_stranded) {
  Debt last = 0;
  for (const auto& [token, request] : route.requests) {
    if (token <= up_to) last = std::max(last, request.last);
  }
  if (last != 0) keeper_->on_stalled(route.job, last, is_stranded);
}

// Those that wait ask again, which finds the client; if none does, nobody need look for it.
void ClientRoutes::lose(Route& route) {
  route.waiters.wake_all();
  if (route.requests.empty()) return void(routes_.erase(route.job));
  route.place.reset();
  route.timer.set(route.pause);
  route.pause = std::clamp(route.pause * 2, first_pause, longest_pause);
  if (route.pause != longest_pause) return;
  stall(route, next_token_);
  stall_backlog(route, next_token_, true);
}

void ClientRoutes::on_timer(JobId job) {
  const auto route = find(job);
  if (!route->place) return locate(*route);
  if (route->requests.empty() && route->waiters.empty()) return void(routes_.erase(job));
  route->timer.set(route_life);
  if (route->place->is_input_cut_off) route->waiters.wake_all();
}

void ClientRoutes::locate(Route& route) {
  if (!hooks_.locate_client) return settle_at(route, {});
  hooks_.locate_client(route.job, [this, weak = std::weak_ptr(find(route.job))](ClientPlace place) {
    if (const auto still_wanted = weak.lock()) settle_at(*still_wanted, place);
  });
}

void ClientRoutes::settle_at(Route& route, ClientPlace place) {
  if (place.state != State::attached) {
    place.node = place.spare_output.empty() ? no_node : stand_in_for_client(roster_, route.job);
    route.pause = {};
  }
  route.place = place;
  route.learned = timers_.now();
  route.timer.set(route_life);
  if (place.state == State::attached && !roster_.is_up(place.node)) {
    stall(route, next_token_);
    stall_backlog(route, next_token_, true);
    return lose(route);
  }
  route.waiters.wake_all();
  for (const auto& [token, request] : decltype(route.requests)(route.requests)) {
    if (!route.place || !route.requests.contains(token)) continue;
    RARE("streams: a request is sent after looking for the client");
    send(route, token);
  }
}

// A client leaves a silent node seconds before its verdict, and what we have for it need not wait for that.
void ClientRoutes::look_past_suspects() {
  for (const auto& [job, route] : decltype(routes_)(routes_)) {
    if (route->requests.empty() || !route->place || route->place->state != State::attached) continue;
    suspect_timer_.set_within(suspect_interval);
    const NodeId gateway = route->place->node;
    if (!roster_.is_suspect(gateway) || !hooks_.locate_client ||
        std::exchange(route->is_looking_past_suspect, true))
      continue;
    hooks_.locate_client(job, [this, gateway, weak = std::weak_ptr(route)](const ClientPlace& place) {
      const auto still_wanted = weak.lock();
      if (still_wanted == nullptr) return;
      still_wanted->is_looking_past_suspect = false;
      const bool has_moved =
          place.state == State::attached && place.node != gateway && roster_.is_up(place.node);
      if (has_moved && still_wanted->place && still_wanted->place->node == gateway)
        settle_at(*still_wanted, place);
    });
  }
}

// A route that leads to the job's origin holds nothing worth a timer.
void ClientRoutes::tidy(Route& route) {
  if (!route.place || !route.requests.empty()) return;
  if (route.place->state != State::attached) return;
  if (route.waiters.empty() && !route.borrower && route.place->node == route.job.origin())
    return void(routes_.erase(route.job));
  route.timer.set(route_life);
}

}  // namespace vproc::streams

#include "vproc/calls/kills.h"

#include "base/invariant.h"

namespace vproc {
namespace {

constexpr Duration overdraft_period = 100ms;
constexpr std::size_t most_overdrafts = 100;
constexpr Duration shortest_pause = std::chrono::microseconds(250), longest_pause = 20ms;

bool is_passing_on(const Resident& process) {
  return !process.state.has_died() && !process.is_parked() && process.pproc &&
         process.pproc->is_passing_on_signals();
}

}  // namespace

Kills::Kills(Timers& timers, Users& users, const Presences& presences, const Residents& residents,
             Courier& courier, Resolver& resolver, Signals& signals, ActiveWaves& active_waves,
             WaveSender& wave_sender)
    : residents_(residents),
      courier_(courier),
      resolver_(resolver),
      signals_(signals),
      active_waves_(active_waves),
      wave_sender_(wave_sender),
      lanes_(
          timers, presences, users,
          [this](RequestId id, const Kill& request, SignalLanes::Measured measured, SignalLanes::Done done) {
            wave_sender_.signal(id, request, std::move(measured), std::move(done));
          }),
      overdraft_timer_(timers, [this] { overdrafts_.clear(); }),
      senders_timer_(timers, [this] { answer_senders(); }) {}

void Kills::kill(RequestId id, const Kill& request, std::function<void(Result<>)> done) {
  const auto& [target, info, interrupt, begun_in, senders_job] = request;
  if (info.signal > max_signal || target.kind >= Scope::Kind::cluster) return done(fail(Error::invalid));
  if (target == Scope::of(init_pid)) {  // As on Linux, init has no default actions.
    return done(may_signal(info, UserIds::of(root_uid), Sid{}) ? Result<>() : fail(Error::not_permitted));
  }
  if (target.id.is_bare() && info.signal != 0) {
    return resolver_.resolve(target,
                             [this, id, request = request, done = std::move(done)](Pid owner) mutable {
                               request.target.id = owner;
                               kill(id, request, std::move(done));
                             });
  }
  // A wave is sent even to a target that has no member now, since its tracker may remember how an earlier
  // attempt at this call ended.
  if (target.kind != Scope::Kind::process) return lanes_.add(id, request, std::move(done));
  if (target.id.birth == never_born) return done(fail(Error::no_such_process));
  send(target.id, {id, info, interrupt, senders_job}, std::move(done));
}

// A repeat is dropped, and is answered when the first would have been.
void Kills::send(Pid target, const request::Signal& signal, std::function<void(Result<>)> done) {
  courier_.send(
      target, signal,
      [this, target, signal, done = std::move(done)](const request::Answer& answer, NodeId) {
        if (std::holds_alternative<request::LeftWithSignal>(answer.detail))
          return send(target, signal, [done](Result<> again) {
            done(!again && again.error() == Error::queue_full ? again : Result<>());
          });
        done(answer.error ? fail(*answer.error) : Result<>());
      },
      no_node, signal.senders_job == JobId{} ? Bearing::of_sender() : Bearing::of(signal.senders_job));
}

void Kills::answer_once_passed_on(Pid target, const request::Signal& signal, ReturnAddress back) {
  Resident* process = residents_.find(target);
  if (process == nullptr) return courier_.answer(back, {});
  if (!is_passing_on(*process)) return answer(*process, {target, signal, back});
  senders_.push_back({target, signal, back});
  pause_ = shortest_pause;
  senders_timer_.set_within(pause_);
}

void Kills::answer(Resident& target, const Sender& sender) {
  const SignalInfo& info = sender.signal.info;
  if (!target.pproc || !target.pproc->take_refusal(info.sender, info.signal))
    return courier_.answer(sender.back, {});
  target.ensure_extras().marks.note_refusal(sender.signal.id);
  courier_.answer(sender.back, {Error::queue_full});
}

void Kills::answer_senders() {
  for (const Sender& sender : std::exchange(senders_, {})) {
    Resident* process = residents_.find(sender.target);
    if (process == nullptr) {
      courier_.answer(sender.back, {std::nullopt, request::LeftWithSignal{}});
    } else if (is_passing_on(*process)) {
      senders_.push_back(sender);
    } else {
      answer(*process, sender);
    }
  }
  pause_ = std::min(2 * pause_, longest_pause);
  if (!senders_.empty()) senders_timer_.set(pause_);
}

std::optional<Error> Kills::receive(Resident& target, const request::Signal& signal) {
  if (!target.takes(signal.info)) return Error::not_permitted;
  if (!is_signal(signal.info.signal)) return std::nullopt;
  if (target.extras && target.extras->marks.covers(signal.id)) {
    RARE("repeated signal is dropped");
    return target.extras->marks.was_refused(signal.id) ? std::optional(Error::queue_full) : std::nullopt;
  }
  if (!signals_.has_room(target, signal.info.signal, signal.interrupt)) return Error::queue_full;
  if (target.extras && target.extras->marks.is_swollen() && signal.info.signal != SIGKILL) {
    if (signal.info.signal != SIGSTOP && signal.info.signal != SIGCONT) return Error::queue_full;
    // These two are never refused. They are slowed instead, since each may leave another mark.
    overdraft_timer_.set_within(overdraft_period);
    if (++overdrafts_[target.job().uid] > most_overdrafts) return Error::unavailable;
  }
  active_waves_.on_signal(signal.senders_job, target);
  signals_.deliver(target, signal.info, signal.interrupt);
  target.ensure_extras().marks.add(signal.id);
  target.extras->marks.charge_to(target.memory());
  active_waves_.age_marks_later();
  return std::nullopt;
}

}  // namespace vproc

#include "membership/mandate.h"

#include <algorithm>

#include "base/invariant.h"
#include "membership/view_fence.h"

namespace vproc::membership {

std::string Mandate::proof_key(const Context& context) {
  const std::vector<NodeId>& seats = context.charter.coordinators;
  return fmt::format("{}{}", proofs_folder, std::ranges::find(seats, context.here()) - seats.begin());
}

bool Mandate::begin_attempt_to_end_term() {
  if (is_steady() && written_at_ < context_.now() - context_.timing().heartbeat / 10) {
    write_proof();
    return false;
  }
  unsteady_in_ = context_.charter.number;
  return true;
}

Duration Mandate::remaining() const {
  INVARIANT(!proved_ || *proved_ <= context_.now(), "a mandate rests on a proof from the future");
  return proved_ ? std::max<Duration>(*proved_ + context_.timing().mandate - context_.now(), 0s) : 0s;
}

void Mandate::on(const Acknowledgement& ack, NodeId from) {
  if (!ack.steady || Instant(ack.sent) > context_.now()) return;
  words_[from] = {ack.term, Instant(ack.sent)};
  count_words();
}

void Mandate::count_words() {
  if (!gives_word()) return;
  Instant oldest = context_.now();
  for (const NodeId coordinator : context_.charter.coordinators) {
    if (coordinator == context_.here()) continue;
    const Word& word = words_[coordinator];
    if (word.term != context_.charter.term) return;
    oldest = std::min(oldest, word.asked);
  }
  proved_ = std::max(proved_, std::optional(oldest));
}

void Mandate::renew() {
  count_words();
  const MembershipTiming& timing = context_.timing();
  if (remaining() <= timing.mandate - 2 * timing.heartbeat) try_store();
}

void Mandate::try_store() {
  if (context_.now() >= next_ask_) write_proof();
}

void Mandate::write_proof() {
  if (std::exchange(asking_store_, true)) return;
  const Instant asked = context_.now();
  const ViewNumber view = context_.charter.number;
  next_ask_ = asked + context_.timing().heartbeat;
  // A write, because a member of etcd 3.4 that was paused can answer a read from the past.
  Store::Transaction proof{.expected = {view_fence(view)},
                           .writes = {{proof_key(context_), encode(asked.time_since_epoch())}}};
  context_.store.commit(std::move(proof), lifetime_.guard([this, asked, view](Result<bool> made) {
    if (made) context_.is_store_full = false;
    if (made == fail(Store::full)) {
      context_.is_store_full = true;
      return context_.store.confirm(view_fence(view), lifetime_.guard([this, asked](Result<bool> holds) {
        take_answer(asked, holds);
      }));
    }
    if (!take_answer(asked, made)) return;
    written_at_ = context_.now();
    written_();
  }));
}

// True if it is a proof.
bool Mandate::take_answer(Instant asked, Result<bool> is_our_view) {
  asking_store_ = false;
  if (!is_our_view) return false;
  if (!*is_our_view) {
    charter_sync_.read_store();
    return false;
  }
  RARE("a mandate was proved by the store");
  proved_ = std::max(proved_, std::optional(asked));
  return true;
}

}  // namespace vproc::membership

#include "membership/mandate.h"

#include "base/invariant.h"
#include "membership/view_fence.h"

namespace vproc::membership {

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
  if (!is_steady()) return;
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
  const Instant asked = context_.now();
  if (remaining() > timing.mandate - 2 * timing.heartbeat || asking_store_ || asked < next_ask_) return;
  asking_store_ = true;
  next_ask_ = asked + timing.heartbeat;
  // A write, because a member of etcd 3.4 that was paused can answer a read from the past.
  Store::Transaction proof{.expected = {view_fence(context_.charter.number)}, .writes = {{"mandate", ""}}};
  context_.store.commit(std::move(proof), lifetime_.guard([this, asked](Result<bool> made) {
    asking_store_ = false;
    if (!made) return;
    if (!*made) return charter_sync_.read_store();
    RARE("a mandate was proved by the store");
    proved_ = std::max(proved_, std::optional(asked));
  }));
}

}  // namespace vproc::membership

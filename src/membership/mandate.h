// How long a coordinator may go on granting leases.
//
// Invariant: a mandate ends within `timing.mandate` of the commit that ends its term. Without that, replaced
// coordinators that are cut off from the news could keep alive a node that their successors declare dead.
// There are two proofs that a term had not ended at some moment. Only coordinators can end it, so the word
// of all of them will do, which costs nothing and outlasts an outage of the store. Failing that, a write to
// the store that is fenced by the view, or a full store's confirmation of the view.
#pragma once

#include "base/lifetime.h"
#include "membership/charter_sync.h"

namespace vproc::membership {

class Mandate {
 public:
  // `written` is called after each write that succeeds.
  Mandate(Context& context, CharterSync& charter_sync, std::function<void()> written)
      : context_(context), charter_sync_(charter_sync), written_(std::move(written)) {}

  // Each seat's writes go to a key of its own in this folder, and all differ.
  static constexpr const char* proofs_folder = "mandate/";
  static std::string proof_key(const Context& context);

  Duration remaining() const;
  // False from an attempt to end the term until the next view, which shows whether it succeeded.
  bool is_steady() const { return unsteady_in_ != context_.charter.number; }
  // If no coordinator takes work, a joiner may end the term too, so their word proves nothing.
  bool gives_word() const { return is_steady() && context_.charter.has_working_coordinator(); }
  // An attempt that is lost in an outage of the store voids all mandates until that is over. So it is allowed
  // only just after a write has succeeded. Otherwise this makes one, and returns false.
  bool begin_attempt_to_end_term();

  void on(const Acknowledgement& ack, NodeId from);
  // Turns to the store if the other coordinators' word is overdue.
  void renew();
  // Only a write shows whether the store is full. This makes one, unless one was made a moment ago.
  void try_store();

 private:
  struct Word {
    ViewNumber term = 0;
    Instant asked;
  };
  void count_words();
  void write_proof();
  bool take_answer(Instant asked, Result<bool> is_our_view);

  Context& context_;
  CharterSync& charter_sync_;
  std::function<void()> written_;
  std::optional<Instant> proved_;
  Instant written_at_ = Instant::min();
  std::map<NodeId, Word> words_;
  ViewNumber unsteady_in_ = 0;
  bool asking_store_ = false;
  Instant next_ask_ = Instant::min();
  Lifetime lifetime_;
};

}  // namespace vproc::membership

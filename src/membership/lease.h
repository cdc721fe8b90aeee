// An incarnation's side of the lease: it sends heartbeats, and may run while a majority's grants last.
#pragma once

#include "membership/edit_wishes.h"
#include "membership/pleas.h"
#include "membership/setting_wishes.h"

namespace vproc::membership {

// What a node wants from the coordinators. Heartbeats repeat it until a view shows it.
struct Wishes {
  SettingWishes settings;
  EditWishes edits;
  bool draining = false;
  bool leaving = false;
  bool comes_back = false;
  bool cut_off = false;
  bool is_mended = false;
  bool stands_still = false;
  std::optional<std::string> drain_reason;  // With none, the one on record stays.
  FolderProof folders = FolderProof::of_no_settings;
};

class Lease {
 public:
  // `on_pulse` is called with each heartbeat that the timer sends.
  Lease(Context& context, ViewNumber since, const Wishes& wishes, std::function<void()> on_pulse);

  ViewNumber since() const { return since_; }
  Instant end() const { return wishes_.leaving ? Instant::min() : end_; }
  Instant next_beat() const { return context_.now() + next_beat_.remaining(); }
  const NodeSet& suspects() const { return suspects_; }
  const LoadHints& hints() const { return hints_; }

  void beat();
  void on_new_charter();
  void on(Acknowledgement ack, ViewNumber view, NodeId from);

 private:
  struct Grantor {
    Instant until = Instant::min();
    Instant answered = Instant::min();  // When we sent the latest heartbeat that it has answered.
    Instant heard_at = Instant::min();
    bool was_late = false;  // Its latest answer.
    int unanswered = 0;
    NodeSet suspects;  // In its latest answer.
    bool is_deaf_to() const { return unanswered >= 4; }
  };

  NodeSet without_later_lives(NodeSet suspects, ViewNumber view) const;
  void set_suspects(const NodeSet& suspects);
  NodeSet seconded_suspects_of(NodeId coordinator) const;
  void extend();
  bool hears_all_but(NodeId coordinator) const;
  bool is_cut_from_coordinators() const;

  Context& context_;
  const ViewNumber since_;
  const Wishes& wishes_;
  ViewNumber view_ = 0;
  ViewNumber term_ = 0;
  std::uint8_t serial_ = 0;
  std::map<NodeId, Grantor> grantors_;  // The coordinators of that term. Grants of two terms never add up.
  Instant end_ = Instant::min();
  NodeSet suspects_;
  LoadHints hints_;
  Pleader pleader_;
  Timer next_beat_;
};

}  // namespace vproc::membership

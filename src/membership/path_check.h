// Finds out whether this node has heartbeats but no data path, and serves as a witness for nodes that ask.
//
// A node whose data has waited a second for a peer complains to it, and if the peer hears that, both check
// themselves. A check exchanges full-size probes with one witness, and with several if that one is blocked.
// The node is *cut off* if the probes are blocked with most of the witnesses, these reach each other, and
// the data has still found no way round. Its heartbeats then say so, and the coordinators remove it,
// unless it proves its path before the verdict.
#pragma once

#include "link/ration.h"
#include "membership/path_probes.h"

namespace vproc::membership {

class PathCheck {
 public:
  // `suspects` are not asked to be witnesses. `changed` is called when `is_cut_off` changes.
  PathCheck(Context& context, std::function<NodeSet()> suspects, std::function<void()> changed);

  // Tells the peers that our data has long been waiting for. Called at each heartbeat.
  void complain();
  static std::vector<Stall> worth_complaints(const DataPathHooks& path);
  // For a node that the charter has as cut off: tries its path until a second after the last call.
  void seek_proof();

  bool is_cut_off() const { return is_cut_off_; }
  bool is_under_way() const { return ticker_.is_set(); }
  bool has_proof() const { return context_.now() < proof_lasts_until_; }

  void on(const Complaint& complaint, const Peer& from);
  void on(const ProbeRequest& request, const Peer& from);
  void on(const ProbeReport& report, NodeId from);
  void on(const Probe& probe, const Peer& from) { probes_.on(probe, from); }
  void on(const ProbeAnswer& answer, NodeId from) { probes_.on(answer, from); }

 private:
  struct Witness {
    NodeId node{};
    Instant heard_since = Instant::max();  // With no long gap.
    Instant heard_at = Instant::min();
    PathState to_us;
    NodeSet reaches;
  };

  bool may_complain_to(NodeId peer);
  bool may_return_complaint();
  void on_tick();
  void begin();
  void pass();
  void ask_witnesses();
  void warn_machine();
  void set_cut_off(bool cut_off);

  bool is_seeking_proof() const { return context_.now() < seeks_proof_until_; }
  Duration backed_off(Duration first) const;
  bool is_heard(const Witness& witness) const;
  bool works_with(const Witness& witness) const;
  Duration blocked_with(const Witness& witness) const;
  bool has_failed_with(const Witness& witness) const;
  bool fails_with_most() const;

  Context& context_;
  std::function<NodeSet()> suspects_;
  std::function<void()> changed_;
  PathProbes probes_;

  // A slow machine keeps the whole farm waiting, and the complaints of all would keep it slow. So a node
  // returns only a few a second, and only those whose complaints are returned go on making them freely.
  std::map<NodeId, Instant> returned_at_;
  Ration fresh_complaints_{context_.timers, {8, 500ms}};
  Instant second_began_ = Instant::min();
  int returned_in_second_ = 0;

  // Until when complaints hold: those made to us, those passed on within the machine, and those of a long
  // wait.
  Instant accused_until_ = Instant::min();
  Instant warned_until_ = Instant::min();
  Instant stuck_until_ = Instant::min();
  Instant blocked_until_ = Instant::min();  // And those for which TCP vouches.
  Instant seeks_proof_until_ = Instant::min();
  Instant proof_lasts_until_ = Instant::min();

  std::vector<Witness> witnesses_;  // Empty between checks.
  std::uint64_t check_ = 0;         // Names this one, so that no old report is believed.
  Instant began_{};
  Instant passed_at_ = Instant::min();
  int checks_in_vain_ = 0;  // In a row, while complaints went on. The transport saw nothing wrong in them.
  bool asks_all_ = false;
  bool is_cut_off_ = false;
  Timer ticker_;
};

}  // namespace vproc::membership

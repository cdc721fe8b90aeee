// vpd: the sockets, the clock and the event loop around one node. It outlives the node's incarnations.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/signal_set.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/container/flat_map.hpp>
#include <memory>

#include <spdlog/spdlog.h>
#include "daemon/config.h"
#include "daemon/drain_rights.h"
#include "daemon/fault_injector.h"
#include "daemon/fencing.h"
#include "daemon/folder_watch.h"
#include "daemon/late_names.h"
#include "daemon/membership_thread.h"
#include "daemon/reloader.h"
#include "daemon/trimmer.h"
#include "daemon/turn_pacer.h"
#include "daemon/turn_watch.h"
#include "link/packet.h"
#include "net/gate.h"
#include "net/mailboxes.h"
#include "net/peers.h"
#include "obituary/watcher_link.h"
#include "os/favour.h"

namespace vproc {

class Services;

class Daemon {
 public:
  // `replace_coordinators` is MembershipOptions's.
  static net::Outcome<std::unique_ptr<Daemon>> open(Config config, bool replace_coordinators);
  ~Daemon();

  // Returns after SIGTERM or SIGINT, once the node has left the cluster.
  void run();
  // It has left by itself, since it could now give jobs the farm's /tmp, or must claim another number.
  bool wants_restart() const { return wants_restart_; }
  bool is_drained() const { return config_.is_drained; }
  bool is_drained_by_owner() const { return is_drained() && !drain_rights_.is_closed_by_operator(); }

 private:
  struct Resources;
  Daemon(Config config, Resources resources);
  net::Outcome<> join(bool replace_coordinators, net::Fd udp, std::shared_ptr<net::Faults> faults);
  net::PeerHooks peer_hooks();
  std::optional<net::PeerRoute> route_to(NodeId node);
  bool joins_machines(NodeId node) const;
  net::GateHooks gate_hooks();
  MembershipThread::Hooks membership_hooks();
  DataPathHooks data_path_hooks();

  void transmit(NodeId to, std::string_view packet);
  std::optional<Incarnation> with_mailbox(NodeId node) const;
  void receive(std::string_view packet);
  void step();
  void take_news();
  bool may_take_turn();
  std::size_t nodes_of_machine() const;
  void wait();
  bool has_lease() const;

  Load heartbeat();
  void begin_life(Incarnation self);
  void follow(ViewNews news);
  void end_life();
  void receive_client(std::shared_ptr<net::Connection> connection, const net::ProvenClient& client);
  bool has_other_machines() const;
  net::Passport passport_for(net::Identity identity) const;
  void renew_passports();
  void reload(net::Outcome<Reloaded> reloaded);
  void await_signal();
  bool is_about_to_work() const;  // Or about to cease.
  void review_folders();
  bool has_drained_for_tmp();
  void leave_if_idle();
  void stop();
  void continue_stopping();
  void leave_when_programs_have_ended();
  void warn_rarely(std::string_view what, std::string_view why);

  Config config_;
  FolderWatch folders_{config_};
  net::Credentials credentials_;
  boost::asio::io_context loop_{1};
  boost::asio::steady_timer alarm_{loop_};
  std::optional<Instant> alarm_at_;
  Instant spell_began_{};
  boost::asio::signal_set stop_signals_;

  Timers timers_;  // They run with or without a lease, unlike the node's.
  net::Poller poller_;
  FaultInjector fault_injector_;
  net::Peers peers_;
  std::unique_ptr<net::Mailboxes> mailboxes_;  // Null if every packet goes by socket.
  std::optional<TurnPacer> pacer_;             // With the mailboxes.
  bool is_coordinator_ = false;  // In the latest view, which the node may not have taken in yet.
  os::Favour favour_;
  net::Gate gate_;
  obituary::WatcherLink watcher_;
  Fencing fencing_{loop_, config_, watcher_.lifeline()};
  Reloader reloader_;
  LateNames late_names_;
  std::unique_ptr<KeyedStore> store_;  // The services'. Membership has its own.
  std::unique_ptr<MembershipThread> membership_;
  DrainRights drain_rights_{config_.access, [this] { return membership_->drain_reason(); },
                            config_.is_drained && !config_.is_drained_by_owner};

  std::unique_ptr<Services> services_;  // Null between incarnations.
  PacketQueue early_packets_;           // From peers that learn of our admission before we do.
  boost::container::flat_map<NodeId, ViewNumber> members_;  // The incarnations of the latest view.
  std::string revocations_;                                 // Likewise.
  Trimmer trimmer_;
  TurnWatch turn_watch_{[](std::string_view line) { spdlog::warn("{}", line); }};
  Instant next_warning_{};
  Timer passport_timer_{timers_, [this] { renew_passports(); }};

  enum class Phase : std::uint8_t { serving, draining, killing, leaving, stopped } phase_ = Phase::serving;
  Instant thawed_at_ = Instant::min();
  Instant drain_ends_{};
  std::optional<Instant> accounts_end_;
  Timer stop_timer_;
  std::future<void> scratch_is_back_;
  std::optional<Instant>
      tmp_awaited_since_;  // Another `scratch` has been declared, and no need has run here.
  Timer folders_timer_{timers_, [this] { review_folders(); }};
  FolderProof told_proof_ = folders_.proof();
  std::string logged_remark_;
  Instant admitted_at_{};
  bool wants_restart_ = false;
  Timer idle_timer_{timers_, [this] { leave_if_idle(); }};
  Instant worked_at_{};
  std::uint64_t arrivals_ = 0;  // By then.
  bool is_retiring_ = false;    // It has been idle for long enough, and drains with no deadline.
  std::map<Uid, std::size_t> looks_at_callers_;  // In this second: see find_if_in_job.
  Instant looks_count_until_{};
};

}  // namespace vproc

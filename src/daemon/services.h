// All that a daemon builds for one incarnation, and throws away when that is declared dead.
#pragma once

#include "agent/agents.h"
#include "annals/pen.h"
#include "daemon/agent_reports.h"
#include "daemon/cgroups.h"
#include "daemon/client_services.h"
#include "daemon/config.h"
#include "daemon/core_shares.h"
#include "daemon/farm_service.h"
#include "daemon/history_reader.h"
#include "daemon/membership_thread.h"
#include "daemon/own_folders.h"
#include "daemon/user_limits.h"
#include "files/real_files.h"
#include "jobs/ledger.h"
#include "jobs/need_folders.h"
#include "jobs/receipts.h"
#include "likeness/likeness.h"
#include "membership/node_directory.h"
#include "native/native_host.h"
#include "node/node.h"
#include "node/turn_store.h"
#include "os/mountinfo.h"
#include "procview/census.h"
#include "shell/host.h"
#include "streams/streams.h"
#include "ties/locality.h"

namespace vproc {

class Services {
 public:
  Services(boost::asio::io_context& loop, Incarnation self, NodeDriver driver, MembershipThread& membership,
           Store& store, std::uint64_t seed, const Config& config, int lifeline);
  ~Services();

  Node& node() { return node_; }
  FarmService& farm() { return farm_; }
  Sessions& sessions() { return clients_.sessions(); }

  void extend_lease(Instant end);
  Load heartbeat(const LoadHints& hints);
  bool is_ready() { return node_.kernel().is_ready(); }
  // Whether others have all our news, and whether stopping now would also harm no job.
  bool is_flushed() const { return ledger_.is_flushed(); }
  bool is_dispensable();
  bool owes_accounts() { return clients_.jobs().owes_counts() || clients_.history().owes_writing(); }
  void hasten_accounts() { clients_.jobs().stop_soon(); }
  bool holds_nothing();  // No process, status or stream, though it has not been drained.

 private:
  void keep_own_tmp();
  void look_at_mounts();

  const Config& config_;
  agent::Agents agents_;
  RealFiles files_;
  Node node_;
  TurnStore store_;
  Streams streams_;
  std::unique_ptr<ties::Locality> locality_;  // Null if there is only one machine.
  Ledger ledger_;
  ScratchFolders scratch_;
  NeedFolders need_folders_;
  Receipts receipts_{node_.kernel(), ledger_, files_};
  std::unique_ptr<Sweeper> tape_sweeper_;
  std::unique_ptr<OwnFolders> own_folders_;  // Null unless jobs have the farm's /tmp.
  NodeDirectory directory_;
  likeness::Likeness likeness_;
  NativeHost programs_;
  std::unique_ptr<Cgroups> cgroups_;  // Null unless the operator has given us a subtree.
  CoreShares core_shares_;
  ShellHost shell_;
  annals::Pen pen_;
  ClientServices clients_;
  HistoryReader history_reader_;
  FarmService farm_;
  AgentReports agent_reports_;
  procview::Census census_;
  os::MountChanges mount_changes_;
  unsigned heartbeats_ = 0;
};

}  // namespace vproc

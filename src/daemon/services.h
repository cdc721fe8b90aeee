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
#include "daemon/folder_watch.h"
#include "daemon/history_reader.h"
#include "daemon/membership_thread.h"
#include "daemon/own_folders.h"
#include "daemon/restored_ends.h"
#include "daemon/user_limits.h"
#include "files/real_files.h"
#include "files/used_mounts.h"
#include "frames/survivors.h"
#include "jobs/killed_writes.h"
#include "jobs/ledger.h"
#include "jobs/need_folders.h"
#include "jobs/receipts.h"
#include "keeper/keepers.h"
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
#include "ties/stream_locks.h"

namespace vproc {

class Services {
 public:
  Services(boost::asio::io_context& loop, Incarnation self, NodeDriver driver, MembershipThread& membership,
           Store& store, std::uint64_t seed, const Config& config, FolderWatch& folders, int lifeline);
  ~Services();

  Node& node() { return node_; }
  FarmService& farm() { return farm_; }
  Sessions& sessions() { return clients_.sessions(); }

  const agent::Agents& agents() const { return agents_; }
  keeper::Keepers& keepers() { return keepers_; }
  const keeper::Keepers& keepers() const { return keepers_; }
  std::function<void()> on_new_agent = [] {};

  void extend_lease(Instant end);
  void follow_folders();  // Tells the farm what the FolderWatch has to say.
  Load heartbeat(const LoadHints& hints);
  bool is_ready() { return node_.kernel().is_ready(); }
  // Whether others have all our news, and whether stopping now would also harm no job.
  bool is_flushed() const { return ledger_.is_flushed(); }
  bool is_dispensable();
  bool owes_accounts() { return clients_.jobs().owes_counts() || clients_.history().owes_writing(); }
  void hasten_accounts() { clients_.jobs().stop_soon(); }
  bool holds_nothing();  // No process, status or stream, though it has not been drained.

 private:
  mounts::Declarations declarations_for(const Job& job);
  bool flush_writes_of(JobId job, std::function<void()> done);  // As room::Flushes::Hooks has it.
  void look_at_mounts();

  const Config& config_;
  const FolderWatch& folders_;
  MembershipThread& membership_;
  std::string remark_;
  std::uint64_t folders_revision_ = 0;
  std::vector<std::weak_ptr<agent::AgentLink>> greeted_;
  agent::Agents agents_;
  RealFiles files_;
  files::MountFlushes flushes_{agents_};
  Node node_;
  TurnStore store_;
  Streams streams_;
  std::unique_ptr<ties::Locality> locality_;       // Null if there is only one machine.
  std::optional<ties::StreamLocks> stream_locks_;  // In its place.
  Ledger ledger_;
  ScratchFolders scratch_;
  NeedFolders need_folders_;
  KilledWrites killed_writes_{node_.roster(), node_.timers(),
                              node_.post(),   node_.kernel(),
                              ledger_,        std::bind_front(&Services::flush_writes_of, this)};
  Receipts receipts_{node_.kernel(), ledger_, files_};
  std::unique_ptr<Sweeper> tape_sweeper_;
  std::unique_ptr<OwnFolders> own_folders_;  // Null unless jobs have the farm's /tmp.
  NodeDirectory directory_;
  likeness::Likeness likeness_;
  NativeHost programs_;
  std::unique_ptr<Cgroups> cgroups_;  // Null unless the operator has given us a subtree.
  CoreShares core_shares_;
  keeper::Keepers keepers_;
  frames::Survivors survivors_{node_.timers(), node_.kernel()};
  ShellHost shell_;
  annals::Pen pen_;
  RestoredEnds restored_ends_;
  ClientServices clients_;
  HistoryReader history_reader_;
  FarmService farm_;
  AgentReports agent_reports_;
  procview::Census census_;
  os::MountChanges mount_changes_;
  unsigned heartbeats_ = 0;
};

}  // namespace vproc

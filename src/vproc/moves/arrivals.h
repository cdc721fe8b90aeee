// The destination's side of a move. It never runs an image without a commit.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "base/event.h"
#include "base/timers.h"
#include "link/post.h"
#include "link/roster.h"
#include "vproc/kernel.h"
#include "vproc/moves/full_nodes.h"
#include "vproc/moves/large_images.h"
#include "vproc/moves/launches.h"
#include "vproc/moves/messages.h"
#include "vproc/process/debts.h"
#include "vproc/process/job_notices.h"
#include "vproc/process/presences.h"
#include "vproc/process/resident.h"
#include "vproc/process/residents.h"
#include "vproc/process/scheduler.h"
#include "vproc/process/users.h"
#include "vproc/relatives/children.h"
#include "vproc/reports/exits.h"
#include "vproc/reports/parents.h"
#include "vproc/tracking/claims.h"
#include "vproc/waves/active_waves.h"

namespace vproc {

using Hosts = std::map<HostKind, Host*>;

class Arrivals {
 public:
  Arrivals(const Roster& roster, Timers& timers, Post& post, const KernelOptions& options,
           const KernelHooks& hooks, const Hosts& hosts, Claims& claims, Users& users,
           const Presences& presences, Scheduler& scheduler, Residents& residents, const Debts& debts,
           Parents& parents, Exits& exits, ActiveWaves& active_waves, Children& children,
           LargeImages& large_images, FullNodes& full_nodes, Launches& launches, JobNotices& job_notices);

  // Some copy may have finished preparing.
  void wake() { timer_.set_within(0ms); }
  bool has_agreed_to(Pid process) const;
  std::size_t size() const { return arriving_.size(); }
  void destroy_pprocs() { arriving_.clear(); }

  void on_view();

  Event<Resident&> arrived;  // It is ours, and has all that it brought. It has not run here yet.

 private:
  using Key = std::pair<Incarnation, move::Attempt>;
  struct Arriving {
    std::unique_ptr<Resident> copy;
    KernelHooks::Confirm holdings;
  };

  std::optional<std::string> refusal(bool is_to_thing) const;
  std::unique_ptr<Pproc> restore(HostKind kind, Reader& image, NodeId from, KernelHooks::Confirm& holdings);
  void on(Incarnation from, const move::Image& message);
  void complete(Incarnation from, const move::Image& message, Reader& rest);
  void prepare_all();
  void on(Incarnation from, move::Commit&& commit);
  std::unique_ptr<Resident> copy_for(Incarnation from, const move::Commit& commit, const move::Parcel& parcel,
                                     Reader& images, KernelHooks::Confirm& holdings);
  void land_when_confirmed(Incarnation source, const move::Commit& commit, std::vector<Pid> pids,
                           const NodeSet& origins, const std::vector<KernelHooks::Confirm>& others,
                           std::vector<std::function<void()>> once_landed);
  void unpack(Resident& process, move::Parcel& parcel, const move::Commit& commit);
  NodeSet origins_to_confirm(const Resident& process, NodeId source) const;

  const Roster& roster_;
  const Timers& timers_;
  Post& post_;
  const KernelOptions& options_;
  const KernelHooks& hooks_;
  const Hosts& hosts_;
  Claims& claims_;
  Users& users_;
  const Presences& presences_;
  Scheduler& scheduler_;
  Residents& residents_;
  const Debts& debts_;
  Parents& parents_;
  Exits& exits_;
  ActiveWaves& active_waves_;
  Children& children_;
  LargeImages& large_images_;
  FullNodes& full_nodes_;
  Launches& launches_;
  JobNotices& job_notices_;
  absl::btree_map<Key, Arriving> arriving_;
  absl::btree_set<Key> unprepared_;  // May name some that have since been given up.
  Timer timer_;
};

}  // namespace vproc

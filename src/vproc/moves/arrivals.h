// The destination's side of a move. It never runs an image without a commit.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "vproc/kernel.h"
#include "vproc/moves/messages.h"
#include "vproc/process/resident.h"

namespace vproc {

class Arrivals {
 public:
  explicit Arrivals(Core& core);

  // Some copy may have finished preparing.
  void wake() { timer_.set_within(0ms); }
  std::size_t size() const { return arriving_.size(); }
  void destroy_pprocs() { arriving_.clear(); }

 private:
  using Key = std::pair<Incarnation, move::Attempt>;
  struct Arriving {
    std::unique_ptr<Resident> copy;
    KernelHooks::Confirm holdings;
  };

  std::optional<std::string> refusal() const;
  std::unique_ptr<Pproc> restore(HostKind kind, Reader& image, NodeId from, KernelHooks::Confirm& holdings);
  void on(Incarnation from, const move::Image& message);
  void complete(Incarnation from, const move::Image& message, Reader& rest);
  void prepare_all();
  void on(Incarnation from, move::Commit&& commit);
  std::unique_ptr<Resident> copy_for(Incarnation from, const move::Commit& commit, const move::Parcel& parcel,
                                     Reader& images, KernelHooks::Confirm& holdings);
  void unpack(Resident& process, move::Parcel& parcel, const move::Commit& commit);
  NodeSet origins_to_confirm(const Resident& process, NodeId source) const;

  Core& core_;
  absl::btree_map<Key, Arriving> arriving_;
  absl::btree_set<Key> unprepared_;  // May name some that have since been given up.
  Timer timer_;
};

}  // namespace vproc

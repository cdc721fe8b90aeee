// Which shared mounts other machines have and this one lacks. A job's model cannot tell that, if it lacks
// them too. Each node tells the first coordinator of its own, and that tells all nodes when the farm's list
// changes.
#pragma once

#include <map>
#include <set>

#include "link/post.h"
#include "mounts/verdict.h"
#include "ties/places.h"

namespace vproc::likeness {

// The paths of those that jobs may use. An automounter's folder stands for all that come and go below it.
std::set<std::string> shared_mount_points(const std::vector<mounts::Mount>& all,
                                          const mounts::Declarations& declared, const ties::Places& places);

// Whether the path is neither on a shared mount nor left to an automounter.
bool lacks_mount(const std::vector<mounts::Mount>& all, std::string_view path);

// Nothing need be mounted in such a folder until it is used.
bool is_automounters_folder(const std::vector<mounts::Mount>& all, std::string_view path);

class FarmsMounts {
 public:
  FarmsMounts(Roster& roster, Timers& timers, Post& post);

  // Whenever this machine's mounts have changed. Until the first call, this node takes no part.
  void note_own(std::vector<mounts::Mount> all, std::set<std::string> shared);
  // Each with a node that has it. They are only grounds for asking, since this machine may be the server.
  const std::map<std::string, NodeId>& lacked() const { return lacked_; }
  bool awaits_new_keepers_list() const { return heard_ != Incarnation{} && heard_ != told_; }
  // The mount that holds the path, if every machine that takes work has it. Otherwise empty.
  std::string_view common_mount_of(std::string_view path) const;
  const std::set<std::string>& common() const { return common_; }  // All such.
  bool is_anywhere(const std::string& mount) const {
    return farms_.contains(mount) || !lacks_mount(own_, mount);
  }
  // False only if this node keeps the list, and that one has not said that it has the mount. We take it to
  // have our automounters.
  bool may_be_on(NodeId node, const std::string& mount) const;
  // Whether the nodes that lack it have been told of one that takes work and has it.
  bool is_listed(std::string_view mount) const;

 private:
  struct Report;
  struct List;

  void report();
  void on(Incarnation from, const List& list);
  void find_lacked();
  void announce();

  const Roster& roster_;
  Post& post_;
  std::vector<mounts::Mount> own_;
  std::optional<std::set<std::string>> shared_;
  Incarnation told_, heard_;  // The keeper that has `shared_`, and the one that last sent a list.
  std::map<std::string, NodeId> farms_, lacked_;
  std::set<std::string> common_;

  // As the keeper.
  std::map<Incarnation, std::set<std::string>> reports_;
  std::map<std::string, NodeId> announced_;
  std::set<std::string> announced_as_common_;
  std::set<Incarnation> untold_;
  Timer announcement_timer_;
};

}  // namespace vproc::likeness

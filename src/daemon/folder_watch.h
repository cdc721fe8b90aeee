// Holds this machine to the farm's shared folders: see likeness/shared_folders.h. It outlives incarnations.
//
// A folder is looked at on a thread of its own, and again only if it was lacking or its mount has changed. So
// a file server that stalls later changes nothing.
#pragma once

#include <future>

#include "daemon/config.h"
#include "likeness/shared_folders.h"
#include "os/mountinfo.h"

namespace vproc {

class FolderWatch {
 public:
  // It waits a little for the folders of the node's own file, so that the node can join as a worker.
  explicit FolderWatch(const Config& config);

  // Takes the farm's settings, which override those of the node's file.
  void follow(const View& view);
  void review();  // It never waits.

  std::uint64_t revision() const { return revision_; }  // It rises when anything below may have changed.
  FolderProof proof() const { return proof_; }
  const std::string& remark() const { return remark_; }  // For `vp nodes`.
  bool is_looking() const;                               // For the first time, at some folder.
  // Whether a node that takes no work may come to with no help: a folder has yet to answer, or all are here
  // and the farm's /tmp has not been tried since.
  bool may_soon_work() const;
  // For spawner::await_farm_tmp. It may outlive this.
  std::function<void(Instant)> listener_for_failed_mounts() const {
    return [latest = failed_mount_](Instant began) { *latest = began; };
  }
  bool can_write_history() const;
  // The farm's `scratch` is here, but jobs would have the /tmp of another that was here before.
  bool has_outdated_tmp() const;
  // What this node would have the farm's settings say: what its file has and they lack, or what it has seen.
  FolderSettings news() const;
  // For a job's agent. A folder that this node need not have is left to the comparison with `model`,
  // if that must have it.
  // A job that `is_from_outside`, and not from a worker, may mean any undeclared mount by its path.
  mounts::Declarations declarations(const Member* model, bool is_from_outside) const;
  // For `vp cluster mark`.
  const std::string& own_tmp() const { return own_tmp_; }
  const std::set<std::string>& undeclared() const { return undeclared_; }

 private:
  // Its ID and its device, both of which are soon reused, and its source and root.
  using MountKey = std::tuple<std::uint64_t, std::uint64_t, std::string, std::string>;
  using Seen = OrErrno<mounts::FolderSighting>;
  struct Folder {
    likeness::SharedFolder declared;
    std::string real_path;  // As last seen.
    std::string point;      // Of the mount on which it was last found.
    MountKey mount;         // That held it when the last look began.
    std::optional<Seen> seen;
    std::future<Seen> look;
    Instant next_look{};

    bool is_here() const { return seen && *seen && declared.is_same(**seen); }
    bool is_settled() const { return is_here() || (seen && *seen && !declared.is_declared()); }
  };

  void claim_tmp(FolderSettings& settings) const;  // For a machine that is alone.
  void declare(FolderSettings settings);
  MountKey mount_of(const std::string& path) const;
  void review(const std::string& path, Folder& folder);
  std::optional<std::string> objection() const;
  std::optional<std::string> objection_to_own_tmp() const;

  const Config& config_;
  const std::string own_tmp_;
  Capacity capacity_ = config_.capacity;  // With the tags that the farm has on record.
  FolderSettings farms_, settings_;       // The second has the node's own as well.
  std::map<std::string, Folder> folders_;
  os::MountChanges mount_changes_;
  os::Mounts mounts_;
  bool is_stale_ = true;  // What follows.
  std::set<std::string> undeclared_;
  FolderProof proof_ = FolderProof::none;
  std::string remark_;
  bool is_looking_ = false;                   // At a folder that this node needs.
  std::optional<Instant> has_folders_since_;  // All that it needs, with or without the farm's /tmp.
  std::shared_ptr<std::atomic<Instant>> failed_mount_ =
      std::make_shared<std::atomic<Instant>>(Instant::min());
  std::uint64_t revision_ = 0;
};

}  // namespace vproc

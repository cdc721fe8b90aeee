// The shared disk of a simulated farm, as one node sees it.
#pragma once

#include <map>

#include "streams/file_system.h"

namespace vproc::sim {

// Regular files only, of which those with a #! line may be run. A directory is "/", "/tmp", or any path with
// a file below it.
class Disk {
 public:
  struct Inode {
    std::uint64_t number = 0;
    std::string bytes;
    std::map<const Disk*, std::size_t> size_seen;  // By each machine, which is named by its own disk.
    std::int64_t changes = 0;

    FileStatus status() const;
    void write(std::size_t offset, std::string_view data);
  };

  std::shared_ptr<Inode> find(const std::string& path) const;
  std::shared_ptr<Inode> create(const std::string& path);
  void remove(const std::string& path) { files_.erase(path); }
  std::optional<std::vector<std::string>> list(const std::string& directory) const;

  // As on NFS, a machine appends at the size that it saw when it last opened, located or wrote the file.
  bool caches_sizes = false;
  std::size_t calls = 0;  // Of all nodes. For a daemon, each is a round trip to the job's agent.

 private:
  std::map<std::string, std::shared_ptr<Inode>> files_;
  std::uint64_t next_number_ = 1;
};

class MemoryFiles final : public FileSystem {
 public:
  // Calls take effect at once. `later` runs their callbacks, in order.
  using Later = std::function<void(std::function<void()>)>;
  // `own` has the paths below `local_place`.
  static constexpr std::string_view local_place = "/local";
  // A file there that can be opened only on the machine where the job was submitted, as one in
  // `local_places`.
  static constexpr std::string_view file_at_home = "/local/home";
  std::function<bool(const Job&)> is_home_of = [](const Job&) { return true; };
  MemoryFiles(Disk& shared, Disk& own, Later later) : shared_(shared), own_(own), later_(std::move(later)) {}

  void open(const Job& job, std::string path, int flags, std::uint32_t mode,
            FileCallback<std::shared_ptr<File>> done) override;
  void stat(const Job& job, std::string path, bool follow_link, FileCallback<FileStatus> done) override;
  void access(const Job& job, std::string path, int mode, FileCallback<void> done) override;
  void list(const Job& job, std::string path, FileCallback<std::vector<std::string>> done) override;
  void resolve(const Job& job, std::string path, FileCallback<std::string> done) override;
  void load(const Job& job, std::string path, std::size_t limit, FileCallback<std::string> done) override;
  void home_of(const Job& job, std::string user, FileCallback<std::string> done) override;
  void tend(const Job& job, local::Request request, FileCallback<local::Reply> done) override;

 private:
  class OpenFile;
  template <class T>
  void answer(FileCallback<T> done, std::type_identity_t<OrErrno<T>> result) {
    ++shared_.calls;
    later_([done = std::move(done), result = std::move(result)] { done(result); });
  }
  OrErrno<FileStatus> status_of(const std::string& path) const;

  Disk& disk_for(const std::string& path) const { return path.starts_with(local_place) ? own_ : shared_; }

  Disk& shared_;
  Disk& own_;
  Later later_;
};

}  // namespace vproc::sim

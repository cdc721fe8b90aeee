// The cluster's streams, as an agent sees them. They live in the daemon, which makes each call.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "files/file_server.h"
#include "native/remote/daemon.h"
#include "native/remote/io.h"
#include "native/trace/real_fd.h"

namespace vproc::native {

class RemoteVproc;

// Functions that give a Stream ask the daemon, and give null if it refuses.
class RemoteStreams {
 public:
  RemoteStreams(Daemon& daemon, files::FileServer& files) : daemon_(daemon), files_(files) {}

  // The daemon closes a stream once we have no reference to it.
  Stream accept(const bridge::Grant& grant, const bridge::Loan& loan);
  static bridge::StreamKey key_of(const Stream& stream);
  static std::uint32_t type_of(const Stream& stream);  // The S_IFMT bits.
  static bool may_be_lent(const Stream& stream);
  static bool may_be_list(const Stream& stream);  // As Streams::may_be_list.

  static const bridge::Loan& loan_of(const Stream& stream);

  // As Streams::poll.
  static std::optional<IoResult> poll(Io& io, RemoteVproc& self);

  // For a program that is starting: our real descriptor behind the stream, which stays ours, or -1.
  int lend(const Stream& stream);
  int lend(int home) { return files_.lend(home); }  // For one that the daemon has named.

  Stream null(int flags);  // It asks nothing, and is good only for a shell that takes a program's place.
  Stream terminal();
  // Our descriptors that are behind streams. They stay open until the event loop next runs.
  std::vector<int> homes();
  Stream find_file(int home, int flags);
  Stream adopt(RealFd file, std::uint32_t type, int flags, const Provenance& provenance = {});
  static const std::string& device_of(const Stream& stream);  // As in Provenance.
  // Tells the home of `file`, which is this node, that its description has a lock.
  void note_lock(const Stream& file) { daemon_.tell(bridge::NoteLock{key_of(file)}); }
  // As Streams::seek_keeper. `done` is called from the event loop.
  void seek_keeper(const LogName& log, std::function<void(bool is_here)> done);
  void on(const bridge::KeeperFound& found);
  // `same_pipe` has those of `homes` that are ends of the same pipe.
  Stream adopt_pipe(RealFd end, Direction side, const std::vector<int>& same_pipe);

 private:
  struct Granted;
  Stream accept(const std::optional<bridge::Grant>& grant);
  int offer_pipe(bridge::StreamKey stream);

  Daemon& daemon_;
  files::FileServer& files_;
  absl::flat_hash_map<bridge::StreamKey, std::weak_ptr<Granted>> granted_;
  std::map<std::uint64_t, std::function<void(bool)>> keepers_sought_;
  std::uint64_t last_question_ = 0;
};

}  // namespace vproc::native

// How the nodes reach a job's client.
#pragma once

#include <functional>
#include <string_view>

#include "base/ids.h"
#include "base/timers.h"
#include "streams/file_system.h"

namespace vproc {

class Description;
// Where a job's client is, as the job ledger knows it.
struct ClientPlace {
  enum class State : std::uint8_t {
    attached,  // At `node`, or last seen there and expected back. If it is not there, we ask again soon.
    detached,  // It has none, until one attaches.
    gone,      // Hung up: writes fail with EIO, and input is at its end.
  };
  State state = State::gone;
  NodeId node{};
  // While it is detached:
  std::string spare_output;       // The file that takes its output. If there is none, that is discarded.
  bool is_input_cut_off = false;  // Reads wait for the next client, since they must not find an end.
};

// A regular file that is the stdout or stderr of a client on this machine. The job's agent may take a copy.
struct ClientsOutput {
  int client = 0;  // Its real PID.
  int descriptor = 0;
  std::uint64_t inode = 0;
  bool may_stall = false;
};

class Vproc;

struct StreamHooks {
  // Whether a real program is known to have had no pipe of the cluster's.
  std::function<bool(const Vproc&)> is_without_pipes = [](const Vproc&) { return false; };
  // True if a real program has ended. It is without pipes from then on.
  std::function<bool(const Vproc&)> take_last_pipes = [](const Vproc&) { return false; };
  // Finds out whether real programs have the ends of the kernel pipe behind that descriptor of the job's
  // agent. It may answer at once, or never.
  struct PipeUsers {
    bool has_reader = false, has_writer = false, has_reader_with_children = false;
  };
  std::function<void(JobId, int descriptor, std::function<void(PipeUsers)>)> find_pipe_users;
  // Has that agent hold up its programs' writes to such a pipe, while it is among
  // Streams::read_ends_in_doubt.
  std::function<void(JobId, int descriptor)> doubt_pipe = [](JobId, int) {};
  // Has that agent keep its programs from finding such a pipe empty, or ends that. The descriptor is of the
  // write end. It lasts from Streams::owe_inflows until the kernel has taken all that was waiting for room
  // then.
  std::function<void(JobId, int descriptor, bool is_owed)> owe_pipe = [](JobId, int, bool) {};
  // Real programs must write no more behind to that end of a pipe, whose last reader may have gone.
  std::function<void(const Description&)> credit_recalled = [](const Description&) {};
  // Calls `then`, perhaps at once, only if no real program that has moved away still has streams here.
  std::function<void(JobId, const std::function<void()>& then)> if_leavers_have_ended =
      [](JobId, const auto& then) { then(); };
  // A file that the job has open is being offered to another node, which would then write it.
  std::function<void(JobId)> file_leaving = [](JobId) {};
  // Has the job's agent call Streams::note_unseen_read for each of these of its descriptors: at once, and
  // then before it says anything after a change of the offset. False if the job has no real programs here.
  std::function<bool(JobId, std::vector<int> descriptors)> watch_offsets =
      [](JobId, const std::vector<int>&) { return true; };
  // The fresh status of a file with that inode which the job's real programs here append to, or ENOENT.
  std::function<void(JobId, std::uint64_t inode, const FileCallback<OpenFileStatus>&)> describe_log =
      [](JobId, std::uint64_t, const auto& done) { done(tl::unexpected(ENOENT)); };
  // Calls `done`, perhaps at once, when no real program of the job can write to a ClientsOutput any more.
  std::function<void(JobId, std::function<void()> done)> recall_outputs = [](JobId, const auto& done) {
    done();
  };
  // Asked only when the client is not at the job's origin, or wherever it last was. `done` must be called
  // in the end, and may be called at once. Without this hook, such a client is gone.
  std::function<void(JobId job, std::function<void(ClientPlace)> done)> locate_client;
};

// A job's first connection has had all its output, in order. A later one may find some of it still on its
// way. One that is made after the job's end names no job, and only gives permits: see own_appends.h.
enum class Attaching : std::uint8_t { first, again, after_the_end };

// A client's connection to this node, for one job. Destroy it when the connection ends or the client is
// replaced, and before the Streams.
class Attachment {
 public:
  virtual ~Attachment() = default;
  // Takes a frame from the client's ClientStreams. False if it is damaged.
  virtual bool receive(std::string_view frame) = 0;
  // Until this connection ends, or a process has the file append.
  virtual void offer(const ClientsOutput& output) = 0;
  // Whether the client has stopped answering while the job has questions for it.
  virtual bool is_silent() const = 0;
  // Another client has taken over, at that node. This one is sent nothing more. `done` is called in a later
  // step, when it has answered all that it was sent, or after `patience`. Then destroy this.
  virtual void retire(NodeId successor, Duration patience, std::function<void()> done) = 0;
  // It has taken over from a client at that node, and is to be sent nothing that that one has taken.
  virtual void succeed(Incarnation predecessor) = 0;

  std::function<void()> on_silence = [] {};
};

}  // namespace vproc

// A regular file that a client was given as a standard stream, and the calls that its job makes on it. They
// are made on the client's own open description, so its offset stays shared with whoever else has that.
#pragma once

#include <map>
#include <vector>

#include "files/descriptor.h"
#include "streams/protocol.h"

namespace vproc::files {

// Its methods may block. One thread at a time may call them.
class RedirectedFile {
 public:
  explicit RedirectedFile(std::shared_ptr<Descriptor> given);

  OrErrno<std::size_t> write(std::string data);
  streams::Answer perform(const streams::ClientRequest& request);
  bool appends(std::uint32_t opening) const;  // As ClientDevices::appends.
  // For a job that is to run again: takes its output out of the file, if that has had nobody else's since.
  // False if that stays where a reader would take it for the next attempt's.
  bool rewind();

 private:
  // What the job has opened anew. Nothing tells of its close, so it keeps no descriptor of its own.
  struct Opening {
    int flags = 0;
    off_t offset = 0;
  };
  // Where the job's calls alone would have left the file.
  struct Extent {
    off_t offset = 0, size = 0;
  };

  OrErrno<std::string> open_anew(const FileCall& call);
  streams::Answer append(const streams::NamedLog& log, const streams::Write& write);
  void note_success(const streams::Operation& operation, std::uint64_t count, off_t& offset);

  std::shared_ptr<Descriptor> given_;
  std::vector<Opening> openings_;
  std::map<int, Descriptor> reopened_;  // By Opening::flags.
  Extent start_;                        // What it had before the job, less what that has cut off.
  Extent own_;
  bool has_appended_ = false;               // The job has, by the file's name.
  std::optional<std::string> proven_path_;  // By which the job last appended to this very file.
};

}  // namespace vproc::files

// An opening of a log that has gone back to its holder to be locked cannot be at its keeper (see Logs). Each
// of its appends is made through a *twin*: a new opening, which goes to the keeper as any other does.
//
// A twin serves one write, since the keeper asks the file server for the size only before an opening's first.
// Whoever had the lock before may have changed the file from any machine.
#pragma once

#include <list>

#include "streams/holder/call.h"
#include "streams/holder/descriptions.h"
#include "streams/home/logs.h"

namespace vproc::streams {

class LockedLogs {
 public:
  using Notify = std::function<void(JobId, const Notice&)>;
  // Sets Homes::append_at_keeper.
  LockedLogs(Timers& timers, FileSystem& files, Homes& homes, Logs& logs, Holdings& holdings,
             Descriptions& descriptions, Notify notify);

  std::size_t size() const { return appends_.size() + with_rests_.size(); }

 private:
  struct Append {
    std::weak_ptr<Home> home;
    std::shared_ptr<Call> call;
    Homes::Appended done;
  };

  void begin(const std::shared_ptr<Home>& home, const Request& request, Homes::Appended done);
  void open_twin(const Append& append, const OpenFileStatus& log);
  void go_without_twin(const Append& append, const OpenFileStatus& log, int error);
  void send(const Append& append, Stream twin);
  void advance();

  FileSystem& files_;
  Logs& logs_;
  Holdings& holdings_;
  Descriptions& descriptions_;
  Notify notify_;
  std::list<Append> appends_;  // Those that have their twins.
  // The twins of writes that are too long for one request, by each RestOfWrite's ID.
  absl::btree_map<std::pair<StreamId, std::uint64_t>, Stream> with_rests_;
  Timer timer_, rest_timer_;
  Lifetime lifetime_;  // File calls may outlast us.
};

}  // namespace vproc::streams

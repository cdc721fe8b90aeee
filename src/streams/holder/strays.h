// Makes the calls that no process is waiting for: see Streams::write_stray. Those of one job keep their
// order.
#pragma once

#include <deque>

#include "streams/holder/client_routes.h"
#include "streams/holder/descriptions.h"

namespace vproc::streams {

class Strays {
 public:
  Strays(Timers& timers, Kernel& kernel, Holdings& holdings, ClientRoutes& clients);

  void write(JobId job, Stream stream, std::string data, std::function<void()> done);
  void describe(JobId job, Stream file, const FileCallback<OpenFileStatus>& done);
  void check_output(JobId job, Stream stream,
                    std::function<void(bool is_usable)> done);  // It waits for no other.
  std::size_t size() const { return writes_.size(); }

 private:
  struct Stray {
    std::shared_ptr<Call> call;
    std::function<void(const IoResult&)> done;
  };
  void add(JobId job, Stream stream, Operation what, std::function<void(const IoResult&)> done,
           const Description* lane = nullptr);
  void advance();
  bool advance(const std::shared_ptr<Call>& call);

  Kernel& kernel_;
  Holdings& holdings_;
  ClientRoutes& clients_;
  std::map<std::pair<JobId, const Description*>, std::deque<Stray>> writes_;
  Timer timer_;
};

}  // namespace vproc::streams

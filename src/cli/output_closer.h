// Gives the reader of our stdout its end of file once no process of the job holds that stream, though the job
// goes on. journal/bugs/streams-231.md says why the holders are looked for, and not counted as they come and
// go.
#pragma once

#include <unistd.h>

#include <boost/asio/steady_timer.hpp>

#include "cli/warning_queue.h"
#include "client/client.h"
#include "client/job_requests.h"
#include "files/standard_devices.h"

namespace vproc::cli {

class OutputCloser {
 public:
  OutputCloser(client::Client& cluster, StandardDevices& devices, const ClientStreams& streams,
               const WarningQueue& warnings, JobId job, bool may_have_retries);
  void stop() { is_stopped_ = true; }  // The job has ended, or is no longer ours.

 private:
  void ask_for_retries();
  void look_after(Duration delay);
  void on_answer(const client::Answer<client::FindWriter::Reply>& found);

  client::Client& cluster_;
  StandardDevices& devices_;
  const ClientStreams& streams_;
  const WarningQueue& warnings_;
  client::FindWriter request_;
  bool may_have_retries_;
  const pid_t caller_ = getppid();
  boost::asio::steady_timer timer_{cluster_.loop()};
  std::optional<std::int64_t>
      written_when_unheld_;  // If the last look found no holder, and nothing to write.
  bool is_stopped_ = false;
};

}  // namespace vproc::cli

// A job's frames for the web page, a screenful at a time. They are fetched on a thread, since the history's
// file server may stall, and are kept for a moment, so that paging and sorting cost the farm nothing.
#pragma once

#include <boost/asio/steady_timer.hpp>
#include <future>
#include <map>
#include <nlohmann/json.hpp>

#include "cli/history/inquiry.h"

namespace vproc::cli {

class FramePages {
 public:
  using OnFrames = std::function<void(const client::Answer<JobsFrames>&)>;
  struct View {
    std::string state, find, sort;  // Each may be empty.
    std::size_t from = 0, count = 0;
  };

  explicit FramePages(client::Client& client) : client_(client), timer_(client.loop()) {}

  void with_frames_of(JobId job, OnFrames then);
  static nlohmann::ordered_json render(const JobsFrames& all, const View& view);

 private:
  struct Kept {
    client::Answer<JobsFrames> frames;
    std::future<client::Answer<JobsFrames>> coming;
    Instant asked, fresh_until;
    std::vector<OnFrames> waiting;
  };

  void collect();

  client::Client& client_;
  std::map<JobId, Kept> kept_;
  boost::asio::steady_timer timer_;
};

}  // namespace vproc::cli

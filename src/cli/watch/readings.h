// What the web page asks about jobs. It is read on a thread, since the history's file server may stall, and
// is kept for a moment, so that paging and sorting cost the farm nothing.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <future>
#include <map>

#include "client/client.h"
#include "files/start_apart.h"
#include "net/system.h"

namespace vproc::cli {

template <class T>
class Readings {
 public:
  using Read = std::function<client::Answer<T>(client::Client&, JobId)>;  // It may block.
  using Then = std::function<void(const client::Answer<T>&)>;

  Readings(client::Client& client, Read read)
      : client_(client), read_(std::move(read)), timer_(client.loop()) {}

  void with(JobId job, Then then) {
    std::erase_if(kept_, [](const auto& entry) {
      return entry.second.waiting.empty() && entry.second.fresh_until <= net::now();
    });
    const auto [entry, is_new] = kept_.try_emplace(job);
    if (!is_new && entry->second.waiting.empty()) return then(entry->second.answer);
    entry->second.waiting.push_back(std::move(then));
    if (!is_new) return;
    const client::ClientOptions options{.heeds_vp_node = false, .passport = client_.passport()};
    entry->second.asked = net::now();
    entry->second.coming = files::start_apart([job, options, read = read_] {
      return client::Client::connect(options).and_then(
          [&](const auto& cluster) { return read(*cluster, job); });
    });
    collect();
  }

 private:
  struct Kept {
    client::Answer<T> answer;
    std::future<client::Answer<T>> coming;
    Instant asked, fresh_until;
    std::vector<Then> waiting;
  };

  static constexpr Duration poll_period = 20ms, longest_rest = 10s;
  static constexpr int rest_to_work =
      4;  // So an open page keeps a fifth of a core busy at most, for each job.

  // The loop is for one thread, so no other can wake it.
  void collect() {
    for (auto& [job, kept] : kept_) {
      if (!kept.coming.valid()) continue;
      if (kept.coming.wait_for(0s) == std::future_status::timeout) {
        timer_.expires_after(poll_period);
        timer_.async_wait([this](boost::system::error_code cancelled) {
          if (!cancelled) collect();
        });
        continue;
      }
      kept.answer = kept.coming.get();
      kept.fresh_until = net::now() + std::min(rest_to_work * (net::now() - kept.asked), longest_rest);
      for (const Then& then : std::exchange(kept.waiting, {})) then(kept.answer);
    }
  }

  client::Client& client_;
  Read read_;
  std::map<JobId, Kept> kept_;
  boost::asio::steady_timer timer_;
};

}  // namespace vproc::cli

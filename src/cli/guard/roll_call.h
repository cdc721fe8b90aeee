// Members that wait to start tell each other how far their logs go. Each answers where its etcd will listen
// for peers, so no port is added, and nobody can say that it waits while its etcd runs.
#pragma once

#include <array>
#include <atomic>
#include <boost/asio/basic_socket_acceptor.hpp>
#include <boost/asio/generic/stream_protocol.hpp>
#include <boost/asio/thread_pool.hpp>

#include "cli/guard/member.h"
#include "cli/guard/standing.h"

namespace vproc::guard {

class RollCall {
 public:
  // Answers from a thread of its own, until it is destroyed.
  static Outcome<std::unique_ptr<RollCall>> open(const Member& member, Standing standing);
  RollCall(const RollCall&) = delete;
  RollCall& operator=(const RollCall&) = delete;
  ~RollCall();

  bool was_asked_by(std::size_t other) const { return was_asked_by_.at(other); }

  // Empty unless the member with that URL is waiting just now.
  static std::optional<Standing> ask(const Member& asker, const std::string& peer_url);
  // Whether a guard or an etcd listens there.
  static bool finds_anybody(const std::string& peer_url);

 private:
  using Protocol = boost::asio::generic::stream_protocol;

  RollCall(const Member& member, Standing standing) : member_(member), standing_(std::move(standing)) {}
  void accept();
  void answer(Protocol::socket socket);

  const Member& member_;
  Standing standing_;
  std::array<std::atomic<bool>, 2> was_asked_by_{};  // In the order of Member::others.
  boost::asio::thread_pool thread_{1};
  boost::asio::basic_socket_acceptor<Protocol> listener_{thread_};
};

}  // namespace vproc::guard

// A listing may take a hundred megabytes here, and time on every node. So each user has only a few under way,
// over all its connections, and the others wait.
#pragma once

#include <map>

#include "daemon/session.h"
#include "node/node.h"

namespace vproc {

class ListingQueue {
 public:
  // It must call `done` once, when the listing's memory is about to be freed.
  using Start = std::function<void(std::function<void()> done)>;

  explicit ListingQueue(Node& node) : node_(node) {}

  template <class Request>
  void add(Uid user, const ClientCall<Request>& call, Start start) {
    Queue& queue = queues_[user];
    const std::uint64_t token = ++last_token_;
    queue.waiting.emplace(token, std::move(start));
    call.on_abandoned([&queue, token] { queue.waiting.erase(token); });
    start_next(queue);
  }

 private:
  static constexpr std::size_t most_under_way = 4;

  struct Queue {
    std::map<std::uint64_t, Start> waiting;
    std::size_t under_way = 0;
  };

  void start_next(Queue& queue) {
    if (queue.waiting.empty() || queue.under_way == most_under_way) return;
    const Start start = std::move(queue.waiting.extract(queue.waiting.begin()).mapped());
    ++queue.under_way;
    start([this, &queue] {
      node_.submit([this, &queue] {
        --queue.under_way;
        start_next(queue);
      });
    });
  }

  Node& node_;
  std::map<Uid, Queue> queues_;
  std::uint64_t last_token_ = 0;
};

}  // namespace vproc

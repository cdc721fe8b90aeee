// Serves clients' listings of processes. One may take hundreds of megabytes here, and time on every node. So
// each user has only a few under way, over all its connections, and the others wait. Partial listings have a
// queue of their own, since a whole one waits out an outage.
#pragma once

#include "client/job_requests.h"
#include "client/process_requests.h"
#include "daemon/listing_queue.h"

namespace vproc {

class ListingService {
 public:
  using Call = ClientCall<client::ListProcesses>;

  explicit ListingService(Node& node) : node_(node) {}

  void add(Uid user, const client::ListProcesses& request, const Call& call);

  static constexpr Duration patience =
      20s;  // Well past a silent node's verdict, after which a list is whole.
  void find_writer(Uid user, const client::FindWriter& request, const ClientCall<client::FindWriter>& call);

 private:
  void list(const client::ListProcesses& request, const Call& call, Instant asked,
            const std::function<void()>& done);
  void send(const std::shared_ptr<Listing>& listing, std::size_t sent, const Call& call,
            const std::function<void()>& done);

  Node& node_;
  ListingQueue whole_{node_}, partial_{node_};
};

}  // namespace vproc

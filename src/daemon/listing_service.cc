#include "daemon/listing_service.h"

#include <span>

namespace vproc {
namespace {

using client::ListProcesses;

constexpr Duration partial_patience = 2s;
constexpr Duration least_patience = 250ms;
constexpr std::size_t rows_per_item = 4096, items_per_turn = 4;

}  // namespace

void ListingService::add(Uid user, const ListProcesses& request, const Call& call) {
  if (request.scope.kind > Scope::Kind::cluster) return call.fail(Error::invalid);
  const auto start = std::bind_front(&ListingService::list, this, request, call, node_.timers().now());
  if (request.scope.kind == Scope::Kind::process) return start([] {});
  ListingQueue& queue = request.partial ? partial_ : whole_;
  queue.add(user, call, start);
}

void ListingService::list(const ListProcesses& request, const Call& call, Instant asked,
                          const std::function<void()>& done) {
  // In an outage, its time in the queue was spent waiting for the same silent nodes.
  const Duration waited = node_.roster().suspects().any() ? node_.timers().now() - asked : 0s;
  const Duration left = request.partial ? std::max(partial_patience - waited, least_patience) : patience;
  node_.kernel().list(request.scope, left, request.partial, [this, call, done](Result<Listing> listing) {
    if (!listing && listing.error() == Error::no_such_process) listing = Listing();
    if (listing) return send(std::make_shared<Listing>(std::move(*listing)), 0, call, done);
    call.fail(listing.error());
    done();
  });
}

// Even for a client that has gone, the rows are freed a few at a time.
void ListingService::send(const std::shared_ptr<Listing>& listing, std::size_t sent, const Call& call,
                          const std::function<void()>& done) {
  const std::size_t size = listing->rows.size();
  for (std::size_t items = 0; items < items_per_turn && sent < size; ++items) {
    const auto rows = std::span(listing->rows).subspan(sent, std::min(rows_per_item, size - sent));
    call.send(ListProcesses::Item(std::move_iterator(rows.begin()), std::move_iterator(rows.end())));
    sent += rows.size();
  }
  if (sent < size) return node_.submit([=, this] { send(listing, sent, call, done); });
  call.reply({std::move(listing->gaps)});
  done();
}

}  // namespace vproc

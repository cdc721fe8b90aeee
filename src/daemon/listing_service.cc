#include "daemon/listing_service.h"

#include <span>

namespace vproc {
namespace {

using client::FindWriter;
using client::ListProcesses;

constexpr Duration partial_patience = 2s;
constexpr Duration least_patience = 250ms;
constexpr std::size_t rows_per_item = 4096, items_per_turn = 4;

std::optional<Pid> writer_among(const Listing& listing) {
  const auto row = std::ranges::find_if(listing.rows, &ProcessRow::is_beside_output);
  return row != listing.rows.end() ? std::optional(row->pid) : std::nullopt;
}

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
  const auto give_up =
      node_.kernel().list(request.scope, left, request.partial, [this, call, done](Result<Listing> listing) {
        if (!listing && listing.error() == Error::no_such_process) listing = Listing();
        if (listing) return send(std::make_shared<Listing>(std::move(*listing)), 0, call, done);
        call.fail(listing.error());
        done();
      });
  call.on_abandoned([&node = node_, give_up] { node.submit(give_up); });
}

void ListingService::find_writer(Uid user, const FindWriter& request, const ClientCall<FindWriter>& call) {
  if (!is_valid(request.job.origin()) || !is_valid(request.likely.origin())) return call.fail(Error::invalid);
  const auto list_job = [this, job = request.job, call](const std::function<void()>& done) {
    node_.kernel().list(Scope::of(job), patience, false, [call, done](const Result<Listing>& all) {
      done();
      if (!all || all->rows.empty()) return call.fail(all ? Error::no_such_process : all.error());
      call.reply({writer_among(*all), static_cast<std::uint32_t>(all->rows.size())});
    });
  };
  node_.kernel().list(Scope::of(request.likely), patience, false, [=, this](const Result<Listing>& one) {
    if (!one && one.error() != Error::no_such_process) return call.fail(one.error());
    if (one && writer_among(*one)) return call.reply({request.likely});
    if (call.is_open()) whole_.add(user, call, list_job);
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

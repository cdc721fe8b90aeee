// This node's part in keeping the history, and in answering for it. It lasts for one incarnation.
#pragma once

#include "client/history_requests.h"
#include "daemon/listing_queue.h"
#include "daemon/sessions.h"
#include "history/informant.h"
#include "history/scribe.h"
#include "history/witness.h"

namespace vproc {

class HistoryService {
 public:
  HistoryService(Node& node, Sessions& sessions, Ledger& ledger, progress::Collector& collector);

  void write_in(history::Book& book, std::function<bool()> is_at_hand = {}) {
    scribe_.write_in(book, std::move(is_at_hand));
  }
  bool owes_writing() const { return dossiers_.owes_writing(); }
  std::size_t size() const { return witness_.size() + informant_.size() + dossiers_.size(); }

 private:
  void inquire(const history::Inquiry& inquiry, const ClientCall<client::ListUnwritten>& call,
               const std::function<void()>& done);

  history::Witness witness_;
  history::Informant informant_;
  history::Dossiers dossiers_;
  history::Scribe scribe_;
  ListingQueue inquiries_;
};

}  // namespace vproc

// A job that a restored backup has as unfinished may have ended since. Only the history can say how.
#pragma once

#include <deque>

#include "annals/pen.h"
#include "jobs/ledger.h"
#include "node/node.h"

namespace vproc {

class RestoredEnds {
 public:
  RestoredEnds(boost::asio::io_context& loop, Node& node, std::string folder, const history::SealKey& secret);

  // For LedgerOptions::recall.
  void recall(const JobRecord& job, LedgerOptions::Recalled done);

 private:
  void read_next();

  annals::Pen pen_;  // Of its own, so that it waits for no other reader.
  std::deque<std::pair<history::JobFacts, LedgerOptions::Recalled>> waiting_;  // The first is being read.
};

}  // namespace vproc

#include "daemon/restored_ends.h"

namespace vproc {

RestoredEnds::RestoredEnds(boost::asio::io_context& loop, Node& node, std::string folder,
                           const history::SealKey& secret)
    : pen_(loop, std::bind_front(&Node::submit, &node), std::move(folder), secret, [](std::string_view) {}) {}

void RestoredEnds::recall(const JobRecord& job, LedgerOptions::Recalled done) {
  waiting_.emplace_back(history::JobFacts::of(job), std::move(done));
  if (waiting_.size() == 1) read_next();
}

void RestoredEnds::read_next() {
  if (waiting_.empty()) return pen_.rest();
  pen_.read_reckoning(waiting_.front().first, [this](const std::optional<history::Reckoning>& reckoning) {
    const LedgerOptions::Recalled done = std::move(waiting_.front().second);
    waiting_.pop_front();
    read_next();
    if (!reckoning || !reckoning->ended || !reckoning->status) return done(std::nullopt);
    done(LedgerOptions::End{*reckoning->status, *reckoning->ended});
  });
}

}  // namespace vproc

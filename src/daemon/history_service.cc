#include "daemon/history_service.h"

namespace vproc {

HistoryService::HistoryService(Node& node, Sessions& sessions, Ledger& ledger, progress::Collector& collector)
    : witness_(node.roster(), node.timers(), node.post(), node.kernel(), node.room()),
      informant_(node.roster(), node.timers(), node.post(), node.kernel(), node.room()),
      dossiers_(node.roster(), node.timers(), node.post(), ledger, collector),
      scribe_(node.roster(), node.timers(), node.post(), dossiers_),
      inquiries_(node) {
  using client::ListUnwritten;
  const auto serve = [this](Session& session, const ListUnwritten& request,
                            const ClientCall<ListUnwritten>& call) {
    inquiries_.add(session.caller().uid, call,
                   std::bind_front(&HistoryService::inquire, this, request.inquiry, call));
  };
  sessions.on<ListUnwritten>(serve, /*at_once=*/1);
}

void HistoryService::inquire(const history::Inquiry& inquiry, const ClientCall<client::ListUnwritten>& call,
                             const std::function<void()>& done) {
  scribe_.inquire(inquiry, [call, done](const Result<history::Unwritten>& unwritten) {
    done();
    if (!unwritten)
      return call.fail(unwritten.error(), "the coordinator that writes the history is not answering");
    call.reply(*unwritten);
  });
}

}  // namespace vproc

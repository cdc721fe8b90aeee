#include "daemon/history_service.h"

#include "client/history_requests.h"

namespace vproc {

HistoryService::HistoryService(Node& node, Sessions& sessions, Ledger& ledger, progress::Collector& collector)
    : witness_(node.roster(), node.timers(), node.post(), node.kernel(), node.room()),
      informant_(node.roster(), node.timers(), node.post(), node.kernel(), node.room()),
      dossiers_(node.roster(), node.timers(), node.post(), ledger, collector),
      scribe_(node.roster(), node.timers(), node.post(), dossiers_) {
  using client::ListUnwritten;
  const auto serve = [this](Session&, const ListUnwritten& request, const ClientCall<ListUnwritten>& call) {
    scribe_.inquire(request.inquiry, [call](const Result<history::Unwritten>& unwritten) {
      if (!unwritten)
        return call.fail(unwritten.error(), "the coordinator that writes the history is not answering");
      call.reply(*unwritten);
    });
  };
  sessions.on<ListUnwritten>(serve, /*at_once=*/1);
}

}  // namespace vproc

#include "daemon/client_services.h"

#include "client/node_requests.h"
#include "daemon/process_service.h"

namespace vproc {

ClientServices::ClientServices(Node& node, Ledger& ledger, Streams& streams, NodeDirectory& directory,
                               ShellHost& shell, ScratchFolders& scratch)
    : sessions_(node, {.silence = ledger.options().distant_window}),
      jobs_(sessions_, ledger, streams, shell, scratch) {
  serve_processes(sessions_);
  sessions_.on<client::ListNodes>(
      [&directory](Session&, client::ListNodes, const ClientCall<client::ListNodes>& call) {
        directory.list([call](const std::vector<NodeRow>& rows) { call.reply(rows); });
      });
}

}  // namespace vproc

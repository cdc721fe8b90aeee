#include "daemon/client_services.h"

#include "client/node_requests.h"
#include "daemon/process_service.h"

namespace vproc {

ClientServices::ClientServices(Node& node, Store& store, Ledger& ledger, Streams& streams,
                               NodeDirectory& directory, ShellHost& shell, ScratchFolders& scratch,
                               HostFacts host)
    : sessions_(node, {.silence = ledger.options().silent_window}),
      jobs_(sessions_, ledger, streams, shell, scratch, std::move(host)),
      history_(node, sessions_, ledger, jobs_.collector()) {
  serve_processes(sessions_, jobs_.reruns(), store);
  sessions_.on<client::ListNodes>(
      [&directory](Session&, client::ListNodes, const ClientCall<client::ListNodes>& call) {
        directory.list([call](const std::vector<NodeRow>& rows) { call.reply(rows); });
      });
  sessions_.on<client::ListRoom>(
      [&node](Session&, client::ListRoom, const ClientCall<client::ListRoom>& call) {
        node.room().survey([call](const Result<room::Occupancy>& held) {
          if (!held) return call.fail(held.error());
          call.reply(*held);
        });
      });
}

}  // namespace vproc

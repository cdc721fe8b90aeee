#include "daemon/client_services.h"

#include <climits>

#include "client/node_requests.h"
#include "daemon/job_finder.h"
#include "daemon/process_service.h"

namespace vproc {

ClientServices::ClientServices(Node& node, Store& store, Ledger& ledger, Streams& streams,
                               NodeDirectory& directory, ShellHost& shell, ScratchFolders& scratch,
                               const HostFacts& host)
    : sessions_(node, {.silence = ledger.options().silent_window}),
      jobs_(sessions_, ledger, streams, shell, scratch, host),
      history_(node, sessions_, ledger, jobs_.collector()) {
  serve_processes(sessions_, jobs_.reruns(), store);
  serve_job_finding(sessions_, ledger);
  sessions_.on<client::ListNodes>(
      [&directory](Session&, client::ListNodes, const ClientCall<client::ListNodes>& call) {
        directory.list([call](const std::vector<NodeRow>& rows) { call.reply(rows); });
      });
  sessions_.on<client::FindJobsFile>([places = host.places](Session&, const client::FindJobsFile& file,
                                                            const ClientCall<client::FindJobsFile>& call) {
    if (file.path.size() >= PATH_MAX) return call.fail(Error::invalid);
    const std::string path = places.outside_jobs(ties::normal_path(file.path));
    call.reply({path, places.is_local(path)});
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

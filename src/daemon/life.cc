#include "daemon/life.h"

#include <unistd.h>

#include "daemon/drain_duties.h"

namespace vproc {

Life::Life(boost::asio::io_context& loop, Incarnation self, NodeDriver driver, Membership& membership,
           Store& store, std::uint64_t seed, const UserLimits& limits, Duration client_timeout)
    : agents_(loop, std::bind_front(&Node::submit, &node_), limits.in_agents),
      files_(loop, std::bind_front(&Node::submit, &node_), agents_),
      node_(self, {.kernel = {.user_memory = limits.memory, .seed = seed}}, std::move(driver)),
      store_(store, node_),
      streams_(node_.roster(), node_.timers(), node_.post(), node_.barrier(), node_.kernel(), files_),
      ledger_(node_.roster(), node_.timers(), node_.post(), node_.barrier(), node_.kernel(), store_,
              {.wall_clock =
                   [] {
                     return std::chrono::floor<WallTime>(std::chrono::system_clock::now().time_since_epoch());
                   },
               .distant_window = client_timeout}),
      directory_(node_.roster(), node_.timers(), node_.post(), [&membership] { return membership.table(); }),
      programs_(node_, streams_, agents_, files_, std::bind_front(&ShellHost::start, &shell_)),
      shell_(node_.timers(), streams_, &programs_),
      clients_(node_, ledger_, streams_, directory_, shell_),
      farm_(clients_.sessions(), Uid{::geteuid()}, std::bind_front(&Membership::set_setting, &membership)),
      agent_reports_(node_, agents_, files_, clients_.jobs().stalls()) {
  sessions().limit_users(limits);
  add_drain_duties(node_, streams_, ledger_, clients_.jobs());
  node_.kernel().add_host(HostKind::shell, shell_);
}

Life::~Life() { node_.kernel().destroy_pprocs(); }

void Life::extend_lease(Instant end) {
  agent_reports_.look_for_stalls(std::chrono::steady_clock::now());
  agents_.renew_lease(end.time_since_epoch());
}

bool Life::is_dispensable() {
  return node_.kernel().resident_count() == 0 && node_.balance().drain().has_settled();
}

}  // namespace vproc

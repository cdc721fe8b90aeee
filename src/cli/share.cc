// vp share
#include <fmt/core.h>
#include <grp.h>

#include "cli/arguments.h"
#include "cli/command.h"
#include "cli/follow.h"
#include "cli/table.h"
#include "client/client.h"
#include "client/farm_requests.h"
#include "client/node_requests.h"
#include "os/accounts.h"

namespace vproc::cli {
namespace {

using client::AdjustShare;

std::string group_name(std::uint32_t id) {
  const group* found = getgrgid(id);
  return found != nullptr ? found->gr_name : std::to_string(id);
}

int share(const AdjustShare& request, bool json) {
  const auto reply = follow(request, 20, [](const auto& so_far) { return so_far.in_force; });
  if (!reply) return report(reply.error());
  if (!reply->in_force) return complain(try_again, "some node or coordinator is not answering");
  if (request.removes) return success;
  if (!request.account.empty() && !reply->shares.contains(request.account))
    return complain(final_no, fmt::format("the farm has no account '{0}'; 'vp share {0} WEIGHT' makes it",
                                          request.account));

  auto occupancy = client::ask(client::ListRoom{});
  Table table({"name", "weight", "group", "cores_held", "memory_held", "jobs_waiting"}, json);
  for (const auto& [name, one] : reply->shares) {
    if (!request.account.empty() && name != request.account) continue;
    const auto use = occupancy ? occupancy->accounts[name] : room::Occupancy::OfAccount();
    const auto if_known = [&](const Cell& cell) { return occupancy ? cell : Cell(); };
    const std::string members = one.group ? group_name(*one.group) : "";
    table.add({name, std::int64_t{one.weight}, one.group ? Cell(members) : Cell(),
               if_known(static_cast<std::int64_t>(use.held.cores)), if_known(Bytes{use.held.memory}),
               if_known(std::int64_t{use.jobs_waiting})});
  }
  table.print();
  return success;
}

const Command share_command(
    "share", "Show or set the accounts that share the farm", [](CLI::App& app) -> Action {
      const auto request = std::make_shared<AdjustShare>();
      const auto json = std::make_shared<bool>();
      CLI::Option* name = app.add_option("NAME", request->account, "Such as a show's (default: all)")
                              ->check(objection_to_label);
      const auto take_weight = [request](const std::string& text) {
        request->weight =
            static_cast<std::uint32_t>(whole_number("WEIGHT", text, 1, room::Share::greatest_weight));
      };
      CLI::Option* weight = app.add_option_function<std::string>("WEIGHT", take_weight,
                                                                 "A whole number, such as its percentage")
                                ->type_name("");
      const auto take_group = [request](const std::string& text) {
        request->group.emplace(os::group_named(text));
        if (!*request->group)
          throw CLI::ValidationError("--group", fmt::format("this machine knows no group '{:.40}'", text));
      };
      CLI::Option* members =
          app.add_option_function<std::string>("--group", take_group,
                                               "Only its members, and operators, may use the account")
              ->needs(weight);
      app.add_flag_callback(
             "--no-group", [request] { request->group.emplace(); }, "Let anybody use it again")
          ->needs(weight)
          ->excludes(members);
      app.add_flag("--remove", request->removes, "Forget the account. Its jobs go on, with a weight of 1")
          ->needs(name)
          ->excludes(weight);
      add_json(app, *json);
      app.footer(
          "Accounts that have work waiting share the farm by weight, and each one's users share its part "
          "equally.\n"
          "'vp run --account NAME' starts a job in one. All other jobs are in the account 'default'.");
      return [=] { return share(*request, *json); };
    });

}  // namespace
}  // namespace vproc::cli

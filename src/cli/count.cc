// vp count
#include <fmt/core.h>

#include "cli/arguments.h"
#include "cli/command.h"
#include "cli/follow.h"
#include "cli/table.h"
#include "client/client.h"
#include "client/farm_requests.h"

namespace vproc::cli {
namespace {

using client::AdjustCount;

int count(const AdjustCount& request, bool json) {
  auto reply = follow(request, 20, [](const auto& so_far) { return so_far.in_force; });
  if (!reply) return report(reply.error());
  if (!reply->in_force) return complain(try_again, "some node or coordinator is not answering");
  if (request.removes) return success;
  if (!request.label.empty() && !reply->totals.contains(request.label))
    return complain(final_no,
                    fmt::format("the farm has no {0}; 'vp count {0} N' says how many it has", request.label));

  Table table({"name", "count", "held"}, json);
  for (const auto& [name, total] : reply->totals) {
    if (request.label.empty() || name == request.label)
      table.add({name, std::int64_t{total}, std::int64_t{reply->held[name]}});
  }
  table.print();
  return success;
}

// With a count, `need -r` holds no more of something at once than the farm has. There is none by default,
// since only the operator knows the number. Set one for each kind of licence. No gain against having none was
// measured; journal/room.md, "Short licences", has how fairly they are shared.
const Command count_command(
    "count", "Show or set how many the farm has of something counted", [](CLI::App& app) -> Action {
      const auto request = std::make_shared<AdjustCount>();
      const auto json = std::make_shared<bool>();
      CLI::Option* name_option =
          app.add_option("NAME", request->label, "Such as a kind of licence (default: all)")
              ->check(objection_to_label);
      CLI::Option* total_option =
          app.add_option("N", request->total, "How many there are")->check(CLI::Range(0, 1'000'000));
      app.add_flag("--remove", request->removes, "Forget the count")
          ->needs(name_option)
          ->excludes(total_option);
      add_json(app, *json);
      app.footer(
          "'need -r NAME=COUNT' waits until that many are free, and holds them while its command runs.\n"
          "Lowering or removing a count ends nothing that is running, and what waits for it goes on "
          "waiting.");
      return [=] { return count(*request, *json); };
    });

}  // namespace
}  // namespace vproc::cli

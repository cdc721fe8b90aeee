// vp forget and vp tag.
#include <fmt/format.h>

#include "cli/arguments.h"
#include "cli/command.h"
#include "cli/follow.h"
#include "cli/table.h"
#include "client/fleet_requests.h"
#include "client/node_names.h"
#include "client/node_requests.h"
#include "net/directory.h"

namespace vproc::cli {
namespace {

using client::EditNode;
using client::ExpectTag;

client::Answer<std::vector<NodeRow>> nodes_meant_by(const std::string& word) {
  auto rows = client::ask(client::ListNodes{});
  if (!rows) return rows;
  if (client::is_machine_name(word)) return client::nodes_on(word, std::move(*rows));
  std::erase_if(*rows, [&](const NodeRow& row) { return net::parse_node(word) != row.node; });
  if (rows->empty())
    return client::failure(Error::no_such_node, fmt::format("there is no node {}; see 'vp nodes'", word));
  return rows;
}

std::string name_of_node(const NodeRow& row) {
  return fmt::format("node {} of {}", number_of(row.node), printable(row.machine));
}

template <class Request>
int put_in_force(const Request& request, std::string_view subject) {
  const auto reply = follow(request, 20, [](const auto& so_far) { return so_far.in_force; });
  if (!reply) return report(reply.error(), subject);
  return reply->in_force ? success : complain(try_again, "some node or coordinator is not answering");
}

int edit_each(const std::vector<NodeRow>& rows, EditNode edit) {
  for (const NodeRow& row : rows) {
    edit.node = row.node;
    edit.machine = row.machine;
    if (const int status = put_in_force(edit, name_of_node(row)); status != success) return status;
  }
  return success;
}

int forget_machine(const std::string& word) {
  const auto rows = nodes_meant_by(word);
  if (!rows) return report(rows.error());
  const auto living =
      std::ranges::find_if(*rows, [](const NodeRow& row) { return row.state != NodeState::down; });
  if (living == rows->end()) return edit_each(*rows, {.forgets = true});
  return complain(final_no, fmt::format("{} is {}, and only a node that is down can be forgotten{}",
                                        name_of_node(*living), name_of(living->state),
                                        rows->size() > 1 ? ". To forget another, give its number" : ""));
}

const Command forget_command(
    "forget", "Remove machines that are down from the farm", [](CLI::App& app) -> Action {
      const auto words = std::make_shared<std::vector<std::string>>();
      app.add_option("MACHINE", *words, "A machine's name, or a node's number")->required();
      app.footer(
          "Its tags and its reason for being closed go too, and its number is free for another machine.\n"
          "Needs that are already queued go on waiting. If its daemon is started again, it joins as a new "
          "node.");
      return [words] {
        int worst = success;
        for (const std::string& word : *words) {
          const int status = forget_machine(word);
          if (status != success && worst != final_no) worst = status;
        }
        return worst;
      };
    });

struct TagOptions {
  std::string machine;
  std::vector<std::string> changes, expected, unexpected;
  bool json = false;
};

int list_tags(const TagOptions& options) {
  const bool is_of_farm = options.machine.empty();
  const auto rows = is_of_farm ? client::ask(client::ListNodes{}) : nodes_meant_by(options.machine);
  if (!rows) return report(rows.error());
  const auto farm = client::ask(ExpectTag{});
  if (!farm) return report(farm.error());
  struct Bearers {
    std::int64_t all = 0, living = 0;
  };
  std::map<std::string, Bearers> tags;
  for (const std::string& tag : is_of_farm ? farm->expected : std::set<std::string>()) tags.try_emplace(tag);
  for (const NodeRow& row : *rows) {
    for (const std::string& tag : row.capacity.tags) {
      ++tags[tag].all;
      tags[tag].living += client::is_in_view(row) ? 1 : 0;
    }
  }
  Table table({"tag", "nodes", "living", "expected"}, options.json);
  for (const auto& [tag, bearers] : tags)
    table.add({tag, bearers.all, bearers.living, Flag{farm->expected.contains(tag)}});
  table.print();
  return success;
}

int change_tags(const TagOptions& options) {
  EditNode edit;
  for (const std::string& word : options.changes) {
    if (!word.starts_with('+') && !word.starts_with('-'))
      return complain(usage_error,
                      fmt::format("write +{0} to add that tag, or -{0} to remove it", printable(word)));
    if (const std::string objection = objection_to_label(word.substr(1)); !objection.empty())
      return complain(usage_error, objection);
    edit.tags[word.substr(1)] = word.starts_with('+');
  }
  if (edit.tags.size() > Capacity::most_tags)
    return complain(usage_error, fmt::format("give {} tags at most", Capacity::most_tags));
  const auto rows = nodes_meant_by(options.machine);
  return rows ? edit_each(*rows, edit) : report(rows.error());
}

int act_on_tags(const TagOptions& options) {
  if (!options.changes.empty()) return change_tags(options);
  if (options.expected.empty() && options.unexpected.empty()) return list_tags(options);
  for (const bool is_expected : {false, true}) {
    for (const std::string& tag : is_expected ? options.expected : options.unexpected) {
      if (const int status = put_in_force(ExpectTag{tag, is_expected}, ""); status != success) return status;
    }
  }
  return success;
}

// After the machine, -gpu and even -h are tags. No tag begins with a dash, so long options stay options.
void part_changes_from_options(std::vector<std::string>& words) {
  const auto is_json = [](const std::string& word) { return word == "--json"; };
  const auto is_long = [](const std::string& word) { return word.starts_with("--"); };
  const auto rest = std::ranges::stable_partition(words, is_json);
  if (rest.empty() || rest.front().starts_with('-') || std::ranges::any_of(rest, is_long)) return;
  words.insert(rest.begin(), "--");
}

const Command tag_command(
    "tag", "Show or change machines' tags, or expect a tag",
    [](CLI::App& app) -> Action {
      const auto options = std::make_shared<TagOptions>();
      CLI::Option* machine =
          app.add_option("MACHINE", options->machine, "A machine's name, or a node's number");
      app.add_option("CHANGE", options->changes, "+TAG adds one, and -TAG removes it");
      const auto add_list = [&](const char* name, std::vector<std::string>& tags, const char* help) {
        app.add_option(name, tags, help)
            ->type_name("TAG")
            ->allow_extra_args(false)
            ->check(objection_to_label)
            ->excludes(machine);
      };
      add_list("--expect", options->expected, "Let needs for it wait, though no known node has it");
      add_list("--unexpect", options->unexpected, "Undo that");
      add_json(app, options->json);
      app.footer(
          "A change needs no restart, and lasts until the node is forgotten.\n"
          "Removing a tag ends nothing that is running, and what waits for it goes on waiting.");
      return [options] { return act_on_tags(*options); };
    },
    part_changes_from_options);

}  // namespace
}  // namespace vproc::cli

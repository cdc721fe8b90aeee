#include "cli/arguments.h"

#include <fmt/format.h>

#include <map>

#include "base/numbers.h"
#include "client/client.h"
#include "client/job_requests.h"
#include "os/accounts.h"
#include "room/need.h"

namespace vproc::cli {

using Seconds = std::chrono::duration<double>;

std::optional<Pid> parse_id(std::string_view text) {
  const std::int32_t number = parse_number<std::int32_t>(text).value_or(0);
  if (number <= 0) return std::nullopt;
  return Pid{static_cast<std::uint32_t>(number)};
}

CLI::Option* add_id(CLI::App& app, const std::string& name, std::optional<Pid>& id, const std::string& help) {
  const auto take = [&id, name](const std::string& text) {
    id = parse_id(text);
    if (!id) throw CLI::ValidationError(name, fmt::format("'{}' is not an ID", text));
  };
  return app.add_option_function<std::string>(name, take, help)->type_name("ID");
}

Pid job_meant_by(const std::string& option, const std::string& word, NamedAttempt attempt) {
  if (word.find_first_not_of("0123456789", word.starts_with('-') ? 1 : 0) == word.npos) {
    const std::optional<Pid> id = parse_id(word);
    return id ? *id : throw CLI::ValidationError(option, fmt::format("'{}' is not an ID", word));
  }
  const auto job = client::ask(client::FindNamedJob{word});
  if (!job) throw UnknownJob{word, job.error()};
  return Pid{(attempt == NamedAttempt::first ? job->first : job->latest).number};
}

CLI::Option* add_job(CLI::App& app, const std::string& name, std::optional<Pid>& id, const std::string& help,
                     NamedAttempt attempt) {
  const auto take = [&app, &id, name, attempt](const std::string& word) {
    app.callback([&id, name, word, attempt] { id = job_meant_by(name, word, attempt); });
  };
  return app.add_option_function<std::string>(name, take, help)->type_name("ID|NAME");
}

CLI::Option* add_seconds(CLI::App& app, const std::string& name, Duration& span, const std::string& help) {
  const auto take = [&span, name](double seconds) {
    const bool in_range = seconds >= 0 && seconds <= Seconds(client::max_grace).count();
    if (!in_range) throw CLI::ValidationError(name, "give a number of seconds, such as 2 or 0.5");
    span = std::chrono::duration_cast<Duration>(Seconds(seconds));
  };
  return app
      .add_option_function<double>(name, take, fmt::format("{} (default {})", help, Seconds(span).count()))
      ->type_name("SECONDS");
}

std::int64_t whole_number(const std::string& name, std::string_view text, std::int64_t least,
                          std::int64_t most) {
  const std::optional<std::int64_t> number =
      parse_number<std::int64_t>(text.substr(text.starts_with('+') && !text.starts_with("+-") ? 1 : 0));
  if (number && *number >= least && *number <= most) return *number;
  throw CLI::ValidationError(name,
                             fmt::format("'{:.40}' is not a whole number from {} to {}", text, least, most));
}

std::string objection_to_label(const std::string& name) {
  const auto label = room::parse_label(name);
  return label ? "" : label.error();
}

void read_numbers_as_decimal(CLI::App& app) {
  const auto without_zeros = [](const std::string& text) {
    const std::optional<std::int64_t> number = parse_number<std::int64_t>(text);
    return number ? std::to_string(*number) : text;
  };
  for (CLI::Option* option : app.get_options()) {
    const std::string type = option->get_type_name();
    if (type.starts_with("INT") || type.starts_with("UINT")) option->transform(without_zeros);
  }
  for (CLI::App* command : app.get_subcommands({})) read_numbers_as_decimal(*command);
}

void part_empty_values(const CLI::App& app, std::vector<std::string>& words) {
  const CLI::App* command = &app;
  for (auto word = words.begin(); word != words.end() && *word != "--"; ++word) {
    if (!word->starts_with('-')) {
      if (command->get_prefix_command()) return;
      const auto named =
          command->get_subcommands([&](const CLI::App* sub) { return sub->check_name(*word); });
      if (!named.empty()) command = named.front();
      continue;
    }
    const auto takes_value = [command](const std::string& name) {
      const CLI::Option* option = command->get_option_no_throw(name);
      return option != nullptr && option->get_items_expected_max() != 0;
    };
    const bool is_long = word->starts_with("--");
    if (is_long && word->ends_with('=') && takes_value(word->substr(0, word->size() - 1))) {
      word->pop_back();
      word = words.insert(word + 1, "");
      continue;
    }
    // Of joined letters, the first that takes a value gets the rest of the word.
    const auto letter = std::ranges::find_if(*word, [&](char each) { return takes_value({'-', each}); });
    const bool takes_next = is_long ? takes_value(*word) : letter == word->end() - 1;
    if (takes_next && word + 1 != words.end()) ++word;
  }
}

void add_json(CLI::App& app, bool& json) { app.add_flag("--json", json, "Print a JSON array of objects"); }

void add_layout(CLI::App& app, Layout& layout, const Columns& columns) {
  add_json(app, layout.json);
  const auto take = [&layout, &columns](const std::vector<std::string>& lists) {
    for (const std::string& list : lists) {
      for (std::string field : CLI::detail::split(CLI::detail::to_lower(list), ',')) {
        const bool is_headless = field.ends_with('=');
        if (is_headless) field.pop_back();
        layout.has_headings = (!layout.fields.empty() && layout.has_headings) || !is_headless;
        const auto column = std::ranges::find(columns.all, field);
        if (column != columns.all.end()) {
          layout.fields.push_back(*column);
        } else if (field == "all") {
          layout.fields.insert(layout.fields.end(), columns.all.begin(), columns.all.end());
        } else if (field == "brief") {
          layout.is_brief = true;
          layout.fields.insert(layout.fields.end(), columns.brief.begin(), columns.brief.end());
        } else {
          throw CLI::ValidationError(
              "-o", fmt::format("'{:.40}' is none of: all brief {}", field, fmt::join(columns.all, " ")));
        }
      }
    }
  };
  app.add_option_function<std::vector<std::string>>(
         "-o,--fields", take,
         "The columns, such as 'a,b', 'all' or 'brief'. With 'a=,b=' there are no headings")
      ->type_name("FIELDS")
      ->allow_extra_args(false);
}

std::string_view user_name(Uid uid) {
  static std::map<Uid, std::string> names;
  const auto [entry, fresh] = names.try_emplace(uid);
  if (fresh) entry->second = os::name_of_user(static_cast<std::uint32_t>(uid));
  return entry->second;
}

}  // namespace vproc::cli

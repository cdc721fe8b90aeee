// The subcommands of vp. Each registers itself, so adding one takes one file in this folder:
//
//   const Command hello("hello", "Greet someone", [](CLI::App& app) -> Action {
//     auto name = std::make_shared<std::string>();
//     app.add_option("NAME", *name)->required();
//     return [name] { return fmt::print("hello, {}\n", *name), success; };
//   });
#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <memory>
#include <string_view>
#include <vector>

#include "cli/report.h"

namespace vproc::cli {

using Action = std::function<int()>;  // Runs once the options are parsed, and gives the exit status.

struct Command {
  // Only the command that the user names is set up, which keeps vp's start short.
  using Setup = Action (*)(CLI::App& app);
  // For a traditional syntax that the parser does not know.
  using Rewrite = void (*)(std::vector<std::string>& arguments);

  Command(std::string_view command_name, std::string_view command_summary, Setup command_setup,
          Rewrite command_rewrite = nullptr);
  static std::vector<const Command*>& all();

  std::string_view name;
  std::string_view summary;
  Setup setup;
  Rewrite rewrite;
};

}  // namespace vproc::cli

// vp top: a map of the nodes, one character each, above the jobs.
#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <boost/asio/io_context.hpp>

#include "cli/command.h"
#include "cli/table.h"
#include "cli/watch/farm.h"

#define NCURSES_NOMACROS
#include <curses.h>

namespace vproc::cli {
namespace {

using Clock = std::chrono::steady_clock;
enum Colour : short { plain, good, warning, bad, notice };

class Screen {
 public:
  Screen() {
    initscr();
    cbreak();
    noecho();
    curs_set(0);
    nodelay(stdscr, true);
    keypad(stdscr, true);
    start_color();
    use_default_colors();
    init_pair(good, COLOR_GREEN, -1);
    init_pair(warning, COLOR_YELLOW, -1);
    init_pair(bad, COLOR_RED, -1);
    init_pair(notice, COLOR_MAGENTA, -1);
  }
  Screen(const Screen&) = delete;
  ~Screen() { endwin(); }

  void begin() {
    erase();
    row_ = 0;
  }
  int rows_left() const { return LINES - row_; }
  void put(int column, std::string_view text, Colour colour, attr_t style = A_NORMAL) const {
    if (rows_left() <= 0 || column >= COLS) return;
    attrset(static_cast<int>(style) | COLOR_PAIR(colour));
    mvaddnstr(row_, column, text.data(), std::min(static_cast<int>(text.size()), COLS - column));
  }
  void line(std::string_view text = "", Colour colour = plain, attr_t style = A_NORMAL) {
    put(0, text, colour, style);
    ++row_;
  }
  void heading(std::string_view text) { line(fmt::format("{:<{}}", text, COLS), plain, A_REVERSE); }

 private:
  int row_ = 0;
};

std::pair<char, Colour> symbol_for(const NodeRow& node, std::uint32_t most) {
  if (node.state == NodeState::down) return {'X', bad};
  if (node.state == NodeState::suspect) return {'?', warning};
  if (node.state == NodeState::draining) return {'D', notice};
  if (node.load.processes == 0) return {'.', plain};
  return {static_cast<char>('0' + (std::uint64_t{node.load.processes} * 9 + most - 1) / most), good};
}

void draw_map(Screen& screen, const std::vector<NodeRow>& nodes) {
  constexpr int margin = 5, block = 10;
  std::uint32_t most = 1;
  for (const NodeRow& node : nodes) most = std::max(most, node.load.processes);
  screen.heading(fmt::format("NODES  . idle  1-9 up to {} processes  D draining  ? suspect  X down", most));
  const int across = block * std::clamp((COLS - margin + 1) / (block + 1), 1, 20);
  for (auto node = nodes.begin(); node != nodes.end();) {
    const int first = (number_of(node->node) - 1) / across * across + 1;
    for (; node != nodes.end() && number_of(node->node) < first + across; ++node) {
      const auto [symbol, colour] = symbol_for(*node, most);
      const int place = number_of(node->node) - first;
      screen.put(margin + place + place / block, {&symbol, 1}, colour);
    }
    screen.line(fmt::format("{:>4}", first));
  }
}

void draw_nodes(Screen& screen, const Farm& farm, std::size_t skipped) {
  static constexpr std::string_view columns = "{:>5} {:<9} {:>9} {:>6} {:>7} {:>11} {}";
  std::vector<NodeRow> nodes = farm.nodes;
  std::ranges::stable_sort(nodes, std::greater{}, [](const NodeRow& node) {
    return std::tuple(node.state, node.load.busy, node.load.processes);
  });
  screen.heading(fmt::format(columns, "NODE", "STATE", "PROCESSES", "LOAD", "CORES", "MEMORY", "MACHINE"));
  for (std::size_t i = skipped; i < nodes.size() && screen.rows_left() > 0; ++i) {
    const NodeRow& node = nodes[i];
    const room::Amount held = farm.held_on(node.node);
    screen.line(fmt::format(columns, number_of(node.node), name_of(node.state), node.load.processes,
                            fmt::format("{:.1f}", node.load.cores()),
                            fmt::format("{}/{}", held.cores, node.capacity.cores),
                            Bytes{held.memory}.text() + '/' + Bytes{node.capacity.memory}.text(),
                            printable(node.machine)),
                node.state == NodeState::up ? plain : symbol_for(node, 1).second);
  }
}

std::string brief(std::chrono::seconds time) {
  if (time >= 100min) return fmt::format("{}h", time / 1h);
  return fmt::format("{}:{:02}", time / 1min, time.count() % 60);
}

// A narrow terminal goes without the columns of usage.
void draw_jobs(Screen& screen, const std::vector<Farm::Job>& jobs, std::size_t skipped) {
  static constexpr std::string_view columns = "{:>10} {:<8.8} {:>6} {:>5} {:>6} {:>5} {:>6}{} {:<8} {}";
  const auto usage = [](auto running, auto cpu, auto memory, auto age) {
    return COLS >= 100 ? fmt::format(" {:>5} {:>6} {:>5} {:>5}", running, cpu, memory, age) : "";
  };
  screen.heading(fmt::format(columns, "JOB", "USER", "PROCS", "NODES", "QUEUED", "DONE", "FAILED",
                             usage("RUN", "CPU", "MEM", "TIME"), "STATE", "NAME OR COMMAND"));
  for (std::size_t i = skipped; i < jobs.size() && screen.rows_left() > 0; ++i) {
    const Farm::Job& job = jobs[i];
    const Colour colour = job.total.failed != 0 ? warning : plain;
    const auto count = [&job](std::uint64_t needs) {
      return fmt::format("{}{}", job.has_exact_counts ? "" : "~", needs);
    };
    const std::string used =
        usage(job.share.running, brief(std::chrono::seconds(job.total.cpu_us / 1'000'000)),
              Bytes{job.activity.memory}.text(), brief(job.age));
    screen.line(fmt::format(columns, job.id, job.user, job.share.processes, job.share.nodes,
                            job.activity.queued, count(job.total.done), count(job.total.failed), used,
                            job.state, job.name.empty() ? job.command : job.name),
                job.failed ? bad : colour, job.ended ? A_DIM : A_NORMAL);
  }
}

class Top {
 public:
  Top(client::Client& client, double seconds) : client_(client), delay_(seconds) {}

  void run() {
    while (take_keys()) {
      if (!looking_ && Clock::now() - looked_at_ >= delay_) look();
      client_.loop().restart();
      client_.loop().run_for(50ms);
    }
  }

 private:
  void look() {
    looking_ = true;
    look_at_farm(client_, [this](client::Answer<Farm> farm) {
      const auto since = Clock::now() - std::exchange(looked_at_, Clock::now());
      looking_ = false;
      trouble_ = farm ? "" : "Out of date: " + farm.error().message;
      if (farm) {
        const auto before = farm_.total("arrivals_total"), after = farm->total("arrivals_total");
        moves_per_minute_ = farm_.nodes.empty() || after < before ? 0 : (after - before) * 1min / since;
        farm_ = std::move(*farm);
      }
      draw();
    });
  }

  bool take_keys() {
    for (int key = getch(); key != ERR; key = getch()) {
      if (key == 'q') return false;
      if (key == 'n' || key == 'j') {
        lists_nodes_ = key == 'n';
        skipped_ = 0;
      }
      if (key == 'm') shows_map_ = !shows_map_;
      const std::size_t rows = lists_nodes_ ? farm_.nodes.size() : farm_.jobs.size();
      const std::size_t step = key == KEY_NPAGE || key == KEY_PPAGE ? 10 : 1;
      if ((key == KEY_DOWN || key == KEY_NPAGE) && skipped_ + step < rows) skipped_ += step;
      if (key == KEY_UP || key == KEY_PPAGE) skipped_ -= std::min(skipped_, step);
      draw();
    }
    return isatty(STDIN_FILENO) != 0;  // False once the terminal has hung up.
  }

  void draw() {
    std::uint64_t processes = 0;
    for (const Farm::Job& job : farm_.jobs) processes += job.share.processes;
    screen_.begin();
    screen_.line(
        fmt::format("Nodes: {} up, {} draining, {} suspect, {} down    Keys: j jobs, n nodes, m map, q",
                    farm_.count(NodeState::up), farm_.count(NodeState::draining),
                    farm_.count(NodeState::suspect), farm_.count(NodeState::down)));
    screen_.line(fmt::format("Jobs: {} running, {} processes, {} moves a minute",
                             std::ranges::count(farm_.jobs, false, &Farm::Job::ended), processes,
                             moves_per_minute_));
    const Activity needs = farm_.activity();
    screen_.line(!farm_.knows_use
                     ? "Room: what is held and queued is not known just now"
                     : fmt::format("Room: {} of {} cores and {} of {} held, {} queued", needs.cores_held,
                                   farm_.room().cores, Bytes{needs.memory_held}.text(),
                                   Bytes{farm_.room().memory}.text(), needs.queued));
    if (!trouble_.empty()) screen_.line(trouble_, bad);
    if (shows_map_) draw_map(screen_, farm_.nodes);
    if (lists_nodes_) {
      draw_nodes(screen_, farm_, skipped_);
    } else {
      draw_jobs(screen_, farm_.jobs, skipped_);
    }
    refresh();
  }

  client::Client& client_;
  std::chrono::duration<double> delay_;
  Screen screen_;
  Farm farm_;
  std::string trouble_;
  Clock::time_point looked_at_;
  std::uint64_t moves_per_minute_ = 0;
  std::size_t skipped_ = 0;
  bool looking_ = false, lists_nodes_ = false, shows_map_ = true;
};

const Command top("top", "Watch the jobs and the nodes in the terminal", [](CLI::App& app) -> Action {
  auto delay = std::make_shared<double>(1);
  app.add_option("-d,--delay", *delay, "Seconds between updates (1)")->check(CLI::Range(0.1, 3600.0));
  app.footer(
      "Keys: j lists the jobs, n the nodes (troubled and busy first), m hides the map, arrows scroll, q "
      "quits.");
  return [delay] {
    if (isatty(STDIN_FILENO) == 0 || isatty(STDOUT_FILENO) == 0) {
      return complain(usage_error, "top needs a terminal. For scripts there are 'vp nodes' and 'vp jobs'.");
    }
    const auto client = client::Client::connect();
    if (!client) return report(client.error());
    Top(**client, *delay).run();
    return success;
  };
});

}  // namespace
}  // namespace vproc::cli
